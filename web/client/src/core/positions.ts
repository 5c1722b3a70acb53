import type { LocalEdit } from "./local-edit.ts";
import type { Lists } from "./model.ts";

/**
 * Knows which pending edits add to a list or take from it. An index that a user has chosen on top of
 * such an edit means another element without it.
 */
export class Positions {
  readonly #shifters = new Map<string, Set<LocalEdit>>();

  /** Returns the earlier edits on which this one's indexes depend. */
  add(edit: LocalEdit, board: string, { shifted, indexed }: Lists): LocalEdit[] {
    const keyOf = (list: string) => `${board} ${list}`;
    const earlier = indexed.flatMap((list) => [...(this.#shifters.get(keyOf(list)) ?? [])]);
    for (const key of shifted.map(keyOf)) {
      const edits = this.#shifters.get(key) ?? new Set();
      this.#shifters.set(key, edits.add(edit));
      void edit.outcome.then(() => {
        if (edits.delete(edit) && edits.size === 0) this.#shifters.delete(key);
      });
    }
    return earlier.filter((it) => it.mayYetApply() && it.seqs.size === 0);
  }
}
