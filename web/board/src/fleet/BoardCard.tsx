import { Check, ChevronsUpDown, CircleAlert, KeyRound } from "lucide-react";
import { useMemo } from "react";
import { titleOf } from "../shell/directory.ts";
import { usePolled } from "../shell/hooks.ts";
import { hrefOf, type Route } from "../shell/route.ts";
import { AgePill, useAge } from "./Age.tsx";
import { type BoardReport, DIRECTORY, type ReportSource } from "./reports.ts";
import { whole } from "./trend.ts";

interface Props {
  readonly id: string | undefined;
  readonly route: Route;
  readonly source: ReportSource;
  readonly pollMs: number;
  onSearch(): void;
}

const STATUSES: Record<string, [label: string, tone: string]> = {
  member: ["Member", "good"],
  changing_view: ["Changing view", "warn"],
  catching_up: ["Catching up", "warn"],
  stalled: ["Stalled", "bad"],
  diverged: ["Diverged", "bad"],
};

/** Shows one board's group, as its replicas report it. */
export function BoardCard({ id, route, source, pollMs, onSearch }: Props) {
  const ask = useMemo(() => (id === undefined ? undefined : () => source.board(id)), [source, id]);
  const { value: report, problem, status, askedAt } = usePolled(ask, pollMs);
  const age = useAge(askedAt, pollMs, problem !== undefined);
  return (
    <section className="card group" aria-label="Board">
      <header>
        <button type="button" className="title" title="Look at another board" onClick={onSearch}>
          <h2>{id === undefined ? "Look at a board" : titleOf(id)}</h2>
          <ChevronsUpDown size={15} />
        </button>
        {age.overdue && !problem && <AgePill age={age} />}
        {id && id !== DIRECTORY && status !== 404 && (
          <a href={hrefOf({ ...route, page: "plan" })}>Open the plan</a>
        )}
      </header>
      {problem ? (
        <p className="notice warn">
          {status === 404
            ? "There is no such board. It may have been deleted."
            : `Its replicas can’t be asked now: ${problem}`}
        </p>
      ) : report?.entry.state === "deleted" ? (
        <p className="notice warn">This board is deleted. Open the plan to bring it back.</p>
      ) : report ? (
        <Replicas report={report} isOld={age.overdue} />
      ) : (
        <p className="quiet">
          {id ? "Asking its replicas…" : "Choose one to see its view and its replicas."}
        </p>
      )}
    </section>
  );
}

function Replicas({
  report: { entry, view, sequencer, replicas, silent },
  isOld,
}: {
  report: BoardReport;
  isOld: boolean;
}) {
  const servers = [
    ...new Set([...entry.roster, ...replicas.map(({ server }) => server), ...silent]),
  ].sort();
  const furthest = Math.max(0, ...replicas.map(({ seq }) => seq));
  const members = replicas.filter(({ status }) => status === "member").length;
  const unheard = entry.roster.filter((server) => silent.includes(server));
  const mayWork = 2 * unheard.length > entry.roster.length;
  return (
    <>
      {mayWork && (
        <p className="notice warn">
          This is one side’s view. The board may be working on {unheard.join(", ")}, which did not
          answer.
        </p>
      )}
      <dl>
        <div>
          <dt>View</dt>
          <dd>{view || "–"}</dd>
        </div>
        <div>
          <dt>Token holder</dt>
          <dd data-testid="token-holder">{sequencer ?? (mayWork ? "Unknown" : "None")}</dd>
        </div>
        <div>
          <dt>At work</dt>
          <dd>{mayWork ? "Unknown" : `${members} of ${entry.roster.length}`}</dd>
        </div>
      </dl>
      <table>
        <thead>
          <tr>
            <th>Replica</th>
            <th>State</th>
            <th className="number">Seq</th>
            <th className="hash">Hash</th>
          </tr>
        </thead>
        <tbody>
          {servers.map((server) => {
            const replica = replicas.find((each) => each.server === server);
            const [label, tone] = replica
              ? (STATUSES[replica.status] ?? [replica.status, ""])
              : [silent.includes(server) ? "Silent" : "No copy yet", ""];
            // Only copies at one seq can be compared. On a busy board they are asked a few edits apart.
            const twins = replicas.filter(
              (other) =>
                other !== replica && other.hash && replica?.hash && other.seq === replica.seq,
            );
            const agrees = twins.every(({ hash }) => hash === replica?.hash);
            return (
              <tr key={server}>
                <th scope="row">
                  {server}{" "}
                  {server === sequencer && (
                    <KeyRound size={13} className="token" aria-label="holds the token" />
                  )}
                </th>
                <td>
                  <span className={`pill dot ${isOld && tone === "good" ? "" : tone}`}>
                    {label}
                  </span>
                </td>
                <td className="number">
                  {replica && replica.seq < furthest && (
                    <small>−{whole(furthest - replica.seq)} </small>
                  )}
                  {replica ? whole(replica.seq) : "–"}
                </td>
                <td className="hash" title={replica?.hash ?? undefined}>
                  <code>{replica?.hash?.slice(0, 8) ?? "–"}</code>
                  {twins.length > 0 &&
                    (agrees ? (
                      <Check size={14} className="good" aria-label="agrees" />
                    ) : (
                      <CircleAlert size={14} className="bad" aria-label="differs" />
                    ))}
                </td>
              </tr>
            );
          })}
        </tbody>
      </table>
    </>
  );
}
