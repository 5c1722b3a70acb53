import type { Edit, Outcome, Part } from "./api.ts";
import type { Conflict, IsReplaced, OtherPart } from "./model.ts";
import { type Changes, changesOf } from "./positions.ts";
import { Standing } from "./replacements.ts";
import type { EraMark } from "./seen.ts";
import { type Name, type Screen, type StoredEdit, UNKNOWN_CLUSTER } from "./store.ts";
import type { Answer, Verdict } from "./wire.ts";

/** How to undo an edit on one board. */
export interface Undoing {
  readonly inverse: (
    now: never,
    isReplaced?: IsReplaced,
    other?: OtherPart<never, never>,
  ) => unknown[] | Conflict;
  /** Present if the inverse is a guess: see `StoredEdit.guesses`. */
  readonly rightAt?: number | undefined;
}

/** The stages of an edit, each with those that may come next. */
const NEXT_STAGES = {
  /** It waits behind another edit, and has never had a name, so no server has seen it. */
  queued: ["withdrawn", "following", "leading", "ended"],
  /** It is hidden while the edit that is to take its place is being made. */
  withdrawn: ["queued", "replaced", "ended"],
  /** It has left its pipelines, and waits to leave the store. */
  replaced: ["ended"],
  /** It waits behind another edit, and may have been sent. */
  following: ["leading", "ended"],
  /** Every earlier edit of its boards has ended. Only now is it retried, decided or given up. */
  leading: ["decided", "ended"],
  /** Its outcome is known, and waits for the store or for the watch. */
  decided: ["ended"],
  /** Its outcome has been reported. Closing the client ends an edit in any stage. */
  ended: [],
} as const;

export type Stage = keyof typeof NEXT_STAGES;

/**
 * One of this client's edits.
 *
 * If a user drags a ship twice, the second edit must be conditional on the version that the first
 * one writes, which is not known yet. A pending edit therefore writes the *provisional* version
 * `-id`. An `ifVersion` with that value is replaced by the real version as soon as the first edit
 * has its `seq`. Until then, the board is told which edit it means.
 */
export class LocalEdit implements Edit {
  readonly id: number;
  parts: readonly Part[];
  state: Edit["state"] = { status: "pending" };
  readonly outcome: Promise<Outcome>;
  isStored = false;

  /** The size of its JSON in UTF-8 when it was made. */
  readonly bytes: number;
  /** See `Client.editLatest`. */
  key: string | undefined;
  name: Name | undefined;
  /** The time that is sent in place of an earlier `at`, since the board has had a loss. */
  restampedAt = 0;
  /** The era that the latest attempt has named as `sentIn`. */
  sentIn: string | undefined;
  /** Resolves once the name is stored, or with the edit's outcome if that has failed. */
  naming: Promise<Outcome | undefined> = Promise.resolve(undefined);
  /** The attempts under this name that may have had an effect. */
  readonly doubts = new Set<object>();
  /** The answer to an attempt that was made before the edit's turn. See `Pipeline`. */
  early: Promise<Answer<Verdict> | undefined> | undefined;
  /** See `StoredEdit.cluster`. */
  cluster: string | undefined;
  /** The id of the edit that this one undoes, until that edit is known to have been applied. */
  undoes: number | undefined;
  /** See `StoredEdit.eras`. */
  readonly eras: Record<string, EraMark>;
  /** See `StoredEdit.needs`. */
  readonly needs: Set<number>;
  /** See `StoredEdit.unseen`. */
  readonly unseen: Set<number>;
  /** See `StoredEdit.screens`. */
  readonly screens: Map<string, Screen>;
  /** See `StoredEdit.maker`. */
  readonly maker: string;
  /** See `StoredEdit.clock`. */
  readonly clock: Readonly<Record<string, number>>;
  /** See `StoredEdit.series`. */
  series: string | undefined;
  /** See `StoredEdit.guesses`. The edit is not sent while it has any. */
  readonly guesses: Map<string, number>;
  /** What is needed of the edit that this one undoes to correct a guess. */
  undone: Pick<LocalEdit, "inverses" | "seqs"> | undefined;
  readonly standing: Standing;
  /** Whether the edit waits out an outage of any length, as one that a user sees pending must. */
  isKept = false;
  /** The edit's `seq` on each board where it is known to have been applied. */
  readonly seqs = new Map<string, number>();
  /** Later edits that refer to this edit's provisional version, undo it, or rest on its fate. */
  readonly dependents = new Set<LocalEdit>();
  readonly inverses = new Map<string, Undoing>();

