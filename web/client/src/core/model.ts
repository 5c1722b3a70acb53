import type { Place } from "./positions.ts";

/** What the client must know of an application to keep a copy of its boards. */
export interface Model<State, Op> {
  /** The JSON of the state that is shown until the first snapshot. */
  readonly empty: unknown;

  /**
   * Whether applying an edit to a state that already contains it is harmless. If it is not, a board
   * that is `connecting` hides the pending edits that its snapshot may or may not contain.
   */
  readonly idempotent: boolean;

  /** Builds a copy from the `state` of a snapshot. The copy takes ownership of `json`. */
  load(json: unknown): Copy<State, Op>;

  /**
   * Whether the operations are applied only if all that they overwrite is as it was when they were
   * made. Their inverse is then the same, whatever is ordered before them.
   */
  isGuarded?(ops: readonly Op[]): boolean;

  /**
   * Whether the operation is known to have its version from this very state. After a restore that
   * uses numbers again, the same version may also be that of something which the user saw earlier.
   */
  isMadeFrom?(op: Op, state: State): boolean;

  /**
   * The keys of the things that these operations replace, after which an undo may ask.
   *
   * @param before gives the state to which they apply, if that is known
   */
  replacedBy?(ops: readonly Op[], before?: () => State): string[];

  /**
   * How an edit depends on an earlier one, which `editLatest` would like to drop. Without this,
   * every later edit of a board counts as building on it.
   *
   * @param shown gives the state with all other pending edits, if that is known
   */
  relianceOf?(
    later: readonly Op[],
    earlier: readonly Op[],
    shown: () => State | undefined,
  ): Reliance;

  /**
   * For a model whose operations are JSON Patch, the elements that these choose by their index alone.
   * The edit is sent only if this client's earlier edits leave them where they were shown.
   */
  chosenByIndex?(ops: readonly Op[], shown: () => State | undefined): readonly Place[];

  /** Extracts the conflicting objects from a server's rejection. */
  explain?(reason: string, message: string): Conflict;
}

/**
 * Without the earlier edit, the later one does the same (`none`), does the same or else has a
 * conflict (`room`), or may do something else (`meaning`).
 */
export type Reliance = "none" | "room" | "meaning";

/** A mutable copy of a board. The cost of an edit depends on its size, not on the board's. */
export interface Copy<State, Op> {
  /** Why the server would reject these operations, as far as the copy can tell. */
  check(ops: readonly Op[]): Conflict | undefined;

  /** For operations that the server has applied, or that passed `check`. */
  apply(ops: readonly Op[], seq: number): void;

  /** Called before each `apply`. It should be cheap, since its result is rarely used. */
  inverse(ops: readonly Op[]): Inverse<State, Op>;

  /** Returns the state hash that docs/hashes.md defines. */
  hash(): string;

  /** Returns an immutable value. Like `fork`, it may cost a shallow copy. */
  state(): State;
  fork(): Copy<State, Op>;
}

/**
 * Gives the operations that undo an edit on a later state, or says why there are none.
 *
 * @param other is given, to both parts of an edit of two boards, once the undo has a conflict without it
 */
export type Inverse<State, Op> = (
  now: State,
  isReplaced?: IsReplaced,
  other?: OtherPart<State, Op>,
) => Op[] | Conflict;

/** What an edit did on its other board, and that board's state now. Its model is the same. */
export interface OtherPart<State, Op> {
  readonly ops: readonly Op[];
  readonly now: State;
}

/**
 * Whether an edit after the one to undo has replaced the thing with this key: see
 * `Model.replacedBy`. It gives undefined if that is not known, as after a snapshot.
 */
export type IsReplaced = (key: string) => boolean | undefined;

/** Why an edit does not apply. */
export interface Conflict {
  readonly reason: string;
  readonly message: string;
  /** The conflicting objects: for an `overlap`, the other call and the shared berth or crane. */
  readonly hit: readonly Thing[];
}

export interface Thing {
  /** `call`, `berth` or `crane` in a berth plan; `path` in a JSON document. */
  readonly kind: string;
  readonly id: string;
}
