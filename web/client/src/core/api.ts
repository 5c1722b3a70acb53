/** The public types of the client. */

import type { Catalog } from "./catalog-api.ts";
import type { Conflict, Model } from "./model.ts";

/**
 * A value that changes, in the shape that React's `useSyncExternalStore` expects. `current` is
 * always up to date, and returns the same immutable object until something changes. Listeners are
 * called once for a burst of changes: in a browser, at most once per frame.
 */
export interface Observable<T> {
  readonly current: () => T;
  readonly subscribe: (listener: () => void) => () => void;
  /**
   * A board also has this. It calls the listener during each `edit` and `undo` of this client that
   * changes the board. A text field that is bound to the state must be redrawn then, since the next
   * key may come before the next frame. Reading `current` in every call slows a loop of edits.
   */
  readonly onOwnEdit?: (listener: () => void) => () => void;
}

export interface Client extends Catalog {
  /** The subject of the token. */
  readonly subject: string;
  readonly connection: Observable<Connection>;
  /** The edits that have no outcome yet, oldest first, including those stored before a reload. */
  readonly unanswered: Observable<readonly Edit[]>;

  /** Starts a live copy. Callers share one copy of a board, until it fails or all have closed it. */
  open<State, Op>(board: string, model: Model<State, Op>): Board<State, Op>;

  /** One edit of up to 8 boards, applied on all or none: `edit(north.part(…), south.part(…))`. */
  edit(...parts: readonly Part[]): Edit;

  /**
   * Like `edit`, but the last edit with this key fails as `replaced`, unless it has been sent or
   * another edit builds on it. Use it where only the latest value matters, such as a ship's position:
   * a slow link then leaves one edit for each key to be sent, instead of a backlog.
   *
   * @param make is called at once, when the boards' states no longer show the replaced edit
   */
  editLatest(key: string, make: () => Part | readonly Part[]): Edit;

  /**
   * Submits a new edit that reverts this one; undoing the new edit redoes the original. It is
   * rejected as `changed` if someone has changed the same things since. The edit's boards must
   * still be open.
   */
  undo(edit: Edit): Edit;

  /** Calls the listener with each edit's outcome. Returns a function that unsubscribes. */
  onOutcome(listener: (edit: Edit, outcome: Outcome) => void): () => void;

  /**
   * Reads a board as it was at a `seq`, or after its last edit up to a time. It rejects with a
   * `TesseraError`, as `gone` if that state is not kept. `model.load(state).state()` gives the
   * state in the form that a view has.
   */
  readAt(board: string, moment: Moment): Promise<PastState>;

  /** Reads a berth plan's calls as a table, which `diff` takes back. */
  readCsv(board: string, moment?: Moment): Promise<string>;

  /** A page of the edits that pass a filter. It may have none, and yet not be the last. */
  findEdits<Op>(board: string, filter: HistoryFilter): Promise<HistoryPage<Op>>;

  /** Computes the edits that lead from a board's state to another state. It changes nothing. */
  diff<Op>(from: BoardSide, to: DiffSide): Promise<Diff<Op>>;

  /** Puts a board back in one edit, which is like any other but is not shown early. It never rejects. */
  revert(board: string, revert: Revert): Promise<Outcome>;

  /** Sends an authenticated request of the HTTP API to whichever server answers, and loads its body. */
  fetch(path: string, init?: RequestInit): Promise<Response>;

  /** Edits without an outcome end as `unknown`, and stay in the store for the next client. */
  close(): void;
}

export interface Connection {
  /** The servers that are connected now. */
  readonly servers: readonly Server[];
  /** Why the last token was rejected or could not be fetched. Cleared when one is accepted. */
  readonly unauthorized: string | undefined;
}

export interface Server {
  /** The server's name, or its URL until the name is known. */
  readonly name: string;
  readonly url: string;
}

export interface Board<State, Op> extends Observable<BoardView<State, Op>> {
  readonly id: string;
  /**
   * The other users on this board. They are separate from the view, so that a moving cursor does
   * not redraw the board.
   */
  readonly peers: Observable<readonly Peer[]>;

