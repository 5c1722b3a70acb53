/** What an application sees of the client. */

import type { Conflict, Model } from "./model.ts";

/**
 * A value that changes, in the shape that React's `useSyncExternalStore` wants. `current` is always
 * up to date, and returns the same immutable object until something changes. Listeners hear of a
 * burst of changes once: in a browser, at most once a frame.
 */
export interface Observable<T> {
  readonly current: () => T;
  readonly subscribe: (listener: () => void) => () => void;
}

export interface Client {
  /** Whom the token names. */
  readonly subject: string;
  readonly connection: Observable<Connection>;
  /** The edits that have no outcome yet, oldest first, with those kept from before a reload. */
  readonly unanswered: Observable<readonly Edit[]>;

  /** Starts a live copy. Callers share one copy of a board, until each of them has closed it. */
  open<State, Op>(board: string, model: Model<State, Op>): Board<State, Op>;

  /** One edit of up to 8 boards, applied on all or none: `edit(north.part(…), south.part(…))`. */
  edit(...parts: readonly Part[]): Edit;

  /**
   * A new edit that puts back what this one changed; undoing that one redoes it. It is rejected as
   * `changed` if someone has changed the same things since. The edit's boards must still be open.
   */
  undo(edit: Edit): Edit;

  /** Hears of each edit's outcome. Returns the function that stops it. */
  onOutcome(listener: (edit: Edit, outcome: Outcome) => void): () => void;

  /** A GET or PUT of the HTTP API, with the token, from whichever server answers. */
  fetch(path: string, init?: RequestInit): Promise<Response>;

  /** Edits without an outcome end as `unknown`, and stay in the store for the next client. */
  close(): void;
}

export interface Connection {
  /** The servers that are connected now. */
  readonly servers: readonly Server[];
  /** Why the last token was not accepted, or could not be had, until one is accepted. */
  readonly unauthorized: string | undefined;
}

export interface Server {
  /** Its URL, until the cluster has told its name. */
  readonly name: string;
  readonly url: string;
}

export interface Board<State, Op> extends Observable<BoardView<State, Op>> {
  readonly id: string;
  /** The others who are here. Apart from the view, so that a cursor does not redraw the board. */
  readonly peers: Observable<readonly Peer[]>;

  /** Shows the edit at once, and sends it after this client's earlier edits of the board. */
  edit(...ops: readonly Op[]): Edit;
  part(...ops: readonly Op[]): Part;

  /** What these operations would hit on the board as it is shown. The server has the last word. */
  check(...ops: readonly Op[]): Conflict | undefined;

  /**
   * Tells the others where this user is: any JSON of up to 1 KiB, or `null` to leave. Call it as
   * often as you like; the latest value is sent up to 20 times a second, and kept alive.
   */
  announce(data: unknown): void;

  /** A page of the edits after a `seq`. Only an empty page means the end. */
  history(after: number, limit?: number): Promise<readonly Applied<Op>[]>;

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
  /** Of `agreed`: computed here, and equal to the server's unless the status is `diverged`. */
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
  /** Anyone's multi-board edits that have held something here for long enough to notice. */
  readonly held: readonly Held<Op>[];
  /** The latest edits since the last snapshot, up to 200, oldest first. */
  readonly recent: readonly Applied<Op>[];
}

export type BoardStatus =
  | { readonly kind: "connecting" }
  | { readonly kind: "live" }
  /** No server within reach has the board's majority. `reason` is `unreachable` if none answers. */
  | { readonly kind: "stalled"; readonly reason: string }
  /** The copy's hash was not the server's, and a fresh snapshot is on its way. */
  | { readonly kind: "diverged"; readonly seq: number; readonly expected: string }
  /** For good: no such board, no right to read it, or closed. */
  | { readonly kind: "failed"; readonly reason: string; readonly message: string };

export interface PendingPart<Op> {
  readonly edit: Edit;
  readonly ops: readonly Op[];
  /** Set while it does not fit the state under it. It is then left out of `state`. */
  readonly conflict: Conflict | undefined;
}

export interface Held<Op> {
  readonly client: string;
  readonly n: number;
  readonly subject: string;
  readonly ops: readonly Op[];
}

/** An edit in a board's history. */
export interface Applied<Op> extends Held<Op> {
  readonly board: string;
  readonly seq: number;
  readonly hash: string;
  readonly view: number;
  /** Its other boards. */
  readonly with: readonly string[];
}

export interface Peer<Data = unknown> {
  /** One for each client, so a user with two windows is two peers. */
  readonly id: string;
  /** From the sender's token. `data` is only the sender's word. */
  readonly subject: string;
  readonly data: Data;
}

/** One board's share of an edit. */
export interface Part {
  readonly board: string;
  readonly ops: readonly unknown[];
}

export interface Edit {
  /** Counts this client's edits. What a pending edit writes has the version `-id`. */
  readonly id: number;
  readonly parts: readonly Part[];
  readonly state: { readonly status: "pending" } | Outcome;
  /** Never rejects. */
  readonly outcome: Promise<Outcome>;
}

export type Outcome =
  /** Durable, and applied once on each of its boards. */
  | { readonly status: "confirmed"; readonly seqs: Readonly<Record<string, number>> }
  /** Applied nowhere, because of what it hit on that board. */
  | ({ readonly status: "rejected"; readonly board: string } & Conflict)
  /** Not applied, and never will be: invalid, `read_only`, or refused until patience ran out. */
  | { readonly status: "failed"; readonly reason: string; readonly message: string }
  /** The client was closed, lost its rights or found history gone, while the edit was in doubt. */
  | { readonly status: "unknown"; readonly reason: string; readonly message: string };
