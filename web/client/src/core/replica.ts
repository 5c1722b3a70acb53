import type { Applied, PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Conflict, Copy, IsReplaced, Model } from "./model.ts";
import { Replacements } from "./replacements.ts";
import type { Snapshot } from "./wire.ts";

/**
 * One board's agreed state, with this client's pending edits on top of it.
 *
 * Only edits that the servers have ordered are applied to the agreed copy, so it is never rolled
 * back. The displayed state is computed lazily, by applying the pending edits to a fork of that
 * copy. A thousand events between two frames therefore cost one rebase, and a board that is not
 * displayed costs none.
 */
export class Replica<State, Op> {
  seq = -1;
  /** The server's hash, if the copy's hash differs from it. */
  expected: string | undefined;
  mismatches = 0;
  readonly replacements = new Replacements();

  readonly #board: string;
  readonly #model: Model<State, Op>;
  #agreed: Copy<State, Op>;
  readonly #overlay = new Set<LocalEdit>();
  /** Those of the overlay that have their `seq`. */
  readonly #confirmed: LocalEdit[] = [];
  /** Edits that had already been sent when a snapshot arrived, and so may be included in it. */
  readonly #unsure = new WeakSet<LocalEdit>();
  /** The agreed state as it was at `seq`, with confirmed edits on top. */
  #ahead: { seq: number; copy: Copy<State, Op>; edits: Set<LocalEdit> } | undefined;
  /** Copies with an edit on them whose result depends on edits that the watch has yet to bring. */
  readonly #guessed = new WeakSet<Copy<State, Op>>();
  #rebased: { shown: Copy<State, Op>; pending: PendingPart<Op>[] } | undefined;
  /** The edits that were made since the rebase. They go on top of it, so that a loop is linear. */
  #added: LocalEdit[] = [];

  constructor(board: string, model: Model<State, Op>) {
    this.#board = board;
    this.#model = model;
    this.#agreed = model.load(model.empty);
  }

  get agreed(): Copy<State, Op> {
    return this.#agreed;
  }