  /** Shows the edit at once, and sends it after this client's earlier edits of the board. */
  edit(...ops: readonly Op[]): Edit;
  part(...ops: readonly Op[]): Part;

  /** Checks these operations against the displayed state. The server may still decide otherwise. */
  check(...ops: readonly Op[]): Conflict | undefined;

  /**
   * Publishes this user's presence: any JSON of up to 1 KiB, or `null` to leave. Call it as often
   * as you like; the latest value is sent up to 20 times a second, and is repeated so that it does
   * not expire.
   */
  announce(data: unknown): void;

  /** A page of the edits after a `seq`. Only an empty page means the end. */
  history(after: number, limit?: number): Promise<readonly Applied<Op>[]>;

  /** Tells for how long the history is kept, and where it begins. */
  retention(): Promise<Retention>;

  /** Resolves with the first view that has a state. Rejects if the board fails or is closed. */
  ready(): Promise<BoardView<State, Op>>;
  close(): void;
}

export interface BoardView<State, Op> {
  readonly status: BoardStatus;
  /** True unless the status is `live`. While `stalled` or `failed`, new edits fail at once. */
  readonly readOnly: boolean;
  /** What to show: the agreed state with `pending` on top. Empty until the first snapshot. */
  readonly state: State;
  /** The state that every replica has at `seq`. */
  readonly agreed: State;
  /** -1 until the first snapshot. */
  readonly seq: number;
  /** That of `seq` and of the versions in the state. See `Part.era`. */
  readonly era?: string | undefined;
  /**
   * The locally computed hash of `agreed`. It equals the server's unless the status is `diverged`.
   */
  readonly hash: string;
  /** How often this copy has disagreed with the server's hash, and been replaced. */
  readonly mismatches: number;
  /** The board's latest view. `members` is empty until a view change has been seen. */
  readonly view: number;
  readonly members: readonly string[];
  /** The server that feeds this copy. */
  readonly server: Server | undefined;
  /** This client's edits that are not in `agreed` yet, oldest first. */
  readonly pending: readonly PendingPart<Op>[];
  /** Multi-board edits, from any user, whose holds on this board have lasted noticeably long. */
  readonly held: readonly Held<Op>[];
  /** The latest edits since the last snapshot, up to 200, oldest first. */
  readonly recent: readonly Applied<Op>[];
}

export type BoardStatus =
  /** No snapshot has arrived, or it is not yet known which of the pending edits it contains. */
  | { readonly kind: "connecting" }
  | { readonly kind: "live" }
  /** No server within reach has the board's majority. `reason` is `unreachable` if none answers. */
  | { readonly kind: "stalled"; readonly reason: string }
  /** The copy's hash differed from the server's, and a new snapshot has been requested. */
  | { readonly kind: "diverged"; readonly seq: number; readonly expected: string }
  /** A permanent failure: the board does not exist, the user may not read it, or it was closed. */
  | { readonly kind: "failed"; readonly reason: string; readonly message: string };

export interface PendingPart<Op> {
  readonly edit: Edit;
  readonly ops: readonly Op[];
  /** Set while the edit conflicts with the state below it. It is then left out of `state`. */
  readonly conflict: Conflict | undefined;
}

export interface Held<Op> {
  readonly client: string;
  readonly n: number;
  readonly subject: string;
  readonly ops: readonly Op[];
}

export interface Retention {
  /** For how long an edit is kept, unless the servers run short of room. */
  readonly retainDays: number;
  /** The oldest edit that any replica keeps, or the next if none is kept. */
  readonly oldestSeq: number;
  /** The oldest state that `readAt` can give, if the server says. */
  readonly oldestStateSeq?: number;
}

/** `asOf` is in Unix milliseconds. */
export type Moment = { readonly seq: number } | { readonly asOf: number };

export interface PastState {
  readonly board: string;
  readonly app: string;
  readonly seq: number;
  readonly hash: string;
  /** That of the edit which led to it, or 0 if none is known. */
  readonly time: number;
  readonly state: unknown;
}

