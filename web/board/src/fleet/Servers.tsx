import { Search } from "lucide-react";
import { useState } from "react";
import { count } from "../shell/widgets.tsx";
import { DevButtons, DevGuide } from "./DevControls.tsx";
import type { DevCluster, DevServer } from "./dev.ts";
import { ServerMap } from "./ServerMap.tsx";
import { METRICS, type Metric, millis, type Row, rate, whole } from "./trend.ts";

/** A larger fleet gets a map, and its table shows only the servers that most need attention. */
const MAX_ROWS = 12;

const { compare } = new Intl.Collator("en", { numeric: true });

interface Props {
  readonly rows: readonly Row[];
  readonly dev: DevCluster | undefined;
  /** The rows are from a report that should have been renewed by now. */
  readonly isOld?: boolean;
}

export function Servers({ rows, dev, isOld = false }: Props) {
  const [metric, setMetric] = useState<Metric>("load");
  const [filter, setFilter] = useState("");
  const [everything, setEverything] = useState(false);
  const isLarge = rows.length > MAX_ROWS;
  const byName = rows.toSorted((a, b) => compare(a.name, b.name));
  const words = filter.trim().toLowerCase();
  const exact = byName.filter(({ name }) => name.toLowerCase() === words);
  const found =
    exact.length > 0
      ? exact
      : byName.filter((row) =>
          `${row.name} ${row.zone} ${row.address} ${row.health} ${row.state} ${row.isSlow ? "slow" : ""}`
            .toLowerCase()
            .includes(words),
        );
  const rankOf = (row: Row) => (row[metric] === undefined ? 2 : row.isSlow ? 1 : 0);
  const worstFirst = (a: Row, b: Row) =>
    rankOf(b) - rankOf(a) || (b[metric] ?? 0) - (a[metric] ?? 0);
  const ordered = isLarge ? found.toSorted(worstFirst) : found;
  const shown = everything ? ordered : ordered.slice(0, MAX_ROWS);
  const busiest = Math.max(1, ...rows.map(({ load }) => load ?? 0));

  return (
    <section className="card servers" aria-label="Servers">
      <header>
        <h2>Servers</h2>
        {isLarge && (
          <>
            <label className="filter">
              <Search size={14} />
              <input
                aria-label="Filter servers"
                placeholder="Name, zone or state"
                value={filter}
                onChange={(e) => setFilter(e.target.value)}
              />
            </label>
            <div className="segments">
              {Object.entries(METRICS).map(([key, { label }]) => (
                <button
                  key={key}
                  type="button"
                  aria-pressed={key === metric}
                  onClick={() => setMetric(key as Metric)}
                >
                  {label}
                </button>
              ))}
            </div>
          </>
        )}
      </header>
      {isLarge && (
        <ServerMap rows={byName} lit={new Set(found)} metric={metric} onPick={setFilter} />
      )}
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it. */}
      <div className="scrolls" tabIndex={0}>
        <table>
          <thead>
            <tr>
              <th>Server</th>
              <th>State</th>
              <th className="number">Replicas</th>
              <th className="number" title="Boards whose ordering token it holds">
                Tokens
              </th>
              <th className="number">Edits/s</th>
              <th className="number">p99</th>
              <th className="number" title="In the last minute">
                View changes
              </th>
              {dev && <th className="faults">Disturb</th>}
            </tr>
          </thead>
          <tbody>
            {shown.map((row) => {
              const process = dev?.servers.find(({ name }) => name === row.name);
              const [state, tone] = stateOf(row, process, isOld);
              return (
                <tr key={row.name}>
                  <th scope="row" title={row.address}>
                    {row.name} <small>{row.zone}</small>
                  </th>
                  <td className="state">
                    <span className={`pill dot ${tone}`}>{state}</span>
                  </td>
                  <td className="number">
                    {row.replicas === undefined ? "–" : whole(row.replicas)}
                  </td>
                  <td className="number">{row.vitals ? whole(row.vitals.tokens) : "–"}</td>
                  <td className="number">
                    {row.load === undefined ? "–" : rate(row.load, row.p99)}
                    {!dev && row.load !== undefined && (
                      <meter value={row.load} max={busiest} aria-hidden="true" />
                    )}
                  </td>
                  <td className="number">{millis(row.p99 ?? 0)}</td>
                  <td className="number">{row.views === undefined ? "–" : whole(row.views)}</td>
                  {dev && (
                    <td className="faults">
                      {process && <DevButtons dev={dev} server={process} />}
                    </td>
                  )}
                </tr>
              );
            })}
          </tbody>
        </table>
      </div>
      {isLarge && (
        <footer>
          <span>
            {whole(shown.length)} of {count(found.length, "server")}: the silent and the slow first,
            then by {METRICS[metric].label.toLowerCase()}
          </span>
          {found.length > MAX_ROWS && (
            <button type="button" className="link" onClick={() => setEverything(!everything)}>
              {everything ? "Show fewer" : "Show all"}
            </button>
          )}
        </footer>
      )}
      {dev && <DevGuide dev={dev} />}
    </section>
  );
}

/** A fault injected by the dev controls takes precedence over what the other servers observe. */
function stateOf(
  { health, state, isSlow }: Row,
  dev: DevServer | undefined,
  isOld: boolean,
): [string, tone: string] {
  if (dev?.process === "killed") return ["Killed", "bad"];
  if (dev?.process === "paused") return ["Paused", "warn"];
  if (dev?.cutOff) return ["Cut off", "warn"];
  if (health !== "up") return health === "down" && !dev ? ["Down", "bad"] : ["Silent", "warn"];
  const label = state.replace(/^./, (letter) => letter.toUpperCase());
  if (isSlow) return [state === "active" ? "Slow" : `${label}, slow`, "warn"];
  if (state !== "active") return [label, ""];
  return isOld ? ["Was up", ""] : ["Up", "good"];
}
