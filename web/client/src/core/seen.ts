/** A loss or a restore makes `seq` jump by at least this much, unless it uses numbers again. */
const LEAST_JUMP = 2 ** 20;

/** One era of a board, with the highest `seq` that the client has seen in it. */
export interface EraMark {
  readonly id: string;
  seq: number;
}

interface Board {
  seq: number;
  era?: EraMark;
  /** Whether the board has named another era since, so that new numbers are not of `era`. */
  hasLeftEra?: boolean;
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

/** How far this client has confirmed or shown each board, and in which era. */
export class Seen {
  readonly #boards = new Map<string, Board>();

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
      // The numbers of an era that the board has left say nothing about the new one.
      if (era?.seq === seen.seq && !isEarlierEra(id, era.id)) seen.seq = 0;
      seen.era = { id, seq };
      seen.hasLeftEra = false;
    } else if (era && (id !== undefined || (!seen.hasLeftEra && seq - era.seq < LEAST_JUMP))) {
      era.seq = Math.max(era.seq, seq);
    }
    seen.seq = Math.max(seen.seq, seq);
  }

  onEraTold(board: string, id: string): void {
    const seen = this.#boards.get(board);
    if (seen?.era) seen.hasLeftEra = id !== seen.era.id;
  }

  /** Says, once for each jump of `seq`, that the board may be in an era which is not known yet. */
  claimQuestion(board: string): boolean {
    const seen = this.#boards.get(board);
    if (!seen || seen.seq - Math.max(seen.era?.seq ?? 0, seen.askedAt ?? 0) < LEAST_JUMP)
      return false;
    seen.askedAt = seen.seq;
    return true;
  }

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
