import { answered, type Draft } from "./draft.ts";

/** Asks which berth or crane the planner wants, now that the chosen one has lost its name. */
export function Doubts({ draft, onChange }: { draft: Draft; onChange(draft: Draft): void }) {
  return draft.doubts.map((doubt) => {
    const { list, name, choices } = doubt;
    const noun = list === "berths" ? "Berth" : "Crane";
    const offered = list === "cranes" ? [...choices, undefined] : choices;
    return (
      <section
        key={`${list} ${name}`}
        className="notice warn clash"
        aria-label={`Question about ${name}`}
      >
        <span>
          <b>
            {draft.seen.state[list].includes(name)
              ? `${name} may now be the name of another ${noun.toLowerCase()}.`
              : `${noun} ${name} is gone: it has been removed or renamed.`}
          </b>{" "}
          Which {noun.toLowerCase()} do you want?
        </span>
        <div>
          {offered.map((choice) => (
            <button
              key={choice ?? ""}
              type="button"
              className="button"
              onClick={() => onChange(answered(draft, doubt, choice))}
            >
              {choice ? `Use ${choice}` : "Do without"}
            </button>
          ))}
        </div>
      </section>
    );
  });
}
