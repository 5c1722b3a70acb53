/** What the client must know of an application to keep a copy of its boards. */
export interface Model<State, Op> {
  /** The JSON of the state that is shown until the first snapshot. */
  readonly empty: unknown;

  /**
   * Whether an edit that is laid over a state that has it already does no harm. If not, an edit in
   * doubt is hidden after a snapshot, which may or may not hold it, until its outcome is known.
   */
  readonly idempotent: boolean;

  /** From the `state` of a snapshot, which the copy then owns. */
  load(json: unknown): Copy<State, Op>;

  /** Finds in a server's rejection what the edit hit. */
  explain?(reason: string, message: string): Conflict;
}

/** A mutable copy of a board. An edit costs what it touches, not what the board holds. */
export interface Copy<State, Op> {
  /** Why the server would reject these operations, as far as the copy can tell. */
  check(ops: readonly Op[]): Conflict | undefined;

  /** For operations that the server has applied, or that passed `check`. */
  apply(ops: readonly Op[], seq: number): void;

  /** Called before `apply`, and far more often than its result is. */
  inverse(ops: readonly Op[]): Inverse<State, Op>;

  /** As docs/hashes.md defines it. */
  hash(): string;

  /** A value that later edits leave untouched. It may cost a shallow copy, as may `fork`. */
  state(): State;
  fork(): Copy<State, Op>;
}

/** Gives the operations that undo an edit on a later state, or says what has changed since. */
export type Inverse<State, Op> = (now: State) => Op[] | Conflict;

/** Why an edit does not apply. */
export interface Conflict {
  readonly reason: string;
  readonly message: string;
  /** What to point at: for an `overlap`, the other call, and the berth or crane that both want. */
  readonly hit: readonly Thing[];
}

export interface Thing {
  /** `call`, `berth` or `crane` in a berth plan; `path` in a JSON document. */
  readonly kind: string;
  readonly id: string;
}
