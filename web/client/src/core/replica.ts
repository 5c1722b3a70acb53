import type { Applied, Edit, PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Conflict, Copy, IsReplaced, Model } from "./model.ts";
import type { Place } from "./positions.ts";
import { restOnPending } from "./premises.ts";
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
  /** The era of `seq`, unless the server is too old to name it. */
  era: string | undefined;
  /** The server's hash, if the copy's hash differs from it. */
  expected: string | undefined;
  mismatches = 0;
  /** Whether the copy is of an era that was set aside. It stays on show until the next snapshot. */
  isSetAside = false;
  readonly replacements = new Replacements();

  readonly #board: string;
  readonly #model: Model<State, Op>;
  #agreed: Copy<State, Op>;
  readonly #overlay = new Set<LocalEdit>();
  /** Those of the overlay that have their `seq`. */
  readonly #confirmed: LocalEdit[] = [];
  /** Edits that a snapshot may or may not contain, each with a `seq` at which it was not applied. */
  readonly #unsure = new Map<LocalEdit, number>();
  #snapshotSeq = -1;
  /**
   * While some are unsure, the agreed state from before the snapshot, and the edits that it lacks.
   * Those stay on show, or the user's next edit would be made on a state without her last ones.
   */
  #before: { seq: number; copy: Copy<State, Op>; edits: Set<LocalEdit> } | undefined;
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

  isOtherEra({ era }: Snapshot): boolean {
    return era !== undefined && this.era !== undefined && era !== this.era;
  }

  /** Throws if the state is not of this model. */
  onSnapshot(snapshot: Snapshot): void {
    if (this.isSetAside || (this.isOtherEra(snapshot) && snapshot.seq <= this.seq))
      this.#forgetEra();
    const before = { seq: this.seq, copy: this.#agreed, edits: new Set(this.#overlay) };
    this.#agreed = this.#model.load(snapshot.state);
    this.#snapshotSeq = snapshot.seq;
    const wasSound = this.seq >= 0 && this.expected === undefined;
    if (!wasSound) this.#before = undefined;
    else if (this.#unsure.size === 0) this.#before = before;
    if (snapshot.seq !== this.seq) this.replacements.onGap(snapshot.seq);
    this.era = snapshot.era;
    if (this.expected !== undefined) this.#ahead = undefined;
    for (const edit of this.#overlay) {
      const sentAfter = edit.name?.after[edit.boards.indexOf(this.#board)];
      const absentAt = Math.max(sentAfter ?? Infinity, wasSound ? this.seq : 0);
      if (absentAt < snapshot.seq && !edit.seqs.has(this.#board) && !this.#unsure.has(edit))
        this.#unsure.set(edit, absentAt);
      // An earlier copy of the board may have seen it applied behind an edit that is still pending.
      if ((edit.seqs.get(this.#board) ?? Infinity) <= snapshot.seq) this.#overlay.delete(edit);
    }
    if (this.#unsure.size === 0) this.#before = undefined;
    this.#arriveAt(snapshot, this.#agreed.hash() === snapshot.hash);
  }

  /** The edits that were confirmed in that era are not on the board, and will never be. */
  #forgetEra(): void {
    for (const edit of this.#overlay) if (edit.seqs.has(this.#board)) this.#overlay.delete(edit);
    this.#confirmed.length = 0;
    this.#unsure.clear();
    this.#ahead = undefined;
    this.seq = -1;
    this.isSetAside = false;
  }

  /** The `seq` after which the history would tell which pending edits a snapshot contained. */
  unsureAfter(): number | undefined {
    return this.#unsure.size === 0 ? undefined : Math.min(...this.#unsure.values());
  }

  /** Each of this client's edits in the history from `after` up to `seq` has been given its `seq`. */
  onSearched(after: number, seq: number): void {
    for (const [edit, absentAt] of this.#unsure) {
      if (absentAt < after) continue;
      if (seq >= this.#snapshotSeq) this.#onSure(edit);
      else this.#unsure.set(edit, Math.max(absentAt, seq));
    }
  }

  /** Whether the state that is shown has each pending edit once, unless that conflicts. */
  showsEveryEdit(): boolean {
    // A rebase finds out whether the confirmed edits fit on the earlier state.
    if (this.#before) this.rebased();
    return this.#unsure.size === 0 || this.#before !== undefined;
  }

  /** Ties the indexes of a new edit to what is shown: see premises.ts. */
  anchor(edit: LocalEdit): void {
    const chosen = this.#chosenBy(edit);
    if (chosen.length === 0) return;
    const places = restOnPending(edit, this.#board, chosen, this.rebased().pending);
    const { seq } = this.#before ?? this.#ahead ?? this;
    if (seq >= 0) edit.screens.set(this.#board, { seq, places });
  }

  #chosenBy(edit: LocalEdit): readonly Place[] {
    const shown = () => (this.seq >= 0 ? this.rebased().shown.state() : undefined);
    try {
      return this.#model.chosenByIndex?.(edit.opsOn(this.#board) as readonly Op[], shown) ?? [];
    } catch {
      return []; // The edit is malformed, which the server will say.
    }
  }

  /** Whether one of the later edits builds on this one, which is withdrawn. */
  isNeeded(edit: LocalEdit, later: readonly LocalEdit[]): boolean {
    const opsOf = (it: LocalEdit) => it.opsOn(this.#board) as readonly Op[];
    const isKnown = () => this.seq >= 0 && this.showsEveryEdit();
    const shown = () => (isKnown() ? this.rebased().shown.state() : undefined);
    const needRoom = new Set<Edit>();
    try {
      for (const each of later) {
        const reliance = this.#model.relianceOf?.(opsOf(each), opsOf(edit), shown) ?? "meaning";
        if (reliance === "meaning") return true;
        if (reliance === "room") needRoom.add(each);
      }
    } catch {
      // One of the edits is malformed, which the server will say.
      return true;
    }
    if (needRoom.size === 0) return false;
    if (!isKnown()) return true;
    return this.rebased().pending.some((it) => it.conflict && needRoom.has(it.edit));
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
    if (isNew) this.#before?.edits.add(edit);
    if (edit.seqs.has(this.#board) || !edit.isPending()) this.#onSure(edit);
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
      const base = this.#before?.copy ?? this.#ahead?.copy ?? this.#agreed;
      const edits = [...(this.#before?.edits ?? this.#overlay)];
      this.#rebased = { shown: edits.length === 0 ? this.#agreed : base.fork(), pending: [] };
      if (this.#guessed.has(base)) this.#guessed.add(this.#rebased.shown);
      this.#added = edits.filter((edit) => edit.seqs.has(this.#board) || edit.mayYetApply());
    }
    const { shown, pending } = this.#rebased;
    for (const edit of this.#added.splice(0)) {
      const isInBase = !this.#before && this.#ahead?.edits.has(edit);
      const conflict = isInBase ? undefined : this.#put(edit, shown);
      if (conflict && this.#before && edit.seqs.has(this.#board)) {
        [this.#before, this.#rebased] = [undefined, undefined];
        return this.rebased();
      }
      if (this.#overlay.has(edit))
        pending.push({ edit, ops: edit.opsOn(this.#board) as readonly Op[], conflict });
    }
    return this.#rebased;
  }

  /** Tells what has been replaced between one of this client's edits and the state that is shown. */
  replacedSince(undone: LocalEdit): IsReplaced {
    const { pending } = this.rebased();
    const edits = pending.map((part) => part.edit as LocalEdit);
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
    // The edits behind an unsure one were made on a state that had it.
    const mayBeIn = seq === undefined && this.#unsure.size > 0 && !this.#before;
    if (this.seq < 0 || (mayBeIn && !this.#model.idempotent)) return undefined;
    try {
      const conflict = copy.check(ops);
      if (conflict) return conflict;
      if (edit.guesses.size > 0 || !this.#model.isGuarded?.(ops)) this.#guessed.add(copy);
      if (!(mayBeIn && this.#unsure.has(edit)) && this.#overlay.has(edit)) {
        const [oldest] = this.#overlay;
        const isNext = edit === oldest && edit.guesses.size === 0 && !this.#before;
        const next = isNext ? this.seq + 1 : 0;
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

  #onSure(edit: LocalEdit): void {
    if (!this.#unsure.delete(edit)) return;
    this.#rebased = undefined;
    if (this.#unsure.size === 0) this.#before = undefined;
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
    return seq === undefined ? !edit.isPending() || edit.stage === "replaced" : seq <= this.seq;
  }

  #confirmedAt(seq: number): LocalEdit | undefined {
    const [oldest] = this.#overlay;
    return oldest?.seqs.get(this.#board) === seq ? oldest : undefined;
  }
}
