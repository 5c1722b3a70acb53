import type { Applied, BoardStatus, BoardView, Held } from "./api.ts";
import { Feed, type FeedOwner } from "./feed.ts";
import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Model } from "./model.ts";
import type { Outbox } from "./outbox.ts";
import { Presence } from "./presence.ts";
import { Replica } from "./replica.ts";
import { noteEra } from "./seen.ts";
import { Signal } from "./signal.ts";
import {
  type Denial,
  type Event,
  isRetryable,
  type Ok,
  type Snapshot,
  TesseraError,
} from "./wire.ts";

const MAX_RECENT = 200;
const CONNECTING: BoardStatus = { kind: "connecting" };
const LIVE: BoardStatus = { kind: "live" };

/** Combines one board's feed, replica and presence into a `BoardView`. */
export class LiveBoard<State, Op> implements FeedOwner {
  readonly model: Model<State, Op>;
  readonly replica: Replica<State, Op>;
  readonly presence: Presence;
  readonly signal: Signal<BoardView<State, Op>>;
  readonly ownEditListeners = new Set<() => void>();

  readonly #id: string;
  readonly #fleet: Fleet;
  readonly #outbox: Outbox;
  readonly #feed: Feed;
  readonly #unsubscribe: () => void;
  #isSearching = false;
  /** Whether a snapshot has arrived, with room for the edits that were confirmed meanwhile. */
  #isLoaded = false;
  /** Those who wait for the watch. Each is dropped once it returns true. */
  #behind: (() => boolean)[] = [];
  #failure: (BoardStatus & { kind: "failed" }) | undefined;
  #view = 0;
  #members: readonly string[] = [];
  #held: readonly Held<Op>[] = [];
  #recent: Applied<Op>[] = [];

