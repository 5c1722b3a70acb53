import type { ReactNode } from "react";
import { count } from "../shell/widgets.tsx";
import { type Age, ago } from "./Age.tsx";
import { answering, DIRECTORY, type FleetStatus } from "./reports.ts";
import { millis, type Row, rate, type Sample, sum, whole } from "./trend.ts";

/** The row of totals at the top of the fleet page. */
export function Figures({
  status,
  rows,
  trend,
  age,
  isUnknown,
}: {
  status: FleetStatus;
  rows: readonly Row[];
  trend: readonly Sample[];
  age: Age;
  /** The last request for a report has failed. */
  isUnknown: boolean;
}) {
  const missing = status.silent.length;
  const slow = status.slow ?? [];
  const boardsIn = (list: readonly { board: string }[]) =>
    new Set(list.map(({ board }) => board).filter((id) => id !== DIRECTORY)).size;
  const troubled = boardsIn(status.troubles.filter(({ mayWorkOn }) => !mayWorkOn));
  const boardsNews = listOf({
    "in trouble": troubled,
    "out of reach": boardsIn(status.troubles.filter(({ mayWorkOn }) => mayWorkOn)),
    slow: boardsIn(status.slowBoards ?? []),
  });
  const serversNews = listOf({ "not answering": missing, slow: slow.length });
  const slowest = rows.reduce<Row | undefined>(
    (worst, row) => ((row.p99 ?? 0) > (worst?.p99 ?? 0) ? row : worst),
    undefined,
  );
  // An overdue report must not reassure: the failure that delays it is not in it.
  const good = age.overdue ? "" : "good";
  return (
    <div className="figures">
      <Figure
        label="Servers up"
        value={isUnknown ? "–" : `${whole(answering(status))} of ${whole(rows.length)}`}
        tone={serversNews || isUnknown ? "warn" : good}
      >
        {isUnknown
          ? "Unknown: there is no report"
          : serversNews || (age.overdue ? `All answered ${ago(age)}` : "All answering")}
      </Figure>
      <Figure
        label="Boards"
        value={whole(status.boards)}
        tone={troubled ? "bad" : boardsNews ? "warn" : good}
      >
        {boardsNews || (age.overdue ? `None in trouble ${ago(age)}` : "All taking edits")}
      </Figure>
      <Figure
        label="Edits a second"
        value={isUnknown ? "–" : rate(sum(rows.map(({ load }) => load ?? 0)), slowest?.p99)}
        series={trend.map((each) => each.editsPerSecond)}
      >
        {missing ? "Confirmed by those that answer" : "Confirmed"}
      </Figure>
      <Figure
        label="Worst p99"
        value={isUnknown ? "–" : millis(slowest?.p99 ?? 0)}
        series={trend.map((each) => each.worstP99Micros)}
      >
        {/* A server's latency includes its wait for slow peers, so the worst may be a healthy one's. */}
        {isUnknown
          ? "Unknown"
          : slowest
            ? `On ${slowest.name}${slow.length > 0 && !slowest.isSlow ? ", which may be waiting for a slow server" : ""}`
            : missing
              ? "No edits on those that answer"
              : "No edits of late"}
      </Figure>
      <Figure
        label="View changes"
        value={isUnknown ? "–" : whole(sum(rows.map(({ views }) => views ?? 0)))}
        series={trend.map((each) => sum(each.installed.values()))}
      >
        Last minute, on {count(rows.filter(({ views }) => views).length, "server")}
      </Figure>
    </div>
  );
}

/** "2 not answering, 1 slow", without what is zero. */
function listOf(counts: Record<string, number>): string {
  return Object.entries(counts)
    .flatMap(([what, n]) => (n > 0 ? `${whole(n)} ${what}` : []))
    .join(", ");
}

function Figure(props: {
  label: string;
  value: string;
  tone?: string;
  series?: readonly number[];
  children: ReactNode;
}) {
  return (
    <section className="card figure" aria-label={props.label}>
      <h2>{props.label}</h2>
      <b>{props.value}</b>
      {props.series && props.series.length > 1 && <Sparkline series={props.series} />}
      <small className={props.tone}>{props.children}</small>
    </section>
  );
}

/** A small chart whose axis starts at zero, so that heights are proportional. */
function Sparkline({ series }: { series: readonly number[] }) {
  const top = Math.max(1, ...series);
  const line = series
    .map((value, i) => `${(i / (series.length - 1)) * 100} ${31 - (value / top) * 28}`)
    .join("L");
  return (
    <svg className="sparkline" viewBox="0 0 100 32" preserveAspectRatio="none" aria-hidden="true">
      <path className="area" d={`M0 32L${line}L100 32z`} />
      <path d={`M${line}`} />
    </svg>
  );
}