/** An edit must meet every condition. Times are Unix milliseconds, and count as within. */
export interface HistoryFilter {
  readonly since?: number | undefined;
  readonly until?: number | undefined;
  readonly subject?: string | undefined;
  /** A call's id, or a JSON pointer. */
  readonly item?: string | undefined;
  readonly after?: number | undefined;
  readonly limit?: number | undefined;
}

export interface HistoryPage<Op> {
  readonly events: readonly Applied<Op>[];
  /** The `after` of the next page, if there is one. */
  readonly next?: number;
}

/** A board as it is now, or as it was. */
export interface BoardSide {
  readonly board: string;
  readonly seq?: number;
  readonly asOf?: number;
}

export type DiffSide = BoardSide | { readonly state: unknown } | { readonly csv: string };

export interface Diff<Op> {
  readonly fromSeq: number;
  /** Each is one edit's operations. There are several only if one edit cannot hold them. */
  readonly steps: readonly (readonly Op[])[];
  /** That of the `seq` and the versions. See `Part.era`. */
  readonly era?: string;
}

export interface Revert {
  readonly toSeq: number;
  /** The edit is rejected as `changed` unless the board is at this `seq`. */
  readonly ifSeq: number;
  /** Goes on although a move, or over 100,000 edits, lie between. */
  readonly force?: boolean;
  /** See `Part.era`. */
  readonly era?: string | undefined;
}

/** An edit in a board's history. */
export interface Applied<Op> extends Held<Op> {
  readonly board: string;
  readonly seq: number;
  readonly hash: string;
  readonly view: number;
  /** When the board applied it, in Unix milliseconds. Edits of earlier releases have none. */
  readonly time?: number;
  /** Present if the board's time has been set back, and has yet to reach its former time. */
  readonly timeUncertain?: boolean;
  /** The other boards of a multi-board edit. */
  readonly with: readonly string[];
}

export interface Peer<Data = unknown> {
  /** Identifies a client, so a user with two windows appears as two peers. */
  readonly id: string;
  /** Taken from the sender's token. In contrast, nobody verifies `data`. */
  readonly subject: string;
  /** The `name` in the sender's token, or else its subject. */
  readonly name: string;
  readonly data: Data;
}

/** The operations of an edit that apply to one board. */
export interface Part {
  readonly board: string;
  readonly ops: readonly unknown[];
  /** In an edit of one board: it is rejected as `changed` unless the board is at this `seq`. */
  readonly ifSeq?: number;
  /**
   * The era of its versions and its `ifSeq`, as a view or a diff gives it. A client knows that of the
   * numbers which it has handed out itself, so this is for those that come from elsewhere.
   */
  readonly era?: string | undefined;
  /** What a revert has in place of operations, which its server works out. */
  readonly revert?: Omit<Revert, "ifSeq">;
}

export interface Edit {
  /** A sequence number within this client. What a pending edit writes has the version `-id`. */
  readonly id: number;
  readonly parts: readonly Part[];
  readonly state: { readonly status: "pending" } | Outcome;
  /**
   * Whether it has reached the store. A reload drops a pending edit that has not, so warn before
   * one. `Client.unanswered` reports the change.
   */
  readonly isStored: boolean;
  /** Never rejects. */
  readonly outcome: Promise<Outcome>;
}

export type Outcome =
  /** Durable, and applied once on each of its boards. */
  | { readonly status: "confirmed"; readonly seqs: Readonly<Record<string, number>> }
  /** The edit was not applied anywhere, because of a conflict on `board`. */
  | ({ readonly status: "rejected"; readonly board: string } & Conflict)
  /** The edit will never be applied: invalid, `read_only`, `replaced`, or refused for `patienceMs`. */
  | { readonly status: "failed"; readonly reason: string; readonly message: string }
  /**
   * The outcome was still unknown when the client was closed, lost its permissions, or found that
   * the servers no longer keep the history that would show it.
   */
  | { readonly status: "unknown"; readonly reason: string; readonly message: string };