  readonly #ownVersions: { seq: number; era: string | undefined }[] = [];
  #stage: Stage;
  #isVoid = false;
  #parsed: { ops: readonly unknown[]; changes: readonly Changes[] } | undefined;
  #resolve: (outcome: Outcome) => void = () => {};

  constructor(stored: StoredEdit) {
    const { id, parts, cluster, name, needs, series, undoes, guesses = {} } = stored;
    this.id = id;
    this.standing = new Standing(id);
    this.parts = parts;
    this.bytes = new TextEncoder().encode(JSON.stringify(parts)).length;
    this.name = name;
    // A stored edit that already has a name may have been sent by the previous client.
    if (name) this.doubts.add(name);
    this.#stage = name ? "following" : "queued";
    // An edit without a maker is from a release that recorded no cluster.
    this.cluster = cluster ?? (name || stored.maker === undefined ? UNKNOWN_CLUSTER : undefined);
    this.undoes = undoes;
    this.eras = Object.assign(Object.create(null), stored.eras);
    this.needs = new Set(needs);
    this.unseen = new Set(stored.unseen);
    this.screens = new Map(Object.entries(stored.screens ?? {}));
    this.maker = stored.maker ?? "";
    this.clock = stored.clock ?? { "": 0 };
    this.series = series;
    this.guesses = new Map(Object.entries(guesses));
    this.outcome = new Promise((resolve) => {
      this.#resolve = resolve;
    });
  }

  get boards(): string[] {
    return this.parts.map((part) => part.board);
  }

  /** The board that decides the edit, and to which it is sent. */
  get decider(): string {
    return this.boards.toSorted()[0] ?? "";
  }

  get stage(): Stage {
    return this.#stage;
  }

