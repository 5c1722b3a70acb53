import type { Applied, BoardStatus, Edit, Outcome, Part } from "./api.ts";
import type { Credentials } from "./credentials.ts";
import { DeniedEdits, isDenial, type Lack } from "./denied-edits.ts";
import { CLOSED, type Fleet } from "./fleet.ts";
import { Keeper } from "./keeper.ts";
import { LocalEdit, withVersions } from "./local-edit.ts";
import { clientId } from "./names.ts";
import { Patience } from "./patience.ts";
import { Pipeline } from "./pipeline.ts";
import { excludeOtherMakers, excludeStrangers } from "./premises.ts";
import type { EraMark, Seen } from "./seen.ts";
import { Signal } from "./signal.ts";
import {
  MAX_EARLIER_NAMES,
  type Name,
  type Store,
  type StoredEdit,
  UNKNOWN_CLUSTER,
  withEarlier,
} from "./store.ts";
import { type Names, submit } from "./submission.ts";
import { isMisdirected, misdirected, orphaned, oversized, unguarded } from "./unsendable.ts";
import { Versions } from "./versions.ts";

const MAX_UNANSWERED = 10_000;
const FIRST_ERA = "0";

export interface OutboxOwner {
  /** May add the conflicting objects to a rejection. */
  explain(outcome: Outcome): Outcome;
  /** Called when an edit is added, and when one of its `seq`s becomes known. */
  onChange(edit: LocalEdit): void;
  onOutcome(edit: LocalEdit, outcome: Outcome): void;
  /** The status of the board's live copy, if it is open. */
  statusOf(board: string): BoardStatus | undefined;
  /** Resolves once the board's copy can show its confirmed edits. Is undefined if it can now. */
  caughtUp(board: string): Promise<void> | undefined;
  /** Resolves once the watch has brought that `seq`. Is undefined if the board is not open. */
  agreedAt(board: string, seq: number): Promise<unknown> | undefined;
  /** Whether the state that the board shows is a guess, and not through this edit alone. */
  showsGuessBesides(board: string, edit: LocalEdit): boolean;
  /** Ties the indexes of a new edit to what its user sees. */
  anchor(edit: LocalEdit): void;
  /** Replaces an undo's guesses with the right operations, or gives its rejection. */
  correct(undo: LocalEdit): Promise<Outcome | undefined>;
  /** Resolves once the edits that other clients have left for these boards have their outcomes. */
  olderEdits(boards: readonly string[]): Promise<unknown> | undefined;
  /** The edits of another outbox that go before all of this one's on the board. */
  predecessorsOn(board: string): readonly Edit[];
}

/** How a new edit relates to earlier ones. */
export interface Relations {
  /** The edit is sent only if this one is applied. */
  readonly undone?: LocalEdit;
  /** See `Client.editLatest`. */
  readonly key?: string;
}

/**
 * Assigns IDs to one user's edits, stores them, and sends those that share a board in order.
 *
 * Each board has a `Pipeline`. A multi-board edit is sent only when every earlier edit on any of its
 * boards has an outcome, and later ones wait for its own.
 */
export class Outbox implements Names {
  readonly subject: string;
  readonly unanswered: Signal<readonly Edit[]>;
  readonly marks: Seen;
  readonly patience: Patience;

  readonly #fleet: Fleet;
  readonly #keeper: Keeper;
  readonly #credentials: Credentials;
  readonly #random: string;
  readonly #owner: OutboxOwner;
  readonly #open = new Map<number, LocalEdit>();
  readonly #pipelines = new Map<string, Pipeline>();
  readonly #latest = new Map<string, LocalEdit>();
  /** The edits that this client may yet resend, by name. */
  readonly #named = new Map<string, LocalEdit>();
  /**
   * For each board, this client's own names that the store may still hold, in the order of `n`. The
   * next client would resend those, so they are not settled even if their outcomes are known here.
   */
  readonly #unsettled = new Map<string, Map<string, number>>();
  readonly #versions = new Versions();
  /** The eras that boards have named in answers to edits. Only a loss or a restore makes one. */
  readonly #toldEras = new Map<string, string>();
  readonly #denied = new DeniedEdits();
  /** How many of the open edits are replaced. */
  #replaced = 0;
  /** Resolves once those have left the store, from which they would be sent after newer edits. */
  #replacedAreGone: Promise<unknown> = Promise.resolve();
  /** See `StoredEdit.clock`. */
  readonly #restoredClock: Record<string, number> = {};
  #lastId = 0;
  #lastRestoredId = 0;
  #lastN = 0;

