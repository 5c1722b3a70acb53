import { Server, Unplug } from "lucide-react";
import { type ReactNode, useEffect, useState } from "react";
import { useLatest, usePolled } from "../shell/hooks.ts";
import type { Route } from "../shell/route.ts";
import { type Session, servers } from "../shell/session.ts";
import { count, EmptyState } from "../shell/widgets.tsx";
import { type Age, AgePill, ago, useAge } from "./Age.tsx";
import { BoardCard } from "./BoardCard.tsx";
import type { DevCluster } from "./dev.ts";
import { answering, DIRECTORY, type FleetStatus, isMinority, ReportSource } from "./reports.ts";
import { Servers } from "./Servers.tsx";
import { Changes, KeptCopies, Troubles } from "./Troubles.tsx";
import {
  extended,
  millis,
  type Row,
  rate,
  rowsOf,
  type Sample,
  sum,
  unheardOf,
  whole,
} from "./trend.ts";

interface Props {
  readonly route: Route;
  readonly session: Session;
  readonly dev: DevCluster | undefined;
  onSearch(): void;
}

/** The admins' page. */
export function Fleet({ route, session, dev, onSearch }: Props) {
  const token = useLatest(session.token);
  const [source] = useState(() => new ReportSource(servers, () => token.current));
  // Each report makes every server scan all its replicas, so a real fleet is polled less often.
  const pollMs = dev ? 500 : 3000;
  const { value: status, problem, askedAt } = usePolled(source.status, pollMs);
  const age = useAge(askedAt, pollMs);
  const [trend, setTrend] = useState<readonly Sample[]>([]);
  useEffect(() => {
    if (status) setTrend((before) => extended(before, status, Date.now()));
  }, [status]);

  if (status === undefined) {
    // With every server killed, the buttons that start them again must still be there.
    return problem && dev ? (
      <main className="fleet">
        <Servers rows={dev.servers.map(({ name }) => unheardOf(name))} dev={dev} />
        <Caveat>{problem}</Caveat>
      </main>
    ) : (
      <main>
        <EmptyState icon={Server} title="Asking the fleet…">
          <p>{problem}</p>
        </EmptyState>
      </main>
    );
  }
  const rows = rowsOf(status, trend);
  return (
    <main className="fleet">
      <p className="source">
        <AgePill age={age} /> Gathered by {status.gatheredBy}
        {age.overdue && ". Some servers are slow to answer, so much may have changed."}
      </p>
      <Figures status={status} rows={rows} trend={trend} age={age} />
      <Servers rows={rows} dev={dev} />
      <div className="column">
        {problem && <Caveat>{problem} These figures are the last that were heard.</Caveat>}
        {!problem && isMinority(status) && (
          <Caveat>
            This is what {status.gatheredBy} sees, and it hears only a minority. Servers that it
            can’t reach may be well.
          </Caveat>
        )}
        <BoardCard id={route.boards[0]} {...{ route, source, pollMs, onSearch }} />
        <Troubles troubles={status.troubles} age={age} route={route} />
        <KeptCopies copies={status.keptCopies} />
        <Changes status={status} />
      </div>
    </main>
  );
}

function Caveat({ children }: { children: ReactNode }) {
  return (
    <p className="notice warn" role="status">
      <Unplug size={16} />
      <span>{children}</span>
    </p>
  );
}

function Figures({
  status,
  rows,
  trend,
  age,
}: {
  status: FleetStatus;
  rows: readonly Row[];
  trend: readonly Sample[];
  age: Age;
}) {
  const missing = status.silent.length;
  const troubled = new Set(
    status.troubles.map(({ board }) => board).filter((id) => id !== DIRECTORY),
  ).size;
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
        value={`${whole(answering(status))} of ${whole(rows.length)}`}
        tone={missing ? "warn" : good}
      >
        {missing
          ? `${whole(missing)} not answering`
          : age.overdue
            ? `All answered ${ago(age)}`
            : "All answering"}
      </Figure>
      <Figure label="Boards" value={whole(status.boards)} tone={troubled ? "bad" : good}>
        {troubled
          ? `${whole(troubled)} in trouble`
          : age.overdue
            ? `None in trouble ${ago(age)}`
            : "All taking edits"}
      </Figure>
      <Figure
        label="Edits a second"
        value={rate(sum(rows.map(({ load }) => load ?? 0)), slowest?.p99)}
        series={trend.map((each) => each.editsPerSecond)}
      >
        Confirmed
      </Figure>
      <Figure
        label="Worst p99"
        value={millis(slowest?.p99 ?? 0)}
        series={trend.map((each) => each.worstP99Micros)}
      >
        {slowest ? `On ${slowest.name}` : "No edits of late"}
      </Figure>
      <Figure
        label="View changes"
        value={whole(sum(rows.map(({ views }) => views ?? 0)))}
        series={trend.map((each) => sum(each.installed.values()))}
      >
        Last minute, on {count(rows.filter(({ views }) => views).length, "server")}
      </Figure>
    </div>
  );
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