  advance(to: Stage): void {
    const allowed: readonly Stage[] = NEXT_STAGES[this.#stage];
    if (!allowed.includes(to)) throw new Error(`a ${this.#stage} edit cannot become ${to}`);
    this.#stage = to;
  }

  /** Whether the outcome is known, although it may not have been reported yet. */
  isDecided(): boolean {
    return this.#stage === "replaced" || this.#stage === "decided" || this.#stage === "ended";
  }

  /** Whether a board shows the edit, as long as it has no `seq` there. */
  mayYetApply(): boolean {
    return this.#stage !== "withdrawn" && this.#stage !== "replaced" && this.#stage !== "ended";
  }

  isPending(): boolean {
    return this.state.status === "pending";
  }

  opsOn(board: string): readonly unknown[] {
    return this.parts.find((part) => part.board === board)?.ops ?? [];
  }

  /** What each of its operations on the board does, if they are JSON Patch. */
  changesOn(board: string): readonly Changes[] {
    const ops = this.opsOn(board);
    if (this.#parsed?.ops !== ops) this.#parsed = { ops, changes: ops.map(changesOf) };
    return this.#parsed.changes;
  }

  /** Lets this edit be sent only if an earlier one, which its user has not seen, is not applied. */
  exclude(earlier: LocalEdit): void {
    if (earlier.#isVoid) return;
    this.unseen.add(earlier.id);
    if (earlier.isPending()) earlier.dependents.add(this);
  }

  /** The edit has not been applied, and never will be. */
  onVoid(): void {
    this.#isVoid = true;
    for (const dependent of this.dependents) dependent.unseen.delete(this.id);
  }

  /** Returns the ids of the edits that must be applied before this one, and may not be yet. */
  awaited(): number[] {
    const ids = this.parts.flatMap((part) => part.ops.flatMap((op) => awaitedBy(op) ?? []));
    return [...ids, ...this.needs, ...(this.undoes === undefined ? [] : [this.undoes])];
  }

  /**
   * Makes this edit the undo of another, whose present inverses gave its operations.
   *
   * @param showsGuess tells whether they were given for a state that is itself a guess
   */
  undo(edit: LocalEdit, showsGuess: (board: string) => boolean): void {
    if (edit.seqs.size < edit.parts.length) this.undoes = edit.id;
    this.undone = { inverses: edit.inverses, seqs: edit.seqs };
    edit.standing.onUndo(this.standing);
    for (const board of this.boards) {
      const rightAt = showsGuess(board) ? 0 : edit.inverses.get(board)?.rightAt;
      if (rightAt !== undefined && rightAt !== edit.seqs.get(board))
        this.guesses.set(board, rightAt);
    }
  }

  isRevert(): boolean {
    return this.parts[0]?.revert !== undefined;
  }

  hasIfSeq(): boolean {
    return this.parts.some((part) => part.ifSeq !== undefined);
  }

  /** Returns the versions that the edits on which it builds have got in that era. */
  ownVersionsIn(era: string | undefined): Set<number> {
    return new Set(this.#ownVersions.filter((it) => it.era === era).map((it) => it.seq));
  }

  onApplied(board: string, seq: number, era?: string): void {
    this.seqs.set(board, seq);
    for (const dependent of this.dependents) {
      if (dependent.opsOn(board).some((op) => awaitedBy(op) === this.id))
        dependent.#ownVersions.push({ seq, era });
      dependent.needs.delete(this.id);
      if (dependent.#wasMadeOn(this)) dependent.unseen.delete(this.id);
      if (dependent.undoes === this.id) {
        // After a reload only the seq can tell whether a guess was right.
        if (dependent.guesses.get(board) === seq) dependent.guesses.delete(board);
        if (this.seqs.size === this.parts.length) dependent.undoes = undefined;
      }
      dependent.parts = dependent.parts.map((part) => ({
        ...part,
        ops: withVersions(part.ops, (id) =>
          id === this.id ? this.seqs.get(part.board) : undefined,
        ),
      }));
    }
  }

  end(outcome: Outcome): void {
    this.advance("ended");
    this.state = outcome;
    this.standing.hasFailed = outcome.status !== "confirmed" && this.seqs.size === 0;
    this.dependents.clear();
    this.#resolve(outcome);
  }

  toStored(): StoredEdit {
    const { id, parts, cluster, name, undoes, maker, clock, series } = this;
    const needs = this.needs.size > 0 ? [...this.needs] : undefined;
    const guesses = this.guesses.size > 0 ? Object.fromEntries(this.guesses) : undefined;
    const unseen = this.unseen.size > 0 ? [...this.unseen] : undefined;
    const screens = this.screens.size > 0 ? Object.fromEntries(this.screens) : undefined;
    return {
      id,
      parts,
      cluster,
      eras: Object.keys(this.eras).length > 0 ? { ...this.eras } : undefined,
      name,
      undoes,
      needs,
      unseen,
      screens,
      maker,
      clock,
      series,
      guesses,
    };
  }

  /** Whether the agreed state that this edit's user saw had the other edit already. */
  #wasMadeOn(other: LocalEdit): boolean {
    return other.boards.every(
      (board) => (other.seqs.get(board) ?? Infinity) <= (this.screens.get(board)?.seq ?? Infinity),
    );
  }
}

/** Replaces the provisional versions of the edits whose `seq` is known. */
export function withVersions<Op>(
  ops: readonly Op[],
  seqOf: (id: number) => number | undefined,
): Op[] {
  return ops.map((op) => {
    const id = awaitedBy(op);
    const ifVersion = id === undefined ? undefined : seqOf(id);
    return ifVersion === undefined ? op : { ...op, ifVersion };
  });
}

/** Returns the id of the edit whose provisional version the operation names, if it names one. */
export function awaitedBy(op: unknown): number | undefined {
  const version = (op as { ifVersion?: unknown } | null)?.ifVersion;
  return typeof version === "number" && version < 0 ? -version : undefined;
}
