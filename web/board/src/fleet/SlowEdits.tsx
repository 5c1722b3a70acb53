import { useState } from "react";
import { hrefOf, type Route } from "../shell/route.ts";
import { count } from "../shell/widgets.tsx";
import type { EditTimes, ReportSource, SlowEdit } from "./reports.ts";
import { millis, type Row } from "./trend.ts";

const MAX_LISTED = 5;

/** In a large fleet only the servers with the highest p99 are asked. */
const MAX_ASKED = 8;

/** A server that is slow now says nothing about an edit from longer ago. */
const RECENT_MS = 15_000;

/** The stages of docs/slow-edits.md. Each completes the words "mostly waited for". */
const CAUSES: Record<string, string> = {
  socket: "the gateway to read it",
  lane_queue: "a busy or paused lane",
  admission: "earlier edits to make room",
  ordering: "the sequencer",
  own_disk: "that server’s disk",
  majority: "another member",
  delivery: "edits to be applied",
  view_change: "a change of members",
  forwarded: "a server that has the board",
  other_boards: "the boards of a move",
  unordered: "an answer without a delivery",
  gateway_queue: "a busy or paused gateway",
};

interface Props {
  readonly rows: readonly Row[];
  readonly source: ReportSource;
  readonly route: Route;
}

export function SlowEdits({ rows, source, route }: Props) {
  const [heard, setHeard] = useState<readonly EditTimes[]>();
  const [isAsking, setAsking] = useState(false);
  const [blame, setBlame] = useState({ since: 0, servers: [] as string[] });
  const ask = async () => {
    const suspects = rows.toSorted((a, b) => (b.p99 ?? 0) - (a.p99 ?? 0)).slice(0, MAX_ASKED);
    setAsking(true);
    const servers = rows.filter((row) => row.isSlow).map(({ name }) => name);
    setBlame({ since: Date.now() - RECENT_MS, servers });
    setHeard(await source.editTimes(suspects.map(({ name }) => name)));
    setAsking(false);
  };
  const slowest = (heard ?? [])
    .flatMap(({ server, slowest }) => slowest.map((edit, rank) => ({ server, edit, rank })))
    .toSorted((a, b) => b.edit.micros - a.edit.micros)
    .slice(0, MAX_LISTED);
  const suspectOf = (server: string, edit: SlowEdit) =>
    edit.time >= blame.since &&
    [edit.waitedFor, server].find((name) => name && blame.servers.includes(name));

  return (
    <section className="card" aria-label="Slowest edits">
      <header>
        <h2>Slowest edits</h2>
        <button type="button" className="link" disabled={isAsking} onClick={ask}>
          {heard ? "Look again" : "Explain them"}
        </button>
      </header>
      {slowest.length > 0 && (
        <ul className="list">
          {slowest.map(({ server, edit, rank }) => {
            const suspect = suspectOf(server, edit);
            return (
              <li key={`${server} ${rank}`}>
                <span>
                  <a href={hrefOf({ ...route, boards: [edit.board] })}>{edit.board}</a>
                  <small>
                    {describe(server, edit)}
                    {suspect && ` ${suspect} is slow: check its processor, disk and network.`}
                  </small>
                </span>
                <span className={`pill ${edit.confirmed ? "" : "warn"}`}>
                  {millis(edit.micros)}
                </span>
              </li>
            );
          })}
        </ul>
      )}
      {heard && (
        <p className="quiet" role="status">
          {heard.length === 0
            ? "No server answered."
            : `${slowest.length > 0 ? "From" : "There were no edits in"} the last five minutes, on ${heard.length} of ${count(rows.length, "server")}.`}
        </p>
      )}
    </section>
  );
}

function describe(server: string, edit: SlowEdit): string {
  const [stage = "unordered"] =
    Object.entries(edit.stageMicros).toSorted((a, b) => b[1] - a[1])[0] ?? [];
  return [
    `At ${new Date(edit.time).toLocaleTimeString()} on ${server},`,
    `it mostly waited for ${CAUSES[stage] ?? stage}.`,
    edit.waitedFor && `It waited for ${edit.waitedFor}.`,
    !edit.confirmed && "It was not confirmed.",
  ]
    .filter(Boolean)
    .join(" ");
}
