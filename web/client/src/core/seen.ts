import type { Part } from "./api.ts";

/** A loss or a restore makes `seq` jump by at least this much, unless it uses numbers again. */
const LEAST_JUMP = 2 ** 20;
/** A number that is forgotten costs only one more rejection. */
const MAX_RENEWED = 4_096;

/** One era of a board, with the highest `seq` that the client has seen in it. */
export interface EraMark {
  readonly id: string;
  seq: number;
}

/**
 * The `seq`s that the client has handed out in an era, and that its board has since given to other
 * edits. The user may still hold one, as in an open form, so each counts as that era's until the user
 * has learned what it means now.
 */
interface Reused {
  /** It has the last of them. */
  readonly era: EraMark;
  /** The `seq` before the first. */
  readonly after: number;
  readonly renewed: Set<number>;
}

interface Board {
  seq: number;
  era?: EraMark;
  reused?: Reused | undefined;
  /** The `seq` at which the client last asked for the era. */
  askedAt?: number;
}

/**
 * Whether the first era led to the second, so that a lagging server may still show it. An id names
 * only the latest eras, each after a dot, and that of a board's first era has none.
 */
export function isEarlierEra(era: string, other: string): boolean {
  const last = era.lastIndexOf(".");
  return era !== other && (last < 0 ? other.startsWith(era) : other.includes(era.slice(last)));
}

/** Returns the last `seq` that means the same edit in both eras. */
function sharedThrough(era: string, other: string): number {
  // An id lists the eras that led to it, each as its first `seq` and a random part.
  const [own, others] = [era.split("."), other.split(".")];
  const common = own.findLastIndex((start) => others.includes(start));
  const endOf = (starts: string[]) => {
    const next = starts[starts.indexOf(own[common] ?? "") + 1];
    return next === undefined ? Number.POSITIVE_INFINITY : Number.parseInt(next, 10) - 1;
  };
  return Math.min(endOf(own), endOf(others));
}

function reusedAfter(earlier: Reused | undefined, left: EraMark, next: string): Reused | undefined {
  const after = sharedThrough(left.id, next);
  if (left.seq <= after) return earlier;
  // The board tests a number against the era that shares less with it.
  const oldest = earlier && earlier.after < after ? earlier : { era: left, after };
  const era = { id: oldest.era.id, seq: Math.max(left.seq, earlier?.era.seq ?? 0) };
  return { era, after: oldest.after, renewed: new Set() };
}

function isReused(reused: Reused | undefined, seq: number): reused is Reused {
  return !!reused && reused.after < seq && seq <= reused.era.seq && !reused.renewed.has(seq);
}

/** The operations whose versions are known to be of a certain era. */
const erasOfOps = new WeakMap<object, string>();

export function noteEra(op: unknown, era: string): void {
  if (typeof op === "object" && op !== null) erasOfOps.set(op, era);
}

/** Returns the `seq`s and versions that a part names. */
export function numbersIn({ ops, ifSeq, revert }: Part): number[] {
  const versions = ops.map((op) => (op as { ifVersion?: unknown } | null)?.ifVersion);
  return [ifSeq, revert?.toSeq, ...versions].filter((it) => typeof it === "number");
}

/** How far this client has confirmed or shown each board, and in which era. */
export class Seen {
  readonly #boards = new Map<string, Board>();
  /** The `seq`s that answers have shown without an era, so that no replica can be asked for them. */
  readonly #shown = new Map<string, number>();

  has(board: string): boolean {
    return this.#boards.has(board);
  }

  seqOf(board: string): number {
    return this.#boards.get(board)?.seq ?? 0;
  }

  /** The mark goes on rising while the board stays in that era. */
  eraOf(board: string): EraMark | undefined {
    return this.#boards.get(board)?.era;
  }

  /** Only a snapshot comes with its era, and only from a server that knows eras. */
  see(board: string, seq: number, id?: string): void {
    const seen = this.#boards.get(board) ?? { seq: 0 };
    this.#boards.set(board, seen);
    const { era } = seen;
    if (id !== undefined && id !== era?.id) {
      if (era && !isEarlierEra(id, era.id)) {
        seen.reused = reusedAfter(seen.reused, era, id);
        // The numbers of an era that the board has left say nothing about the new one.
        if (era.seq === seen.seq) seen.seq = 0;
      }
      seen.era = { id, seq };
    } else if (era && (id !== undefined || seq - era.seq < LEAST_JUMP)) {
      era.seq = Math.max(era.seq, seq);
    }
    seen.seq = Math.max(seen.seq, seq);
  }

