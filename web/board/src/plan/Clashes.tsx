import type { Zone } from "../chart/time.ts";
import { type Draft, decided, fieldNameOf, type Topic, valueIn } from "./draft.ts";

const LABELS: Partial<Record<Topic, string>> = { start: "arrival", end: "departure" };

/** Shows each value that was saved while the planner typed another, and asks which is to stay. */
export function Clashes(props: { draft: Draft; zone: Zone; onChange(draft: Draft): void }) {
  const { draft, zone, onChange } = props;
  return draft.clashes.map((topic) => {
    const label = fieldNameOf(topic) ?? LABELS[topic] ?? topic;
    const value = valueIn(draft.base, topic);
    const text = typeof value === "number" ? zone.moment(value) : [value].flat().join(" ");
    return (
      <section key={topic} className="notice warn clash" aria-label={`Changed ${label}`}>
        <b>Another edit has changed the {label} to:</b>
        {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll a long note. */}
        <blockquote tabIndex={0}>{text || <i>nothing</i>}</blockquote>
        <div>
          {(["saved", "typed"] as const).map((winner) => (
            <button
              key={winner}
              type="button"
              className="button"
              onClick={() => onChange(decided(draft, topic, winner))}
            >
              {winner === "saved" ? "Use this" : "Keep mine"}
            </button>
          ))}
        </div>
      </section>
    );
  });
}