  /** Throws if the state is not of this model. */
  onSnapshot(snapshot: Snapshot): void {
    this.#agreed = this.#model.load(snapshot.state);
    if (snapshot.seq !== this.seq) this.replacements.onGap(snapshot.seq);
    if (this.expected !== undefined) this.#ahead = undefined;
    for (const edit of this.#overlay) {
      const sentAfter = edit.name?.after[edit.boards.indexOf(this.#board)];
      if (sentAfter !== undefined && sentAfter < snapshot.seq) this.#unsure.add(edit);
      // An earlier copy of the board may have seen it applied behind an edit that is still pending.
      if ((edit.seqs.get(this.#board) ?? Infinity) <= snapshot.seq) this.#overlay.delete(edit);
    }
    this.#arriveAt(snapshot, this.#agreed.hash() === snapshot.hash);
  }

  /** `own` is the local edit that the event shows, if any. */
  onEdit(event: Applied<Op>, own: LocalEdit | undefined): void {
    const mine = own ?? this.#confirmedAt(event.seq);
    let applied = event.seq === this.seq + 1;
    try {
      // An undo only puts back what its edit had replaced.
      if (mine?.isPending()) mine.standing.hasFailed = false;
      const keys = mine?.undone
        ? undefined
        : this.#model.replacedBy?.(event.ops, () => this.#agreed.state());
      this.replacements.onEdit(event.seq, keys ?? [], mine?.standing);
      mine?.inverses.set(this.#board, { inverse: this.#agreed.inverse(event.ops) });
      this.#agreed.apply(event.ops, event.seq);
    } catch {
      // The servers could apply this edit, so the local copy has diverged.
      applied = false;
    }
    if (!applied) this.replacements.onGap(event.seq);
    this.#arriveAt(event, applied && this.#agreed.hash() === event.hash);
  }

  onLocalChange(edit: LocalEdit): void {
    const isNew = !this.#overlay.has(edit) && !this.#isOver(edit) && edit.seqs.size === 0;
    this.#overlay.add(edit);
    if (this.#isOver(edit)) this.#overlay.delete(edit);
    else if (edit.seqs.has(this.#board) && edit.id > (this.#confirmed.at(-1)?.id ?? 0))
      this.#confirmed.push(edit);
    if (isNew && this.#rebased?.pending.length) this.#added.push(edit);
    else this.#rebased = undefined;
  }

  /**
   * Puts the confirmed edits that the watch has yet to bring on top of the agreed state, and returns
   * whether they fit. One may not, since it was ordered after edits that this copy lacks. Then the
   * latest state in which they did fit stays on show, so that no confirmed edit disappears.
   */
  showConfirmed(): boolean {
    if (this.seq < 0 || this.#confirmed.length === 0) {
      this.#ahead = undefined;
      return true;
    }
    const kept = this.#ahead?.seq === this.seq ? this.#ahead : undefined;
    const ahead = kept ?? { seq: this.seq, copy: this.#agreed.fork(), edits: new Set() };
    const misfit = this.#confirmed.slice(ahead.edits.size).find((edit) => {
      if (this.#put(edit, ahead.copy)) return true;
      ahead.edits.add(edit);
      return false;
    });
    if (misfit === undefined || !this.#ahead?.edits.has(misfit)) this.#ahead = ahead;
    return misfit === undefined;
  }

  /** A later call may add to both of these. */
  rebased(): { readonly shown: Copy<State, Op>; readonly pending: readonly PendingPart<Op>[] } {
    if (this.#rebased === undefined) {
      this.showConfirmed();
      const base = this.#ahead?.copy ?? this.#agreed;
      this.#rebased = { shown: this.#overlay.size === 0 ? this.#agreed : base.fork(), pending: [] };
      if (this.#guessed.has(base)) this.#guessed.add(this.#rebased.shown);
      this.#added = [...this.#overlay];
    }
    const { shown, pending } = this.#rebased;
    for (const edit of this.#added.splice(0)) {
      const conflict = this.#ahead?.edits.has(edit) ? undefined : this.#put(edit, shown);
      pending.push({ edit, ops: edit.opsOn(this.#board) as readonly Op[], conflict });
    }
    return this.#rebased;
  }

  /** Tells what has been replaced between one of this client's edits and the state that is shown. */
  replacedSince(undone: LocalEdit): IsReplaced {
    const { pending } = this.rebased();
    const edits = [...this.#overlay];
    for (const [index, edit] of edits.entries()) {
      if (edit.isPending()) edit.standing.hasFailed = pending[index]?.conflict !== undefined;
    }
    const ahead = edits
      .filter((edit) => edit.id > undone.id && !edit.undone && edit.standing.isInEffect())
      .flatMap((edit) => this.#model.replacedBy?.(edit.opsOn(this.#board) as Op[]) ?? []);
    return this.replacements.since(undone.seqs.get(this.#board), ahead);
  }

  /** Whether the state that is shown is a guess, and not through this edit alone. */
  showsGuessBesides(edit: LocalEdit): boolean {
    const others = this.#overlay.size - (this.#overlay.has(edit) ? 1 : 0);
    return others > 0 && this.#guessed.has(this.rebased().shown);
  }

  /** Applies one of this client's edits to a copy, unless it conflicts. */
  #put(edit: LocalEdit, copy: Copy<State, Op>): Conflict | undefined {
    const ops = edit.opsOn(this.#board) as readonly Op[];
    const seq = edit.seqs.get(this.#board);
    const mayBeIn = seq === undefined && this.#unsure.has(edit);
    if (this.seq < 0 || (mayBeIn && !this.#model.idempotent)) return undefined;
    try {
      const conflict = copy.check(ops);
      if (conflict) return conflict;
      if (edit.guesses.size > 0 || !this.#model.isGuarded?.(ops)) this.#guessed.add(copy);
      if (!mayBeIn) {
        const [oldest] = this.#overlay;
        const next = edit === oldest && edit.guesses.size === 0 ? this.seq + 1 : 0;
        const rightAt = this.#guessed.has(copy) ? next : undefined;
        edit.inverses.set(this.#board, { inverse: copy.inverse(ops), rightAt });
      }
      copy.apply(ops, seq ?? -edit.id);
      return undefined;
    } catch (error) {
      // The server will reject the edit with a reason. Until then it must not break the view.
      return { reason: "malformed", message: String(error), hit: [] };
    }
  }

  #arriveAt({ seq, hash }: { seq: number; hash: string }, agrees: boolean): void {
    this.seq = Math.max(this.seq, seq);
    this.expected = agrees ? undefined : hash;
    if (!agrees) this.mismatches++;
    this.#rebased = undefined;
    // A board's edits are applied in the order in which they were made.
    for (const edit of this.#overlay) {
      if (!this.#isOver(edit)) break;
      this.#overlay.delete(edit);
    }
    while (this.#confirmed[0] && this.#isOver(this.#confirmed[0])) this.#confirmed.shift();
  }

  /**
   * A confirmed edit stays in the overlay until its event arrives, or it would briefly disappear.
   */
  #isOver(edit: LocalEdit): boolean {
    const seq = edit.seqs.get(this.#board);
    return seq === undefined ? !edit.isPending() || edit.isReplaced : seq <= this.seq;
  }

  #confirmedAt(seq: number): LocalEdit | undefined {
    const [oldest] = this.#overlay;
    return oldest?.seqs.get(this.#board) === seq ? oldest : undefined;
  }
}
