/** At least this many of the latest edits are remembered, and at most twice as many. */
const GENERATION = 100_000;

/** An edit's `seq` on a board, or why it has none. */
export type Fate = number | "not applied" | "unknown";

/** Remembers what became of this client's edits, for which provisional versions stand. */
export class Versions {
  #newer = new Map<string, Map<number, Fate>>();
  #older = new Map<string, Map<number, Fate>>();
  #count = 0;
  #highestIds = { newer: 0, older: 0, forgotten: 0 };

  remember(board: string, id: number, fate: Fate): void {
    if (++this.#count > GENERATION) {
      const { newer, older } = this.#highestIds;
      this.#highestIds = { newer, older: newer, forgotten: older };
      [this.#newer, this.#older, this.#count] = [new Map(), this.#newer, 1];
    }
    this.#newer.set(board, (this.#newer.get(board) ?? new Map()).set(id, fate));
    this.#highestIds.newer = Math.max(this.#highestIds.newer, id);
  }

  /**
   * An id that was never remembered is that of an edit of another board, or of one that an earlier
   * client dropped from the store without a `seq`.
   */
  fateOf(board: string, id: number): Fate | "forgotten" {
    const fate = this.#newer.get(board)?.get(id) ?? this.#older.get(board)?.get(id);
    return fate ?? (id <= this.#highestIds.forgotten ? "forgotten" : "not applied");
  }
}
