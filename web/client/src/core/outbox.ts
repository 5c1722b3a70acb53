import type { Applied, BoardStatus, Edit, Outcome, Part } from "./api.ts";
import type { Credentials } from "./credentials.ts";
import { CLOSED, type Fleet } from "./fleet.ts";
import { LocalEdit, withVersions } from "./local-edit.ts";
import { clientId } from "./names.ts";
import { Pipeline } from "./pipeline.ts";
import { Signal } from "./signal.ts";
import type { Name, Store, StoredEdit } from "./store.ts";
import { type Names, submit } from "./submission.ts";

const MAX_UNANSWERED = 10_000;
/** An edit's provisional version can still be resolved for this many later edits. */
const MAX_REMEMBERED = 1_000;
/** The API's limit. A far larger edit gets no answer at all, since its connection is closed. */
const MAX_EDIT_BYTES = 256 * 1_024;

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
  /** Whether the state that the board shows is a guess, and not through this edit alone. */
  showsGuessBesides(board: string, edit: LocalEdit): boolean;
  /** Replaces an undo's guesses with the right operations, or gives its rejection. */
  correct(undo: LocalEdit): Promise<Outcome | undefined>;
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

  readonly #fleet: Fleet;
  readonly #store: Store;
  readonly #credentials: Credentials;
  readonly #random: string;
  readonly #owner: OutboxOwner;
  readonly #open = new Map<number, LocalEdit>();
  readonly #pipelines = new Map<string, Pipeline>();
  readonly #latest = new Map<string, LocalEdit>();
  /** The edits that this client may yet resend, by name. */
  readonly #named = new Map<string, LocalEdit>();
  /**
   * This client's own names that the store may still hold, in the order of `n`. The next client would
   * resend those, so they are not settled even if their outcomes are known here.
   */
  readonly #unsettled = new Set<Name>();
  readonly #seqsById = new Map<number, ReadonlyMap<string, number>>();
  readonly #seen = new Map<string, number>();
  /** How many of the open edits are replaced. */
  #replaced = 0;
  #lastId = 0;
  #lastN = 0;

  constructor(fleet: Fleet, store: Store, credentials: Credentials, owner: OutboxOwner) {
    this.subject = credentials.subject;
    this.#credentials = credentials;
    this.#random = fleet.environment.uniqueId();
    this.#fleet = fleet;
    this.#store = store;
    this.#owner = owner;
    this.unanswered = new Signal(fleet.environment, () => [...this.#open.values()]);
  }

  /** The id for new edits and for presence. It changes if the user is renamed. */
  get client(): string {
    return clientId(this.#random, this.#credentials.name());
  }

  restore(stored: readonly StoredEdit[]): void {
    for (const record of stored.toSorted((a, b) => a.id - b.id)) {
      const edit = new LocalEdit(record);
      this.#lastId = edit.id;
      edit.isKept = true;
      if (edit.name) this.#named.set(keyOf(edit.name), edit);
      this.#enqueue(edit);
    }
  }

  /**
   * Queues an edit. If `outcome` is given, the edit ends with it and is never sent. If `undone` is
   * given, the edit is sent only if that one is applied.
   */
  add(parts: readonly Part[], outcome?: Outcome, undone?: LocalEdit, key?: string): Edit {
    // Copy through JSON: that is what the server will see, and the caller may change its objects.
    const edit = new LocalEdit({ id: ++this.#lastId, parts: JSON.parse(JSON.stringify(parts)) });
    if (undone) edit.undo(undone, (board) => this.#owner.showsGuessBesides(board, undone));
    edit.isKept = edit.boards.some((board) => this.#owner.statusOf(board) !== undefined);
    const early = outcome ?? this.#objection();
    if (early === undefined) {
      edit.key = key;
      if (key !== undefined) this.#latest.set(key, edit);
      this.#enqueue(edit);
      // Errors can be ignored here, because the edit is written again before it is sent.
      if (!edit.name) this.#store.write([edit.toStored()], []).catch(() => {});
    } else {
      edit.end(early);
      void edit.outcome.then(() => this.#owner.onOutcome(edit, early));
    }
    return edit;
  }

  /** Ends the last edit with this key, if it is unsent, unneeded, and a newer one can be made. */
  replace(key: string): void {
    const edit = this.#latest.get(key);
    if (!edit || edit.name || edit.isDecided || edit.dependents.size > 0) return;
    const isShut = (board: string) => isReadOnly(this.#owner.statusOf(board));
    if (this.#pipelinesLedBy(edit).length > 0 || edit.boards.some(isShut)) return;
    edit.isReplaced = true;
    this.#replaced++;
    for (const id of edit.awaited()) this.#open.get(id)?.dependents.delete(edit);
    this.#leavePipelines(edit);
    this.#owner.onChange(edit);
    const message = "a newer edit with the same key took its place";
    void this.#finish(edit, { status: "failed", reason: "replaced", message });
  }

  /** Resolves provisional versions in operations that were built from a slightly stale view. */
  withVersions<Op>(board: string, ops: readonly Op[]): Op[] {
    return withVersions(ops, (id) =>
      (this.#open.get(id)?.seqs ?? this.#seqsById.get(id))?.get(board),
    );
  }

  openOn(board: string): LocalEdit[] {
    return [...this.#open.values()].filter((edit) => edit.boards.includes(board));
  }

  /** The highest `seq` of the board that this client has confirmed or shown. */
  seen(board: string): number {
    return this.#seen.get(board) ?? 0;
  }

  see(board: string, seq: number): void {
    if (seq > this.seen(board)) this.#seen.set(board, seq);
  }

  /** Forgets a deleted board, since a new board with its name would start from `seq` 0. */
  forget(board: string): void {
    this.#seen.delete(board);
  }

  /** Returns this client's unanswered edit that the event reports, if there is one. */
  find(event: Applied<unknown>): LocalEdit | undefined {
    const mayBeOurs = this.#named.size > 0 && event.subject === this.subject;
    return mayBeOurs ? this.#named.get(keyOf(event)) : undefined;
  }

  /** A watch reports only durable edits, so an event counts as a confirmation. */
  onApplied(edit: LocalEdit, board: string, seq: number): void {
    edit.onApplied(board, seq);
    const outcome = edit.hasTurn ? seenApplied(edit) : undefined;
    if (outcome) void this.#finish(edit, outcome);
    else this.#owner.onChange(edit);
  }

  rename(edit: LocalEdit, at: number): Name {
    const former = this.#unname(edit);
    const after = edit.boards.map((board) => this.seen(board));
    const name = { client: this.client, n: ++this.#lastN, at, after };
    edit.name = name;
    this.#named.set(keyOf(name), edit);
    this.#unsettled.add(name);
    // Store the name before sending. Otherwise a reload could resend the edit under another name.
    edit.naming = this.#write([edit], [], [former]);
    return name;
  }

  earlyPartsOf(edit: LocalEdit): readonly Part[] | undefined {
    const nOf = (id: number) => {
      const { name, isDecided } = this.#open.get(id) ?? {};
      return name?.client === (edit.name?.client ?? this.client) && !isDecided ? name.n : 0;
    };
    const isPlain = edit.parts.length === 1 && edit.undoes === undefined && edit.guesses.size === 0;
    if (!isPlain || !edit.awaited().every(nOf)) return undefined;
    return edit.parts.map(({ board, ops }) => ({
      board,
      ops: withVersions(ops, (id) => -nOf(id)),
    }));
  }

  settledFor(name: Name): number | undefined {
    if (name.client !== this.client) return undefined;
    const [lowest = name] = this.#unsettled;
    return Math.min(lowest.n, name.n) - 1;
  }

  isStalled(edit: LocalEdit): boolean {
    return edit.boards.some((board) => this.#owner.statusOf(board)?.kind === "stalled");
  }

  close(): void {
    const { reason, message } = CLOSED;
    for (const edit of [...this.#open.values()]) {
      this.#end(edit, seenApplied(edit) ?? { status: "unknown", reason, message });
    }
  }

  #objection(): Outcome | undefined {
    if (this.#fleet.closed) {
      return { status: "failed", reason: CLOSED.reason, message: CLOSED.message };
    }
    const message = `${MAX_UNANSWERED} edits are waiting; await some outcomes first`;
    const isFull = this.#open.size - this.#replaced >= MAX_UNANSWERED;
    return isFull ? { status: "failed", reason: "backlog", message } : undefined;
  }

  #enqueue(edit: LocalEdit): void {
    edit.parts = edit.parts.map(({ board, ops }) => ({
      board,
      ops: this.withVersions(board, ops),
    }));
    for (const id of edit.awaited()) this.#open.get(id)?.dependents.add(edit);
    this.#open.set(edit.id, edit);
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
    if (edit.hasTurn || this.#pipelinesLedBy(edit).length < edit.parts.length) return;
    edit.hasTurn = true;
    void Promise.resolve().then(async () => {
      let outcome = seenApplied(edit) ?? orphaned(edit);
      if (edit.guesses.size > 0) outcome ??= await this.#owner.correct(edit);
      const successors = () =>
        edit.parts.length === 1 ? this.#pipelinesLedBy(edit)[0] : undefined;
      outcome ??= oversized(edit) ?? (await submit(this.#fleet, this, edit, successors));
      if (outcome !== undefined) await this.#finish(edit, outcome);
    });
  }

  #leavePipelines(edit: LocalEdit): void {
    for (const board of edit.boards) {
      const pipeline = this.#pipelines.get(board);
      if (pipeline?.remove(edit)) this.#beginIfFirst(pipeline.first);
      else this.#pipelines.delete(board);
    }
  }

  /** Takes back a name under which the edit can never be applied, and returns it. */
  #unname(edit: LocalEdit): Name | undefined {
    const { name } = edit;
    if (name) this.#named.delete(keyOf(name));
    edit.name = undefined;
    edit.doubts.clear();
    return name;
  }

  /** Settles the names once the store has dropped them. Gives an outcome if the store fails. */
  async #write(
    put: LocalEdit[],
    remove: number[],
    dropped: (Name | undefined)[],
  ): Promise<Outcome | undefined> {
    try {
      await this.#store.write(
        put.map((edit) => edit.toStored()),
        remove,
      );
    } catch (error) {
      return { status: "unknown", reason: "store", message: String(error) };
    }
    for (const name of dropped) if (name) this.#unsettled.delete(name);
    return undefined;
  }

  async #finish(edit: LocalEdit, outcome: Outcome): Promise<void> {
    if (!edit.isPending() || edit.isDecided) return;
    edit.isDecided = true;
    if (outcome.status === "confirmed") this.#remember(edit, outcome.seqs);
    const dependents = [...edit.dependents].filter((it) => !it.isReplaced);
    // Those that were sent early name a version which will never exist.
    const isVoid = outcome.status === "rejected" || outcome.status === "failed";
    const voided = isVoid ? dependents.map((dependent) => this.#unname(dependent)) : [];
    const explained = this.#owner.explain(outcome);
    const forgotten = this.#write(dependents, [edit.id], [edit.name, ...voided]);
    // An edit that remains in the store might still be applied, even if it was rejected: once the
    // board has forgotten that, the next client sends it under a new name.
    if (outcome.status !== "confirmed") return this.#end(edit, (await forgotten) ?? explained);
    // Whoever is told of the confirmation must find the edit in the state. It may not fit there
    // until the watch has brought the edits that made room for it.
    this.#owner.onChange(edit);
    for (const board of edit.boards) {
      const caughtUp = this.#owner.caughtUp(board);
      if (caughtUp) await caughtUp;
    }
    this.#end(edit, explained);
  }

  #remember(edit: LocalEdit, seqs: Readonly<Record<string, number>>): void {
    for (const [board, seq] of Object.entries(seqs)) {
      edit.onApplied(board, seq);
      this.see(board, seq);
    }
    this.#seqsById.set(edit.id, edit.seqs);
    const [oldest = 0] = this.#seqsById.keys();
    if (this.#seqsById.size > MAX_REMEMBERED) this.#seqsById.delete(oldest);
  }

  #end(edit: LocalEdit, outcome: Outcome): void {
    if (!this.#open.delete(edit.id)) return;
    if (edit.name) this.#named.delete(keyOf(edit.name));
    if (edit.key !== undefined && this.#latest.get(edit.key) === edit)
      this.#latest.delete(edit.key);
    edit.end(outcome);
    if (edit.isReplaced) this.#replaced--;
    else this.#leavePipelines(edit);
    this.unanswered.invalidate();
    this.#owner.onChange(edit);
    this.#owner.onOutcome(edit, outcome);
  }
}

export function isReadOnly(status: BoardStatus | undefined): boolean {
  return status?.kind === "stalled" || status?.kind === "failed";
}

function seenApplied(edit: LocalEdit): Outcome | undefined {
  const isWhole = edit.seqs.size > 0 && edit.seqs.size >= edit.parts.length;
  return isWhole ? { status: "confirmed", seqs: Object.fromEntries(edit.seqs) } : undefined;
}

/** Fails an edit that is due to be sent but still depends on an edit that was not applied. */
function orphaned(edit: LocalEdit): Outcome | undefined {
  if (edit.awaited().length === 0) return undefined;
  if (edit.name) {
    const message = "it builds on an earlier edit whose outcome is unknown";
    return { status: "unknown", reason: "changed", message };
  }
  const message = "it builds on an earlier edit that was not applied";
  return { status: "rejected", board: edit.boards[0] ?? "", reason: "changed", message, hit: [] };
}

function oversized(edit: LocalEdit): Outcome | undefined {
  if (edit.name) return undefined;
  const text = edit.parts.map((part) => JSON.stringify(part.ops)).join("");
  if (new TextEncoder().encode(text).length <= MAX_EDIT_BYTES) return undefined;
  const message = `an edit takes at most ${MAX_EDIT_BYTES} bytes`;
  return { status: "failed", reason: "too_large", message };
}

function keyOf(name: { client: string; n: number }): string {
  return `${name.n} ${name.client}`;
}
