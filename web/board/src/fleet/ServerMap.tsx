import { count } from "../shell/widgets.tsx";
import { METRICS, type Metric, type Row } from "./trend.ts";

const SHADES = [0, 1, 2, 3, 4, 5];

interface Props {
  readonly rows: readonly Row[];
  /** Those that match the filter. */
  readonly lit: ReadonlySet<Row>;
  readonly metric: Metric;
  onPick(name: string): void;
}

/** Every server as a tile, zone by zone. The table under it says the same to a screen reader. */
export function ServerMap({ rows, lit, metric, onPick }: Props) {
  const { label, show } = METRICS[metric];
  const top = Math.max(1, ...rows.map((row) => row[metric] ?? 0));
  const zones = [...Map.groupBy(rows, (row) => row.zone)].sort(([a], [b]) => a.localeCompare(b));
  return (
    <div className="map" aria-hidden="true">
      <div className="zones">
        {zones.map(([zone, members]) => {
          const missing = members.filter((row) => row.health !== "up").length;
          const slow = members.filter((row) => row.isSlow).length;
          return (
            <div key={zone}>
              <h3>
                {zone} <small>{count(members.length, "server")}</small>
                {missing > 0 && <small className="bad">{missing} missing</small>}
                {slow > 0 && <small className="warn">{slow} slow</small>}
              </h3>
              <div className="tiles">
                {members.map((row) => {
                  const value = row[metric];
                  return (
                    <button
                      key={row.name}
                      type="button"
                      tabIndex={-1}
                      className={`tile ${value === undefined ? "missing" : `shade-${Math.ceil((value / top) * (SHADES.length - 1))}`}`}
                      data-leaving={row.state !== "active"}
                      data-lit={lit.has(row)}
                      title={`${row.name}: ${value === undefined ? row.health : `${label} ${show(value)}`}`}
                      onClick={() => onPick(lit.size === 1 && lit.has(row) ? "" : row.name)}
                    />
                  );
                })}
              </div>
            </div>
          );
        })}
      </div>
      <p className="legend">
        {label}: 0
        <span>
          {SHADES.map((shade) => (
            <i key={shade} className={`tile shade-${shade}`} />
          ))}
        </span>
        {show(top)}
        <i className="tile missing" /> Not answering
        <i className="tile shade-1" data-leaving="true" /> Draining
      </p>
    </div>
  );
}
