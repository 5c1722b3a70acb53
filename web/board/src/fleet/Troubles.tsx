import { CircleCheck } from "lucide-react";
import { hrefOf, type Route } from "../shell/route.ts";
import { count } from "../shell/widgets.tsx";
import { type Age, ago } from "./Age.tsx";
import { DIRECTORY, type FleetStatus, type KeptCopy, type Trouble } from "./reports.ts";
import { whole } from "./trend.ts";

const MAX_LISTED = 100;

export function Troubles(props: { troubles: readonly Trouble[]; age: Age; route: Route }) {
  const { troubles, age, route } = props;
  return (
    <section className="card" aria-label="Boards in trouble">
      <header>
        <h2>Boards in trouble</h2>
        {troubles.length > 0 && <span className="pill bad">{whole(troubles.length)}</span>}
      </header>
      {troubles.length === 0 && age.overdue ? (
        <p className="quiet">There were none {ago(age)}. A newer report is overdue.</p>
      ) : troubles.length === 0 ? (
        <p className="quiet">
          <CircleCheck size={16} className="good" /> None. Every board has its majority.
        </p>
      ) : (
        <ul className="list">
          {troubles.slice(0, MAX_LISTED).map(({ board, problem, waitingFor }) => (
            <li key={`${board} ${problem}`}>
              <span>
                <a href={hrefOf({ ...route, boards: [board] })}>
                  {board === DIRECTORY ? "The fleet’s directory" : board}
                </a>
                {waitingFor.length > 0 && <small>waits for {waitingFor.join(", ")}</small>}
              </span>
              {problem === "no_majority" ? (
                <span className="pill bad">No majority</span>
              ) : (
                <span className="pill warn">{WARNINGS[problem]}</span>
              )}
            </li>
          ))}
          {troubles.length > MAX_LISTED && <li>and {whole(troubles.length - MAX_LISTED)} more</li>}
        </ul>
      )}
    </section>
  );
}

const WARNINGS = {
  in_doubt: "In doubt",
  short_of_memory: "Short of memory",
  no_room: "No room on disk",
  supplanted: "Disk from before a wipe",
};

export function KeptCopies({ copies }: { copies: readonly KeptCopy[] }) {
  if (copies.length === 0) return null;
  return (
    <section className="card" aria-label="Kept copies">
      <header>
        <h2>Kept copies</h2>
        <span className="pill warn">{whole(copies.length)}</span>
      </header>
      <p className="quiet">They may have confirmed edits that their boards lack.</p>
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it. */}
      <ul className="list" tabIndex={0}>
        {copies.slice(0, MAX_LISTED).map(({ board, original, server, seq }) => (
          <li key={board}>
            <span>
              <b>{original}</b> on {server}
              <small>{board}</small>
            </span>
            {seq !== null && <small>seq {seq}</small>}
          </li>
        ))}
        {copies.length > MAX_LISTED && <li>and {whole(copies.length - MAX_LISTED)} more</li>}
      </ul>
    </section>
  );
}

const DOINGS: Record<string, string> = {
  drain: "Draining",
  remove: "Removing",
  replace: "Replacing",
  resize: "Resizing",
  delete: "Deleting",
};

export function Changes({ status: { changes, moving, repairPaused } }: { status: FleetStatus }) {
  if (changes.length === 0 && moving === 0 && !repairPaused) return null;
  return (
    <section className="card" aria-label="Roster changes">
      <header>
        <h2>Roster changes</h2>
        <small>{count(moving, "board")} moving now</small>
      </header>
      {repairPaused && (
        <p className="notice warn">So many servers are down that none is replaced unasked.</p>
      )}
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it. */}
      <ul className="list" tabIndex={0}>
        {changes.slice(0, MAX_LISTED).map(({ kind, subject, replicasLeft }) => (
          <li key={`${kind} ${subject}`}>
            <span>
              {DOINGS[kind] ?? kind} <b>{subject}</b>
            </span>
            <small>{count(replicasLeft, "replica")} to go</small>
          </li>
        ))}
        {changes.length > MAX_LISTED && <li>and {whole(changes.length - MAX_LISTED)} more</li>}
      </ul>
    </section>
  );
}