  constructor(
    fleet: Fleet,
    store: Store,
    credentials: Credentials,
    marks: Seen,
    owner: OutboxOwner,
  ) {
    this.subject = credentials.subject;
    this.#credentials = credentials;
    this.#random = fleet.environment.uniqueId();
    this.#fleet = fleet;
    this.marks = marks;
    this.patience = new Patience(fleet);
    this.#keeper = new Keeper(fleet, store, {
      onStored: () => this.unanswered.invalidate(),
      // The write may be waiting for a client that took the edit, and has gone since.
      onFailure: () => void owner.olderEdits([]),
    });
    this.#owner = owner;
    store.onNamedElsewhere?.((id, name) => this.#onNamedElsewhere(id, name));
    this.unanswered = new Signal(fleet.environment, () => [...this.#open.values()]);
  }

  /** The id for new edits and for presence. It changes if the user is renamed. */
  get client(): string {
    return clientId(this.#random, this.#credentials.name());
  }

  restore(stored: readonly StoredEdit[]): LocalEdit[] {
    const records = stored.toSorted((a, b) => a.id - b.id);
    const lastOfSeries = new Map(records.map((it) => [it.series, it]));
    for (const record of records) {
      const edit = new LocalEdit(record);
      this.#lastId = edit.id;
      this.#lastRestoredId = edit.id;
      this.#restoredClock[edit.maker] = edit.clock[edit.maker] ?? 0;
      edit.isKept = true;
      edit.isStored = true;
      if (record.series !== undefined && lastOfSeries.get(record.series) !== record) {
        // The store had failed to remove it when it was replaced.
        this.#replacedAreGone = Promise.all([this.#replacedAreGone, this.#keeper.remove(edit, [])]);
        continue;
      }
      for (const name of withEarlier(edit.name)) this.#named.set(keyOf(name), edit);
      this.#enqueue(edit);
    }
    excludeOtherMakers([...this.#open.values()]);
    return records.flatMap(({ id }) => this.#open.get(id) ?? []);
  }

  /** Another outbox sends these edits before those that wait here. */
  onAdopted(strangers: readonly LocalEdit[]): void {
    for (const edit of this.#open.values()) excludeStrangers(edit, strangers);
  }

  /** Without its cluster, the next client could not resend an edit that has a name. */
  onClusterKnown(): void {
    for (const edit of this.#open.values()) {
      if (edit.cluster !== undefined) continue;
      edit.cluster = this.#fleet.cluster;
      void this.#keeper.save(edit);
    }
  }

  nextId(): number {
    return ++this.#lastId;
  }

  /**
   * Queues an edit, in place of a withdrawn one with its key. If `outcome` is given, the edit ends
   * with it and is never sent.
   */
  add(parts: readonly Part[], outcome?: Outcome, { undone, key }: Relations = {}): Edit {
    // Copy through JSON: that is what the server will see, and the caller may change its objects.
    const copied = JSON.parse(JSON.stringify(parts));
    const [id, maker] = [this.nextId(), this.#random];
    const clock = { ...this.#restoredClock, [maker]: id };
    const edit = new LocalEdit({ id, parts: copied, cluster: this.#fleet.cluster, maker, clock });
    for (const part of parts) {
      const era = undone?.eras[part.board] ?? this.marks.eraOfPart(part);
      if (era) edit.eras[part.board] = era;
    }
    if (undone) edit.undo(undone, (board) => this.#owner.showsGuessBesides(board, undone));
    edit.isKept = edit.boards.some((board) => this.#owner.statusOf(board) !== undefined);
    const early = outcome ?? this.#objection() ?? unguarded(parts);
    if (early !== undefined) {
      edit.end(early);
      void edit.outcome.then(() => this.#owner.onOutcome(edit, early));
      return edit;
    }
    edit.parts = edit.parts.map((part) => ({
      ...part,
      ops: this.withVersions(part.board, part.ops),
    }));
    this.#owner.anchor(edit);
    if (key !== undefined) {
      const former = this.#latest.get(key);
      edit.series = former?.stage === "withdrawn" ? former.series : `${this.#random} ${edit.id}`;
      if (former?.stage === "withdrawn") this.#replace(former, edit);
      edit.key = key;
      this.#latest.set(key, edit);
    }
    this.#enqueue(edit);
    // Its outcome can be ignored here, because the edit is written again before it is sent.
    if (!edit.name) void this.#keeper.save(edit);
    return edit;
  }

  /**
   * Hides the last edit with this key while `makeNext` runs, if no server has seen it and no later
   * edit needs it. It comes back unless a new edit with that key has been queued.
   *
   * @param isNeeded is asked for each board, when that no longer shows the edit
   */
  without(
    key: string,
    isNeeded: (edit: LocalEdit, board: string, later: readonly LocalEdit[]) => boolean,
    makeNext: () => Edit,
  ): Edit {
    const edit = this.#latest.get(key);
    const isFree = edit?.stage === "queued" && edit.dependents.size === 0;
    if (!isFree || this.#pipelinesLedBy(edit).length > 0) return makeNext();
    const putBack = () => {
      if (edit.stage !== "withdrawn") return;
      edit.advance("queued");
      this.#owner.onChange(edit);
    };
    const behind = (board: string) => this.#pipelines.get(board)?.behind(edit) ?? [];
    edit.advance("withdrawn");
    this.#owner.onChange(edit);
    try {
      if (edit.boards.some((board) => isNeeded(edit, board, behind(board)))) putBack();
      return makeNext();
    } finally {
      putBack();
    }
  }

  /** Resolves provisional versions in operations that were built from a slightly stale view. */
  withVersions<Op>(board: string, ops: readonly Op[]): Op[] {
    return withVersions(ops, (id) => {
      const fate = this.#open.get(id)?.seqs.get(board) ?? this.#versions.fateOf(board, id);
      return typeof fate === "number" ? fate : undefined;
    });
  }

  openOn(board: string): LocalEdit[] {
    return [...this.#open.values()].filter((edit) => edit.boards.includes(board));
  }

  restoredOn(board: string): LocalEdit[] {
    return this.openOn(board).filter((edit) => edit.id <= this.#lastRestoredId);
  }

  olderThan(edit: LocalEdit): Promise<unknown> | undefined {
    return edit.id > this.#lastRestoredId ? this.#owner.olderEdits(edit.boards) : undefined;
  }

  /** The highest `seq` of the board that this client has confirmed or shown. */
  seen(board: string): number {
    return this.marks.seqOf(board);
  }

  /** The era of `seen`, if that is known. */
  eraOf(board: string): string | undefined {
    const era = this.marks.eraOf(board);
    return era?.seq === this.seen(board) ? era.id : undefined;
  }

  see(board: string, seq: number, era?: string): void {
    this.marks.see(board, seq, era);
  }

  /** A confirmation names no era, so after a jump a board without a live copy is asked for it. */
  async #learnEra(board: string): Promise<void> {
    const [seq, former] = [this.seen(board), this.marks.eraOf(board)];
    const request = { type: "retention", board } as const;
    const answer = await this.#fleet.askWithRetries<{ era?: string }>(board, request);
    if (answer.status === "ok" && this.marks.eraOf(board) === former)
      this.see(board, seq, answer.era);
  }

  latestEraOf(board: string): string {
    return this.#toldEras.get(board) ?? this.marks.eraOf(board)?.id ?? FIRST_ERA;
  }

  onEraTold(board: string, era: string): void {
    this.marks.onEraTold(board, this.latestEraOf(board), era);
    this.#toldEras.set(board, era);
  }

  erasOf(edit: LocalEdit): Record<string, EraMark> {
    const present = this.marks;
    return Object.fromEntries(
      edit.parts.flatMap((part) => {
        const made = edit.eras[part.board];
        const own = edit.ownVersionsIn(present.eraOf(part.board)?.id);
        return made ? [[part.board, present.eraToSend(made, part, own)]] : [];
      }),
    );
  }

  hasStore(): boolean {
    return this.#keeper.hasStore();
  }

  /** An edit that no later client can resume is not worth a read of its whole board. */
  unseenBoardsOf(edit: LocalEdit): string[] {
    const isUnseen = (board: string) => !this.marks.has(board) && !this.#owner.statusOf(board);
    return edit.isKept || this.#keeper.hasStore() ? edit.boards.filter(isUnseen) : [];
  }

  /** Returns this client's unanswered edit that the event reports, if there is one. */
  find(event: Applied<unknown>): LocalEdit | undefined {
    const mayBeOurs = this.#named.size > 0 && event.subject === this.subject;
    return mayBeOurs ? this.#named.get(keyOf(event)) : undefined;
  }

  /** A watch reports only durable edits, so an event counts as a confirmation. */
  onApplied(edit: LocalEdit, board: string, seq: number): void {
    edit.onApplied(board, seq, this.marks.eraOf(board)?.id);
    const outcome = edit.stage === "leading" ? seenApplied(edit) : undefined;
    if (outcome) void this.#finish(edit, outcome);
    else this.#owner.onChange(edit);
  }

  rename(edit: LocalEdit, at: number): Name {
    const maySurvive = edit.doubts.size > 0 && edit.parts.length === 1;
    const former = withEarlier(this.#unname(edit));
    const kept = (maySurvive ? former : former.slice(0, -1)).slice(-MAX_EARLIER_NAMES);
    const earlier = kept.map(({ earlier: _, ...name }) => name);
    const after = edit.boards.map((board) => this.seen(board));
    for (const part of edit.parts) {
      const era = edit.eras[part.board] ?? this.marks.eraOfPart(part);
      if (era) edit.eras[part.board] = era;
    }
    const name = {
      client: this.client,
      n: ++this.#lastN,
      at,
      after,
      eras: edit.boards.map((board) => this.marks.eraOf(board)?.id),
      ...(earlier.length > 0 && { earlier }),
    };
    edit.name = name;
    for (const each of withEarlier(name)) this.#named.set(keyOf(each), edit);
    for (const board of edit.boards)
      this.#unsettled.set(
        board,
        (this.#unsettled.get(board) ?? new Map()).set(keyOf(name), name.n),
      );
    edit.cluster ??= this.#fleet.cluster;
    // Store the name before sending. Otherwise a reload could resend the edit under another name.
    edit.naming = Promise.all([this.#keeper.save(edit), this.#replacedAreGone]).then(
      ([failure]) => {
        this.#settle(
          edit,
          former.filter((it) => !kept.includes(it)),
        );
        return failure;
      },
    );
    return name;
  }

  earlyPartsOf(edit: LocalEdit): readonly Part[] | undefined {
    const nOf = (id: number) => {
      const awaited = this.#open.get(id);
      const name = awaited?.isDecided() ? undefined : awaited?.name;
      return name?.client === (edit.name?.client ?? this.client) ? name.n : 0;
    };
    const isPlain = edit.parts.length === 1 && edit.undoes === undefined && edit.guesses.size === 0;
    if (
      !isPlain ||
      edit.isRevert() ||
      (edit.hasIfSeq() && !this.#fleet.features.includes("ifSeq")) ||
      edit.needs.size + edit.unseen.size > 0 ||
      isMisdirected(this.#fleet, edit) ||
      !edit.awaited().every(nOf)
    )
      return undefined;
    return edit.parts.map((part) => ({
      ...part,
      ops: withVersions(part.ops, (id) => -nOf(id)),
    }));
  }

  /** Only the edit's own boards get the mark, so an edit that waits for another holds back none. */
  settledFor(edit: LocalEdit, name: Name): number | undefined {
    if (name.client !== this.client) return undefined;
    const lowestOn = (board: string) => this.#unsettled.get(board)?.values().next().value ?? name.n;
    return Math.min(name.n, ...edit.boards.map(lowestOn)) - 1;
  }

  isStalled(edit: LocalEdit): boolean {
    return edit.boards.some((board) => this.#owner.statusOf(board)?.kind === "stalled");
  }

  close(): void {
    const { reason, message } = CLOSED;
    this.#pipelines.clear();
    for (const edit of [...this.#open.values()]) {
      this.#end(edit, seenApplied(edit) ?? { status: "unknown", reason, message });
    }
  }

  /** The watch reports an edit that was taken over under its taker's name for it. */
  #onNamedElsewhere(id: number, name: Name): void {
    const edit = this.#open.get(id);
    if (!edit) return;
    this.#named.set(keyOf(name), edit);
    void edit.outcome.then(() => this.#named.delete(keyOf(name)));
  }

  #objection(): Outcome | undefined {
    if (this.#fleet.closed) {
      return { status: "failed", reason: CLOSED.reason, message: CLOSED.message };
    }
    const message = `${MAX_UNANSWERED} edits are waiting; await some outcomes first`;
    const isFull = this.#open.size - this.#replaced >= MAX_UNANSWERED;
    return isFull ? { status: "failed", reason: "backlog", message } : undefined;
  }

  /** One write exchanges the two, so that a reload finds one of them. */
  #replace(former: LocalEdit, edit: LocalEdit): void {
    former.advance("replaced");
    this.#replaced++;
    for (const id of [...former.awaited(), ...former.unseen])
      this.#open.get(id)?.dependents.delete(former);
    for (const board of former.boards) this.#pipelines.get(board)?.drop(former);
    this.#owner.onChange(former);
    const message = "a newer edit with the same key took its place";
    const gone = this.#keeper.remove(former, [edit]).then((failure) => {
      this.#end(former, failure ?? { status: "failed", reason: "replaced", message });
    });
    this.#replacedAreGone = this.#replacedAreGone.then(() => gone);
  }

  #enqueue(edit: LocalEdit): void {
    for (const id of [...edit.awaited(), ...edit.unseen]) this.#open.get(id)?.dependents.add(edit);
    this.#open.set(edit.id, edit);
    this.patience.onQueued(edit);
    for (const board of edit.boards) {
      const pipeline = this.#pipelines.get(board);
      if (pipeline) pipeline.add(edit);
      else this.#pipelines.set(board, new Pipeline(this.#fleet, this, board, edit));
    }
    this.unanswered.invalidate();
    this.#owner.onChange(edit);
    this.#beginIfFirst(edit);
  }

  #pipelinesLedBy(edit: LocalEdit): Pipeline[] {
    const own = edit.boards.flatMap((board) => this.#pipelines.get(board) ?? []);
    return own.filter((pipeline) => pipeline.first === edit);
  }

  #beginIfFirst(edit: LocalEdit): void {
    if (this.#pipelinesLedBy(edit).length < edit.parts.length) return;
    const { stage } = edit;
    if (stage !== "queued" && stage !== "following") return;
    edit.advance("leading");
    // Older edits are adopted now, before a third tab takes and sends them beside this edit.
    if (stage === "queued") void this.olderThan(edit);
    const predecessors = edit.boards.flatMap((board) => this.#owner.predecessorsOn(board));
    void Promise.all(predecessors.map((it) => it.outcome)).then(() => this.#lead(edit));
  }

  async #lead(edit: LocalEdit): Promise<void> {
    const fleet = this.#fleet;
    const elsewhere = edit.cluster !== fleet.cluster && (await misdirected(fleet, edit));
    if (elsewhere && edit.cluster === UNKNOWN_CLUSTER) return this.#finish(edit, elsewhere);
    if (elsewhere) {
      await this.#keeper.save(edit);
      return this.#end(edit, elsewhere);
    }
    const isTaken = edit.id <= this.#lastRestoredId;
    const denial = isTaken ? this.#denied.before(edit) : undefined;
    if (denial) return this.#giveBack(edit, denial);
    let outcome = seenApplied(edit) ?? orphaned(edit, this.#versions);
    if (edit.guesses.size > 0) outcome ??= await this.#owner.correct(edit);
    const successors = () =>
      edit.parts.length === 1 && !edit.isRevert() ? this.#pipelinesLedBy(edit)[0] : undefined;
    outcome ??= oversized(edit) ?? (await submit(fleet, this, edit, successors));
    if (outcome === undefined) return;
    await (isTaken && isDenial(outcome)
      ? this.#giveBack(edit, outcome)
      : this.#finish(edit, outcome));
  }

  /** The edit stays in the store, for a client whose token allows it. */
  async #giveBack(edit: LocalEdit, denial: Lack): Promise<void> {
    if (edit.stage !== "leading") return;
    edit.advance("decided");
    const outcome = this.#denied.add(edit, denial);
    this.#remember(edit, outcome);
    await this.#keeper.giveBack(edit);
    this.#end(edit, outcome);
  }

  /** Takes back a name under which the edit can never be applied, and returns it. */
  #unname(edit: LocalEdit): Name | undefined {
    const { name } = edit;
    for (const each of withEarlier(name)) this.#named.delete(keyOf(each));
    edit.name = undefined;
    edit.doubts.clear();
    edit.restampedAt = 0;
    return name;
  }

  /** Call this once the store has dropped the names. */
  #settle(edit: LocalEdit, dropped: readonly Name[]): void {
    for (const board of edit.boards) {
      const names = this.#unsettled.get(board);
      for (const name of dropped) names?.delete(keyOf(name));
      if (names?.size === 0) this.#unsettled.delete(board);
    }
  }

  async #finish(edit: LocalEdit, outcome: Outcome): Promise<void> {
    // The watch and the answer both tell of a confirmation.
    if (edit.stage !== "leading") return;
    edit.advance("decided");
    this.#remember(edit, outcome);
    if (outcome.status === "confirmed" || outcome.status === "rejected")
      this.patience.onJudged(edit);
    const dependents = [...edit.dependents];
    // Those that were sent early name a version which will never exist.
    const isVoid = outcome.status === "rejected" || outcome.status === "failed";
    if (isVoid) edit.onVoid();
    const dropped = new Map([[edit, edit.name]]);
    if (isVoid) for (const each of dependents) dropped.set(each, this.#unname(each));
    const explained = this.#owner.explain(outcome);
    const forgotten = this.#keeper.remove(edit, dependents).then((failure) => {
      for (const [each, name] of dropped) this.#settle(each, withEarlier(name));
      if (failure) this.#remember(edit, failure);
      return failure;
    });
    // An edit that remains in the store might still be applied, even if it was rejected: once the
    // board has forgotten that, the next client sends it under a new name.
    if (outcome.status !== "confirmed") return this.#end(edit, (await forgotten) ?? explained);
    // Whoever is told of the confirmation must find the edit in the state. It may not fit there
    // until the watch has brought the edits that made room for it.
    this.#owner.onChange(edit);
    for (const board of edit.boards) {
      // Only the watch tells what a revert has done.
      const caughtUp = edit.isRevert()
        ? this.#owner.agreedAt(board, edit.seqs.get(board) ?? 0)
        : this.#owner.caughtUp(board);
      if (caughtUp) await caughtUp;
    }
    this.#end(edit, explained);
  }

  #remember(edit: LocalEdit, outcome: Outcome): void {
    for (const [board, seq] of Object.entries(outcome.status === "confirmed" ? outcome.seqs : {})) {
      // A board applies an attempt only in the era that it names.
      const showsEra = board === edit.decider && edit.doubts.size === 1 && !edit.name?.earlier;
      this.see(board, seq, showsEra && !this.marks.eraOf(board) ? edit.sentIn : undefined);
      this.marks.renew(board, [seq]);
      edit.onApplied(board, seq, this.marks.eraOf(board)?.id);
      if (!this.#owner.statusOf(board) && this.marks.claimQuestion(board))
        void this.#learnEra(board);
    }
    if (outcome.status === "rejected" && outcome.reason === "changed")
      for (const part of edit.parts) if (part.board === outcome.board) this.marks.onChanged(part);
    const otherwise = outcome.status === "unknown" ? "unknown" : "not applied";
    for (const board of edit.boards)
      this.#versions.remember(board, edit.id, edit.seqs.get(board) ?? otherwise);
  }

  #end(edit: LocalEdit, outcome: Outcome): void {
    if (!this.#open.delete(edit.id)) return;
    for (const name of withEarlier(edit.name)) this.#named.delete(keyOf(name));
    if (edit.key !== undefined && this.#latest.get(edit.key) === edit)
      this.#latest.delete(edit.key);
    if (edit.stage === "replaced") this.#replaced--;
    edit.end(outcome);
    for (const board of edit.boards) {
      const pipeline = this.#pipelines.get(board);
      if (pipeline?.first !== edit) continue;
      if (pipeline.advance()) this.#beginIfFirst(pipeline.first);
      else this.#pipelines.delete(board);
    }
    this.unanswered.invalidate();
    this.#owner.onChange(edit);
    this.#owner.onOutcome(edit, outcome);
  }
}

function seenApplied(edit: LocalEdit): Outcome | undefined {
  const isWhole = edit.seqs.size > 0 && edit.seqs.size >= edit.parts.length;
  return isWhole ? { status: "confirmed", seqs: Object.fromEntries(edit.seqs) } : undefined;
}

function keyOf(name: { client: string; n: number }): string {
  return `${name.n} ${name.client}`;
}
