import { KeyRound, Server, Unplug } from "lucide-react";
import { type ReactNode, useEffect, useState } from "react";
import { useLatest, usePolled } from "../shell/hooks.ts";
import type { Route } from "../shell/route.ts";
import { type Session, servers } from "../shell/session.ts";
import { EmptyState } from "../shell/widgets.tsx";
import { Advice } from "./Advice.tsx";
import { AgePill, useAge } from "./Age.tsx";
import { BoardCard } from "./BoardCard.tsx";
import type { DevCluster } from "./dev.ts";
import { Figures } from "./Figures.tsx";
import { isMinority, ReportSource } from "./reports.ts";
import { Servers } from "./Servers.tsx";
import { SlowEdits } from "./SlowEdits.tsx";
import { Changes, KeptCopies, Troubles } from "./Troubles.tsx";
import { extended, rowsOf, type Sample, unheardOf } from "./trend.ts";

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
  const { value: status, problem, status: refusal, askedAt } = usePolled(source.status, pollMs);
  const age = useAge(askedAt, pollMs, problem !== undefined);
  const [trend, setTrend] = useState<readonly Sample[]>([]);
  useEffect(() => {
    if (status) setTrend((before) => extended(before, status, Date.now()));
  }, [status]);

  if (refusal === 401 || refusal === 403) {
    return (
      <main>
        <EmptyState icon={KeyRound} title="Sign in again to see the fleet">
          <p>The servers do not accept your sign-in: {problem}</p>
        </EmptyState>
      </main>
    );
  }
  if (status === undefined) {
    // With every server killed, the buttons that start them again must still be there.
    return problem && dev ? (
      <main className="fleet">
        <Servers rows={dev.servers.map(({ name }) => unheardOf(name))} dev={dev} />
        <Caveat>{problem}</Caveat>
      </main>
    ) : (
      <main>
        <EmptyState
          icon={Server}
          title={problem ? "There is no report of the fleet" : "Asking the fleet…"}
        >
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
        {age.overdue && !problem && ". Some servers are slow to answer, so much may have changed."}
      </p>
      <Figures
        status={status}
        rows={rows}
        trend={trend}
        age={age}
        isUnknown={problem !== undefined}
      />
      <Servers rows={rows} dev={dev} isOld={age.overdue} />
      <div className="column">
        {problem && (
          <Caveat>
            <b>{problem}</b> What is shown here is the last that was heard.
          </Caveat>
        )}
        {!problem && isMinority(status) && (
          <Caveat>
            This is what {status.gatheredBy} sees, and it hears only a minority. Servers that it
            can’t reach may be well.
          </Caveat>
        )}
        <BoardCard id={route.boards[0]} {...{ route, source, pollMs, onSearch }} />
        <Troubles status={status} age={age} route={route} />
        <Advice status={status} />
        <SlowEdits rows={rows} source={source} route={route} />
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
