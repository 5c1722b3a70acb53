import type { IsReplaced } from "./model.ts";

const MOST_KEPT = 20_000;

/** Tells whether one of this client's edits is in effect, without retaining that edit. */
export class Standing {
  /** Is also true while the edit is pending, and does not apply to the state that is shown. */
  hasFailed = false;
  readonly #id: number;
  #undo: Standing | undefined;

  constructor(id: number) {
    this.#id = id;
  }

  /**
   * An edit is in effect again once its undo has failed, or has been undone in turn.
   *
   * @param before the undos from this id on have yet to come, and do not count
   */
  isInEffect(before = Number.POSITIVE_INFINITY): boolean {
    let isEven = true;
    for (let next: Standing | undefined = this; next && !next.hasFailed; next = next.#undo) {
      if (next !== this && next.#id >= before) break;
      isEven = !isEven;
    }
    return !isEven;
  }

  onUndo(undo: Standing): void {
    if (this.#undo === undefined || this.isInEffect()) this.#undo = undo;
  }
}

/**
 * What a board's recent edits have replaced. A state does not show that an id, a name or a path has
 * passed to another thing, and an undo that went by the state alone would change that thing.
 */
export class Replacements {
  readonly #kept: { seq: number; key: string; own: Standing | undefined }[] = [];
  /** Every edit after this one is known. */
  #knownAfter = -1;

  /** `own` is given for an edit of this client, which counts only while it is in effect. */
  onEdit(seq: number, keys: readonly string[], own: Standing | undefined): void {
    for (const key of keys) this.#kept.push({ seq, key, own: own?.hasFailed ? undefined : own });
    if (this.#kept.length > MOST_KEPT) {
      const dropped = this.#kept.splice(0, this.#kept.length - MOST_KEPT / 2);
      this.onGap(dropped.at(-1)?.seq ?? seq);
    }
  }

  /** The edits up to `seq` have been skipped, as by a snapshot. */
  onGap(seq: number): void {
    this.#knownAfter = Math.max(this.#knownAfter, seq);
  }

  /**
   * An edit that has no `seq` yet comes after all that are known.
   *
   * @param ahead what this client's later edits replace, which the watch has yet to bring
   * @param asker the id of the undo that asks, if others may be queued behind it
   */
  since(seq = Number.POSITIVE_INFINITY, ahead: readonly string[] = [], asker?: number): IsReplaced {
    const later = this.#kept.filter((it) => it.seq > seq && (it.own?.isInEffect(asker) ?? true));
    const keys = new Set([...later.map(({ key }) => key), ...ahead]);
    const isKnown = seq >= this.#knownAfter;
    return (key) => keys.has(key) || (isKnown ? false : undefined);
  }
}