  constructor(fleet: Fleet, outbox: Outbox, id: string, model: Model<State, Op>) {
    this.#id = id;
    this.#fleet = fleet;
    this.#outbox = outbox;
    this.model = model;
    this.replica = new Replica(id, model);
    this.presence = new Presence(fleet.environment, id, () => outbox.client);
    this.signal = new Signal(fleet.environment, () => this.#show());
    // The view includes its server's name, and a seed's name is learned only after connecting.
    this.#unsubscribe = fleet.connection.subscribe(() => this.signal.invalidate());
    this.#feed = new Feed(fleet, outbox.marks, id, this);
    for (const edit of outbox.openOn(id)) this.replica.onLocalChange(edit);
    void this.#feed.run();
  }

  status(): BoardStatus {
    const { seq, expected } = this.replica;
    if (this.#failure) return this.#failure;
    if (this.#feed.stalled !== undefined) return { kind: "stalled", reason: this.#feed.stalled };
    if (expected !== undefined) return { kind: "diverged", seq, expected };
    return this.#isLoaded && this.replica.showsEveryEdit() ? LIVE : CONNECTING;
  }

  hasFailed(): boolean {
    return this.#failure !== undefined;
  }

  async ready(): Promise<BoardView<State, Op>> {
    await this.#until(() => this.#isLoaded && this.status() !== CONNECTING);
    if (this.#failure) throw new TesseraError(this.#failure);
    return this.signal.current();
  }

  /** Resolves once the copy can show its confirmed edits. Is undefined if it can now. */
  caughtUp(): Promise<void> | undefined {
    if (this.#failure || this.replica.showConfirmed()) return undefined;
    return this.#until(() => this.replica.showConfirmed());
  }

  /** Gives the agreed state once it has reached `seq`, or undefined if the board has failed. */
  async agreedAt(seq: number): Promise<State | undefined> {
    await this.#until(() => this.replica.seq >= seq && this.replica.expected === undefined);
    return this.#failure ? undefined : this.replica.agreed.state();
  }

  /** Notes the era of those operations that were made from what the copy shows now. */
  noteEraOf(ops: readonly Op[]): void {
    const { era } = this.replica;
    if (era === undefined || !this.#outbox.marks.hasReused(this.#id)) return;
    // A pending edit may cover an object that the user has just seen.
    const states = [this.replica.rebased().shown.state(), this.replica.agreed.state()];
    for (const op of ops)
      if (states.some((state) => this.model.isMadeFrom?.(op, state))) noteEra(op, era);
  }

  onLocalChange(edit: LocalEdit): void {
    this.replica.onLocalChange(edit);
    this.#wake();
    this.signal.invalidate();
  }

  position(): ReturnType<FeedOwner["position"]> {
    const { seq, era, expected, isSetAside } = this.replica;
    const isSound = seq >= 0 && expected === undefined && !isSetAside;
    return isSound
      ? { after: seq, era }
      : { atLeast: this.#outbox.seen(this.#id), era: this.#outbox.eraOf(this.#id) };
  }

  onEvent(event: Event): void {
    if (event.type === "presence") {
      this.presence.onEvent(event);
      return;
    }
    if (event.type === "ended" && event.reason === "ahead") {
      this.#outbox.marks.forget(this.#id);
      this.replica.isSetAside = true;
      this.#view = 0;
      this.#feed.reload();
      return;
    }
    if (event.type === "ended") {
      const message = `board ${this.#id} has been deleted`;
      this.onFailed({ reason: "no_such_board", message, deleted: true });
      return;
    }
    if (event.type === "edit") {
      this.#onEdit(event as Applied<unknown> as Applied<Op>);
    } else if (event.type === "snapshot") {
      this.#onSnapshot(event);
    } else if (event.type === "pending") {
      this.#held = event.pending as readonly Held<Op>[];
    } else if (event.type === "view" && event.view >= this.#view) {
      this.#view = event.view;
      this.#members = event.members;
    }
    if (this.replica.expected !== undefined) this.#feed.restart();
    this.#isLoaded ||= this.replica.seq >= 0 && this.replica.showConfirmed();
    this.#wake();
    this.signal.invalidate();
  }

  onChange(): void {
    this.presence.follow(this.#feed.link);
    this.#wake();
    this.signal.invalidate();
  }

  onFailed({ reason, message, deleted }: Omit<Denial, "status">): void {
    this.#failure ??= { kind: "failed", reason, message };
    // A deleted board comes back unchanged.
    if (deleted) this.#outbox.marks.onShown(this.#id);
    else if (reason === "no_such_board") this.#outbox.marks.forget(this.#id);
    this.#feed.close();
    this.presence.close();
    this.#unsubscribe();
    this.#wake();
    this.signal.invalidate();
  }

  /** Resolves once the condition holds, or the board has failed. */
  #until(holds: () => boolean): Promise<void> {
    return new Promise((resolve) => {
      this.#behind.push(() => {
        const isOver = this.#failure !== undefined || holds();
        if (isOver) resolve();
        return isOver;
      });
      this.#wake();
    });
  }

  #wake(): void {
    if (this.#behind.length > 0) this.#behind = this.#behind.filter((isOver) => !isOver());
  }

  #onEdit(event: Applied<Op>): void {
    const own = this.#outbox.find(event);
    this.replica.onEdit(event, own);
    this.#outbox.see(this.#id, event.seq);
    if (this.#recent.push(event) >= 2 * MAX_RECENT) this.#recent.splice(0, MAX_RECENT);
    if (own) this.#outbox.onApplied(own, this.#id, event.seq);
  }

  #onSnapshot(snapshot: Snapshot): void {
    // A restore numbers the views anew. At the same `seq`, a lower view is only a lagging server's.
    const isRenumbered =
      snapshot.view < this.#view &&
      (snapshot.seq > this.replica.seq || this.replica.isOtherEra(snapshot));
    try {
      this.replica.onSnapshot(snapshot);
    } catch (error) {
      this.onFailed({ reason: "wrong_model", message: `${this.#id}: ${error}` });
      return;
    }
    this.#outbox.see(this.#id, snapshot.seq, snapshot.era);
    if (snapshot.view > this.#view || isRenumbered)
      [this.#view, this.#members] = [snapshot.view, []];
    this.#held = snapshot.pending as readonly Held<Op>[];
    this.#recent = [];
    if (!this.#isSearching) void this.#searchForOwnEdits();
  }

  /**
   * Finds in the history which pending edits a snapshot contained. Their outcomes tell that too,
   * and usually sooner, but an edit may be waiting for another board that is down.
   */
  async #searchForOwnEdits(): Promise<void> {
    const board = this.#id;
    const retries = this.#fleet.retries();
    this.#isSearching = true;
    for (;;) {
      const after = this.replica.unsureAfter();
      if (after === undefined || this.#failure) break;
      const request = { type: "history", board, after } as const;
      const page = await this.#fleet.ask<Ok<{ events: Applied<Op>[] }>>(board, request, retries);
      if (isRetryable(page)) {
        await retries.pause(page.retryAfterMs);
        continue;
      }
      if (page.status !== "ok" || page.events[0]?.seq !== after + 1) break;
      for (const event of page.events) {
        const own = this.#outbox.find(event);
        if (own && event.seq <= this.replica.seq) this.#outbox.onApplied(own, board, event.seq);
      }
      this.replica.onSearched(after, Math.min(after + page.events.length, this.replica.seq));
      this.onChange();
    }
    this.#isSearching = false;
  }

  #show(): BoardView<State, Op> {
    const { agreed, seq, mismatches } = this.replica;
    const { shown, pending } = this.replica.rebased();
    const status = this.status();
    const { length } = pending;
    let ownCopy: typeof pending | undefined;
    return {
      status,
      readOnly: status !== LIVE,
      state: shown.state(),
      agreed: agreed.state(),
      seq,
      era: this.replica.era,
      hash: agreed.hash(),
      mismatches,
      view: this.#view,
      members: this.#members,
      server: this.#feed.link && this.#fleet.serverOf(this.#feed.link),
      // Copying the list for every view would make a loop of edits quadratic.
      get pending() {
        ownCopy ??= pending.slice(0, length);
        return ownCopy;
      },
      held: this.#held,
      recent: this.#recent.slice(-MAX_RECENT),
    };
  }
}