  /** Does the same for an answer that may have been overtaken by news of a later era. */
  seeUnlessPast(board: string, seq: number, id: string | undefined): void {
    if (!isEarlierEra(id ?? "", this.eraOf(board)?.id ?? "")) this.see(board, seq, id);
  }

  /** Notes that the board has gone on in another era than the one that an edit has named. */
  onEraTold(board: string, named: string, id: string): void {
    const seen = this.#boards.get(board) ?? { seq: 0 };
    const left = seen.era ?? { id: named, seq: seen.seq };
    if (left.id.startsWith(id) || !this.#boards.has(board)) return;
    if (seen.era) seen.reused = reusedAfter(seen.reused, left, id);
    seen.seq = Math.min(seen.seq, sharedThrough(left.id, id));
    seen.era = { id, seq: seen.seq };
  }

  hasReused(board: string): boolean {
    return this.#boards.get(board)?.reused !== undefined;
  }

  /** Returns the era from which the user has the numbers that this part names. */
  eraOfPart(part: Part): EraMark | undefined {
    const { era, reused } = this.#boards.get(part.board) ?? {};
    const [noted, ...others] = new Set(part.ops.map((op) => erasOfOps.get(op as object)));
    const id = part.era ?? (others.length === 0 ? noted : undefined);
    if (id !== undefined) return id === era?.id ? era : { id, seq: Number.MAX_SAFE_INTEGER };
    // A user's app may name versions in a way of its own.
    const numbers = numbersIn(part);
    const isOld = numbers.length === 0 || numbers.some((it) => isReused(reused, it));
    return reused && isOld ? reused.era : era;
  }

  /** Returns the id of the era from which the user has that `seq`, if that is known. */
  eraOfSeq(board: string, seq: number): string | undefined {
    const { era, reused } = this.#boards.get(board) ?? {};
    if (isReused(reused, seq)) return reused.era.id;
    return era && seq > 0 && seq <= era.seq ? era.id : undefined;
  }

  /** The user has been told that the part's numbers do not match, and will look again. */
  onChanged(part: Part): void {
    const seen = this.#boards.get(part.board);
    if (seen && numbersIn(part).length === 0) seen.reused = undefined;
    this.renew(part.board, numbersIn(part));
  }

  /** Notes that the user knows what these numbers mean now. */
  renew(board: string, numbers: readonly number[]): void {
    const { reused } = this.#boards.get(board) ?? {};
    if (reused && reused.renewed.size >= MAX_RENEWED) reused.renewed.clear();
    for (const each of numbers) if (isReused(reused, each)) reused.renewed.add(each);
  }

  /**
   * Returns the era that an edit should name now. One that was made before a restore may since have
   * been given the versions that the client's earlier edits got after it.
   */
  eraToSend(made: EraMark, part: Part, ownVersions: ReadonlySet<number>): EraMark {
    const present = this.eraOf(part.board);
    if (!present || present.id === made.id || ownVersions.size === 0) return made;
    const shared = sharedThrough(made.id, present.id);
    return numbersIn(part).every((it) => it <= shared || ownVersions.has(it)) ? present : made;
  }

  /** Says, once for each jump of `seq`, that the board may be in an era which is not known yet. */
  claimQuestion(board: string): boolean {
    const seen = this.#boards.get(board);
    if (!seen || seen.seq - Math.max(seen.era?.seq ?? 0, seen.askedAt ?? 0) < LEAST_JUMP)
      return false;
    seen.askedAt = seen.seq;
    return true;
  }

  /** Without a `seq`, as for a deletion, only the board's majority is known to have what was shown. */
  onShown(board: string, seq = Number.POSITIVE_INFINITY): void {
    this.#shown.set(board, Math.max(seq, this.shownOf(board)));
  }

  shownOf(board: string): number {
    return this.#shown.get(board) ?? 0;
  }

  /** Notes that the majority has given a state since that `seq` was shown. */
  onCurrent(board: string, shown: number): void {
    if (this.shownOf(board) === shown) this.#shown.delete(board);
  }

  /** Drops the numbers of an era that was set aside, or of a board that no longer exists. */
  forget(board: string): void {
    this.#boards.delete(board);
  }
}

/** The `era` of an edit's request. */
export function eraField(
  eras: Readonly<Record<string, EraMark>>,
  boards: readonly string[],
): string | Record<string, string> | undefined {
  const marks = Object.entries(eras).map(([board, { id, seq }]) => [board, `${id}@${seq}`]);
  return boards.length === 1 || marks.length === 0 ? marks[0]?.[1] : Object.fromEntries(marks);
}
