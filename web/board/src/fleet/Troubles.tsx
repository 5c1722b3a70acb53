import { CircleCheck } from "lucide-react";
import { hrefOf, type Route } from "../shell/route.ts";
import { count } from "../shell/widgets.tsx";
import { type Age, ago } from "./Age.tsx";
import { DIRECTORY, type FleetStatus, type KeptCopy } from "./reports.ts";
import { whole } from "./trend.ts";

const MAX_LISTED = 100;

export function Troubles(props: { status: FleetStatus; age: Age; route: Route }) {
  const { status, age, route } = props;
  const { troubles, slowBoards = [], gatheredBy } = status;
  const listed = [
    ...troubles.map(({ board, problem, waitingFor, mayWorkOn }) =>
      mayWorkOn
        ? {
            board,
            label: "Out of reach",
            tone: "warn",
            detail: `${gatheredBy} can’t reach ${mayWorkOn.join(", ")}. It may be working there, or they may be down.`,
          }
        : {
            board,
            label: LABELS[problem] ?? problem,
            tone: problem === "no_majority" ? "bad" : "warn",
            detail: waitingFor.length > 0 && `waits for ${waitingFor.join(", ")}`,
          },
    ),
    ...slowBoards.map(({ board, servers }) => ({
      board,
      label: "Slow",
      tone: "warn",
      detail: `slowed by ${servers.join(", ")}`,
    })),
  ];
  const worst = listed.some(({ tone }) => tone === "bad") ? "bad" : "warn";
  // The fleet's count of boards leaves out the directory, so this one does too.
  const names = new Set(listed.map(({ board }) => board));
  const hasDirectory = names.delete(DIRECTORY);
  const total = [names.size > 0 && whole(names.size), hasDirectory && "the directory"];
  return (
    <section className="card" aria-label="Boards in trouble">
      <header>
        <h2>Boards in trouble</h2>
        {listed.length > 0 && (
          <span className={`pill ${worst}`}>{total.filter(Boolean).join(" and ")}</span>
        )}
      </header>
      {listed.length === 0 && age.overdue ? (
        <p className="quiet">There were none {ago(age)}. A newer report is overdue.</p>
      ) : listed.length === 0 ? (
        <p className="quiet">
          <CircleCheck size={16} className="good" /> None. Every board has its majority.
        </p>
      ) : (
        <ul className="list">
          {listed.slice(0, MAX_LISTED).map(({ board, label, tone, detail }) => (
            <li key={`${board} ${label}`}>
              <span>
                <a href={hrefOf({ ...route, boards: [board] })}>
                  {board === DIRECTORY ? "The fleet’s directory" : board}
                </a>
                {detail && <small>{detail}</small>}
              </span>
              <span className={`pill ${tone}`}>{label}</span>
            </li>
          ))}
          {listed.length > MAX_LISTED && <li>and {whole(listed.length - MAX_LISTED)} more</li>}
        </ul>
      )}
    </section>
  );
}

const LABELS = {
  no_majority: "No majority",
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
      {moving === 0 && changes.length > 0 && (
        <p className="quiet">
          These wait. A board moves only while it and the directory have their majorities, and
          another server can take its replica.
        </p>
      )}
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it. */}
      <ul className="list" tabIndex={0}>
        {changes.slice(0, MAX_LISTED).map(({ kind, subject, replicasLeft }) => (
          <li key={`${kind} ${subject}`}>
            <span>
              {moving === 0 ? `Waiting to ${kind}` : (DOINGS[kind] ?? kind)} <b>{subject}</b>
            </span>
            <small>{count(replicasLeft, "replica")} to go</small>
          </li>
        ))}
        {changes.length > MAX_LISTED && <li>and {whole(changes.length - MAX_LISTED)} more</li>}
      </ul>
    </section>
  );
}
