import type { Applied, PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Copy, Model } from "./model.ts";
import type { Snapshot } from "./wire.ts";

/**
 * One board's agreed state, and this client's edits on top of it.
 *
 * The agreed copy takes only what the servers have ordered, so nothing is ever rolled back. What the
 * user sees is made when somebody looks, by laying the pending edits over a fork of it. A thousand
 * events between two frames therefore cost one rebase, and a board that nobody looks at none.
 */
export class Replica<State, Op> {
  seq = -1;
  /** The server's hash, if the copy's is another. */
  expected: string | undefined;
  mismatches = 0;

  readonly #board: string;
  readonly #model: Model<State, Op>;
  #agreed: Copy<State, Op>;
  readonly #overlay = new Set<LocalEdit>();
  /** Edits that had been sent when a snapshot came, and so may be in it. */
  readonly #unsure = new WeakSet<LocalEdit>();
  #rebased: { shown: Copy<State, Op>; pending: PendingPart<Op>[] } | undefined;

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
    for (const edit of this.#overlay) {
      const sentAfter = edit.name?.after[edit.boards.indexOf(this.#board)];
      if (sentAfter !== undefined && sentAfter < snapshot.seq) this.#unsure.add(edit);
    }
    this.#arriveAt(snapshot, this.#agreed.hash() === snapshot.hash);
  }

  /** `own` is the local edit that the event shows, if any. */
  onEdit(event: Applied<Op>, own: LocalEdit | undefined): void {
    const mine = own ?? this.#confirmedAt(event.seq);
    let applied = event.seq === this.seq + 1;
    try {
      mine?.inverses.set(this.#board, this.#agreed.inverse(event.ops));
      this.#agreed.apply(event.ops, event.seq);
    } catch {
      // The servers applied it, so this copy is not theirs.
      applied = false;
    }
    this.#arriveAt(event, applied && this.#agreed.hash() === event.hash);
  }

  onLocalChange(edit: LocalEdit): void {
    this.#overlay.add(edit);
    if (this.#isOver(edit)) this.#overlay.delete(edit);
    this.#rebased = undefined;
  }

  rebased(): { readonly shown: Copy<State, Op>; readonly pending: readonly PendingPart<Op>[] } {
    if (this.#rebased) return this.#rebased;
    const shown = this.#overlay.size === 0 ? this.#agreed : this.#agreed.fork();
    const pending = [...this.#overlay].map((edit) => {
      const ops = edit.opsOn(this.#board) as readonly Op[];
      const seq = edit.seqs.get(this.#board);
      const mayBeIn = seq === undefined && this.#unsure.has(edit);
      if (this.seq < 0 || (mayBeIn && !this.#model.idempotent)) {
        return { edit, ops, conflict: undefined };
      }
      try {
        const conflict = shown.check(ops);
        if (conflict) return { edit, ops, conflict };
        if (!mayBeIn) edit.inverses.set(this.#board, shown.inverse(ops));
        shown.apply(ops, seq ?? -edit.id);
        return { edit, ops, conflict: undefined };
      } catch (error) {
        // The server will say what is wrong with it. Until then it must not take the view down.
        return { edit, ops, conflict: { reason: "malformed", message: String(error), hit: [] } };
      }
    });
    this.#rebased = { shown, pending };
    return this.#rebased;
  }

  #arriveAt({ seq, hash }: { seq: number; hash: string }, agrees: boolean): void {
    this.seq = Math.max(this.seq, seq);
    this.expected = agrees ? undefined : hash;
    if (!agrees) this.mismatches++;
    this.#rebased = undefined;
    // A board's edits land in the order in which they were made.
    for (const edit of this.#overlay) {
      if (!this.#isOver(edit)) break;
      this.#overlay.delete(edit);
    }
  }

  /** An answer may come before its event. The edit stays until then, or the user would lose it. */
  #isOver(edit: LocalEdit): boolean {
    const seq = edit.seqs.get(this.#board);
    return seq === undefined ? !edit.isPending() : seq <= this.seq;
  }

  #confirmedAt(seq: number): LocalEdit | undefined {
    const [oldest] = this.#overlay;
    return oldest?.seqs.get(this.#board) === seq ? oldest : undefined;
  }
}
