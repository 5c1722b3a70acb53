/**
 * React hooks. A component renders this client's own edit at once. For all other changes it renders
 * at most once a frame, however fast they arrive.
 */

import {
  createContext,
  createElement,
  type ReactNode,
  useContext,
  useEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
} from "react";
import type {
  Applied,
  Board,
  BoardView,
  Client,
  Connection,
  Edit,
  Observable,
  Outcome,
  Peer,
} from "./core/api.ts";
import { lastEdits } from "./core/history.ts";
import type { Model } from "./core/model.ts";

const HISTORY_RETRY_MILLIS = 2_000;

const ClientContext = createContext<Client | undefined>(undefined);

export function TesseraProvider(props: { client: Client; children?: ReactNode }): ReactNode {
  return createElement(ClientContext.Provider, { value: props.client }, props.children);
}

export function useClient(): Client {
  const client = useContext(ClientContext);
  if (client === undefined) throw new Error("wrap this component in a <TesseraProvider>");
  return client;
}

/** Keeps a board open while the component is mounted. Undefined in the first render for each. */
export function useBoard<State, Op>(
  id: string,
  model: Model<State, Op>,
): Board<State, Op> | undefined {
  const client = useClient();
  const wanted = useMemo(() => ({ client, id, model }), [client, id, model]);
  const [opened, setOpened] = useState<{ wanted: unknown; board: Board<State, Op> }>();
  useEffect(() => {
    const board = wanted.client.open(wanted.id, wanted.model);
    setOpened({ wanted, board });
    return () => board.close();
  }, [wanted]);
  return opened?.wanted === wanted ? opened.board : undefined;
}

export function useView<State, Op>(board: Board<State, Op>): BoardView<State, Op> {
  return useObservable(board);
}

/** `Data` is what your application announces. Another client may have sent anything. */
export function usePeers<Data>(board: Pick<Board<unknown, never>, "peers">): readonly Peer<Data>[] {
  return useObservable(board.peers) as readonly Peer<Data>[];
}

export function useConnection(): Connection {
  return useObservable(useClient().connection);
}

export function useUnanswered(): readonly Edit[] {
  return useObservable(useClient().unanswered);
}

export function useOutcomes(listener: (edit: Edit, outcome: Outcome) => void): void {
  const client = useClient();
  const latest = useRef(listener);
  useEffect(() => {
    latest.current = listener;
  });
  useEffect(() => client.onOutcome((edit, outcome) => latest.current(edit, outcome)), [client]);
}

/** The board's last edits, up to 200, newest first; fewer if the servers no longer keep them. */
export function useHistory<State, Op>(board: Board<State, Op>, count = 50): readonly Applied<Op>[] {
  return useHistoryState(board, count).edits;
}

export interface HistoryState<Op> {
  readonly edits: readonly Applied<Op>[];
  /** Unless it is `complete`, earlier edits are missing. An unreadable history is tried again. */
  readonly status: "loading" | "unreadable" | "complete";
}

/** Like `useHistory`, but tells an empty history from one that has not been read. */
export function useHistoryState<State, Op>(board: Board<State, Op>, count = 50): HistoryState<Op> {
  const { seq, recent, status } = useView(board);
  // What `recent` lacks is fetched, once after each snapshot.
  const throughSeq = recent.length < count ? seq - recent.length : 0;
  const request = useMemo(() => ({ board, throughSeq, count }), [board, throughSeq, count]);
  const [older, setOlder] = useState<{ request: typeof request; edits: Applied<Op>[] }>();
  const [failed, setFailed] = useState<typeof request>();
  useEffect(() => {
    const { board, throughSeq, count } = request;
    if (throughSeq <= 0) return;
    let wanted = true;
    let retry: ReturnType<typeof setTimeout> | undefined;
    const load = () =>
      lastEdits(board, count, throughSeq).then(
        (edits) => wanted && setOlder({ request, edits }),
        () => {
          if (wanted) setFailed(request);
          if (wanted && board.current().status.kind !== "failed")
            retry = setTimeout(load, HISTORY_RETRY_MILLIS);
        },
      );
    void load();
    return () => {
      wanted = false;
      clearTimeout(retry);
    };
  }, [request]);
  const edits = useMemo(() => {
    // What was fetched before the latest snapshot does not reach up to `recent`.
    const isAdjacent = older?.request.board === board && older.request.throughSeq === throughSeq;
    return [...(isAdjacent ? older.edits : []), ...recent].slice(-count).reverse();
  }, [board, older, recent, throughSeq, count]);
  const isComplete = seq >= 0 && (throughSeq <= 0 || older?.request === request);
  const isStuck = failed === request || status.kind === "stalled" || status.kind === "failed";
  const progress = isComplete ? "complete" : isStuck ? "unreadable" : "loading";
  return useMemo(() => ({ edits, status: progress }), [edits, progress]);
}

export function useObservable<T>(source: Observable<T>): T {
  // `current` may change between two frames, and React would render again for each such change. So
  // React is given a reading that stays the same until there is news. It is taken only when it is
  // rendered, or each edit of a loop would cost a new view.
  const store = useMemo(() => {
    let reading = once(() => source.current());
    const subscribe = (listener: () => void) => {
      const renew = () => {
        reading = once(() => source.current());
        listener();
      };
      const renewIfChanged = () => {
        if (reading() !== source.current()) renew();
      };
      const ends = [source.subscribe(renewIfChanged), source.onOwnEdit?.(renew)];
      renewIfChanged();
      return () => {
        for (const end of ends) end?.();
      };
    };
    return { subscribe, reading: () => reading };
  }, [source]);
  return useSyncExternalStore(store.subscribe, store.reading, store.reading)();
}

function once<T>(read: () => T): () => T {
  let kept: { readonly value: T } | undefined;
  return () => {
    kept ??= { value: read() };
    return kept.value;
  };
}
