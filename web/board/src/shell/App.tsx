import type { Edit } from "@tessera/client";
import { useClient, useConnection, useObservable } from "@tessera/client/react";
import { Anchor, Keyboard, LogOut, Plus, Search, SunMoon } from "lucide-react";
import { useCallback, useEffect, useState } from "react";
import type { Account } from "../account/account.ts";
import { provider } from "../account/provider.ts";
import { Renewal } from "../account/Renewal.tsx";
import { SignIn } from "../account/SignIn.tsx";
import { firstPlan } from "../catalog/listing.ts";
import { NewBoard } from "../catalog/NewBoard.tsx";
import { useDevCluster } from "../fleet/dev.ts";
import { Fleet } from "../fleet/Fleet.tsx";
import { useLoaded } from "../past/loaded.ts";
import { Planner } from "../plan/Planner.tsx";
import { Restored } from "../plan/Restored.tsx";
import { BoardSearch } from "./BoardSearch.tsx";
import { titleOf, useBoardIds } from "./directory.ts";
import { Help } from "./Help.tsx";
import { useShortcuts } from "./hooks.ts";
import { agreesToLeave } from "./leaving.ts";
import logo from "./logo.svg";
import { go, hrefOf, type Route, useRoute } from "./route.ts";
import { toggleTheme } from "./theme.ts";
import { Avatar, EmptyState, IconButton } from "./widgets.tsx";

const LAST_BOARD = "tessera.board";

interface Props {
  readonly account: Account;
  /** The edits that were still pending when an earlier page was closed. */
  readonly restored: readonly Edit[];
  /** How many edits this tab's last page had not yet stored. */
  readonly unstored: number;
}

export function App({ account, restored, unstored }: Props) {
  const { session, needsUser } = useObservable(account);
  const route = useRoute();
  const { servers, unauthorized } = useConnection();
  const [wasAccepted, setWasAccepted] = useState(false);
  if (servers.length > 0 && !wasAccepted) setWasAccepted(true);
  const dev = useDevCluster(session);
  /** Which of the two places the search will fill. */
  const [searching, setSearching] = useState<number>();
  const [making, setMaking] = useState(false);
  const [helping, setHelping] = useState(false);
  const [isStalled, setStalled] = useState(false);
  const onFleet = route.page === "fleet" && session.admin;
  const [first] = route.boards;

  useEffect(() => {
    if (first) localStorage.setItem(LAST_BOARD, first);
    document.title = `${onFleet ? "Fleet" : titleOf(first ?? "Plan")} · Tessera`;
  }, [first, onFleet]);

  useShortcuts(({ key, ctrlKey, metaKey }) => {
    if (key === "/" || (key === "k" && (ctrlKey || metaKey))) setSearching(0);
    else if (key === "?") setHelping(true);
    else return false;
    return true;
  });

  function place(board: string, index: number) {
    const boards = [...route.boards];
    boards[index] = board;
    go({ ...route, boards });
  }

  // Once there is a chart, an expired token must not take it and the user's typing away.
  if (unauthorized && needsUser && !wasAccepted)
    return <SignIn problem={`That token was not accepted: ${unauthorized}`} />;
  return (
    <>
      <header className="top">
        <h1 className="brand">
          <img src={logo} alt="" width={22} height={22} />
          <span>Tessera</span>
        </h1>
        <nav>
          <a href={hrefOf({ ...route, page: "plan" })} aria-current={!onFleet}>
            Berth plan
          </a>
          {session.admin && (
            <a href={hrefOf({ ...route, page: "fleet" })} aria-current={onFleet}>
              Fleet
            </a>
          )}
        </nav>
        <button
          type="button"
          className="finder"
          aria-label="Find a board"
          onClick={() => setSearching(0)}
        >
          <Search size={15} />
          <span>Find a board</span>
          <kbd>/</kbd>
        </button>
        <div className="tools">
          {session.mayCreate && (
            <IconButton icon={Plus} label="New board" onClick={() => setMaking(true)} />
          )}
          <IconButton icon={Keyboard} label="Shortcuts" onClick={() => setHelping(true)} />
          <IconButton icon={SunMoon} label="Light or dark" onClick={toggleTheme} />
          <IconButton icon={LogOut} label="Sign out" onClick={() => signOut(account)} />
          <Avatar subject={session.subject} name={session.name} />
          <span className="who">{session.name}</span>
        </div>
      </header>
      <section className="banners" aria-label="Notices">
        <Renewal account={account} />
        <Restored edits={restored} unstored={unstored} isStalled={isStalled} />
      </section>
      {onFleet ? (
        <Fleet route={route} session={session} dev={dev} onSearch={() => setSearching(0)} />
      ) : (
        !first && <FirstBoard route={route} />
      )}
      <Planner
        restored={restored}
        route={route}
        session={session}
        isAway={onFleet || !first}
        onStalled={setStalled}
        onSearch={setSearching}
      />
      {searching !== undefined && (
        <BoardSearch
          prompt={searching === 0 ? "Find a board" : "Find a board to open beside this one"}
          except={onFleet ? undefined : route.boards[1 - searching]}
          onPick={(board) => place(board, searching)}
          onClose={() => setSearching(undefined)}
        />
      )}
      {making && (
        <NewBoard
          onMade={(board) => go({ page: "plan", boards: [board] })}
          onClose={() => setMaking(false)}
        />
      )}
      {helping && <Help onClose={() => setHelping(false)} />}
    </>
  );
}

/** Opens the board that was open last, or else the first berth plan. */
function FirstBoard({ route }: { route: Route }) {
  const { value: ids, problem } = useBoardIds();
  const client = useClient();
  const plan = useLoaded(useCallback(() => firstPlan(client), [client]));
  const isListed = "value" in plan || "error" in plan;
  const board =
    ids?.find((id) => id === localStorage.getItem(LAST_BOARD)) ??
    (isListed ? (ids?.find((id) => id === plan.value) ?? ids?.[0]) : undefined);
  useEffect(() => {
    if (board) location.replace(hrefOf({ ...route, boards: [board] }));
  }, [board, route]);
  const isEmpty = ids?.length === 0;
  return (
    <main>
      <EmptyState
        icon={Anchor}
        title={
          problem ? "The boards can’t be listed" : isEmpty ? "No boards yet" : "Looking for boards…"
        }
      >
        <p>{problem ?? (isEmpty && "Boards that you may read will appear here.")}</p>
      </EmptyState>
    </main>
  );
}

/** A tab that uses a pasted token also ends the browser's sign-in at the provider, if there is one. */
async function signOut(account: Account): Promise<void> {
  if (!agreesToLeave("Sign out, and lose what has not been saved?")) return;
  await (provider && (await provider.hasUser()) ? provider : account.supply).signOut();
}
