import { Backoff, sleep } from "./environment.ts";
import { type Fleet, waitBefore } from "./fleet.ts";
import type { Link } from "./link.ts";
import { type Denial, type Event, isSetback, type Ok, type Snapshot } from "./wire.ts";

/** A shorter outage is a failover, which is no news to a user. */
const STALL_AFTER_MILLIS = 2_000;
const PROBE_GAP_MILLIS = 500;
const MAX_RELOAD_GAP_MILLIS = 30_000;

export interface FeedOwner {
  /** Where a watch may go on from, or else the least `seq` that a snapshot must have. */
  position(): { readonly after: number } | { readonly atLeast: number };
  onEvent(event: Event): void;
  /** The feed's link, or whether it is stalled, has changed. */
  onChange(): void;
  onFailed(why: Denial): void;
}

/**
 * One board's watch, carried from server to server.
 *
 * It listens to one link at a time, and always asks for what follows the copy's `seq`. So a change
 * of server leaves no gap and no repeat, whatever the old one goes on sending.
 */
export class Feed {
  link: Link | undefined;
  stalled: string | undefined;

  readonly #fleet: Fleet;
  readonly #board: string;
  readonly #owner: FeedOwner;
  /** Ends the present watch, so that the next begins. */
  #interrupt = () => {};
  #probing = false;
  #closed = false;

  constructor(fleet: Fleet, board: string, owner: FeedOwner) {
    this.#fleet = fleet;
    this.#board = board;
    this.#owner = owner;
  }

  async run(): Promise<void> {
    const { environment } = this.#fleet;
    let backoff = new Backoff(environment);
    let lostAt = environment.now();
    let reloads = 0;
    while (!this.#closed) {
      const position = this.#owner.position();
      let why: Denial | undefined;
      if ("after" in position) {
        reloads = 0;
        why = await this.#watch(position.after, () => {
          backoff = new Backoff(environment);
          lostAt = Number.NaN;
        });
        if (Number.isNaN(lostAt)) lostAt = environment.now();
      } else {
        why = await this.#load(position.atLeast);
        // If even a snapshot does not have its hash, asking again at once would only flood.
        if (why === undefined && "atLeast" in this.#owner.position()) {
          await sleep(environment, Math.min(100 * 2 ** reloads++, MAX_RELOAD_GAP_MILLIS));
        }
      }
      if (why === undefined || this.#closed) continue;
      if (!isSetback(why)) return this.#owner.onFailed(why);
      if (environment.now() - lostAt >= STALL_AFTER_MILLIS) this.#stall(why.reason);
      await backoff.pause(waitBefore(why));
    }
  }

  /** Asks the owner for its position again. */
  restart(): void {
    this.#interrupt();
  }

  close(): void {
    this.#closed = true;
    this.#interrupt();
  }

  /** A read and not a watch's own snapshot, which could be older than what the user has seen. */
  async #load(atLeast: number): Promise<Denial | undefined> {
    const board = this.#board;
    const answer = await this.#fleet.ask<Ok<Snapshot>>(board, { type: "read", board, atLeast });
    if (answer.status !== "ok") return answer;
    if (!this.#closed) this.#owner.onEvent({ ...answer, type: "snapshot", board });
    return undefined;
  }

  /** Resolves when the watch has ended, with the reason unless it was interrupted. */
  #watch(after: number, onAccepted: () => void): Promise<Denial | undefined> {
    const board = this.#board;
    const link = this.#fleet.linkFor(board);
    return new Promise((resolve) => {
      const end = (why?: Denial) => {
        this.#interrupt = () => {};
        link.unwatch(board);
        if (why) this.#fleet.heed(board, link, why);
        this.link = undefined;
        this.#owner.onChange();
        resolve(why);
      };
      this.#interrupt = end;
      link.watch(board, after, { onEvent: this.#onEvent, onLost: end }, (answer) => {
        if (answer.status !== "ok") return end(answer);
        this.link = link;
        onAccepted();
        // This server tells of holds that linger, but not of the end of one that it never told of.
        this.#owner.onEvent({ type: "pending", board, pending: [] });
        this.#owner.onChange();
      });
    });
  }

  readonly #onEvent = (event: Event): void => {
    if (event.type === "stalled") this.#stall(event.reason);
    else if (event.type === "live") this.#revive();
    else this.#owner.onEvent(event);
  };

  #stall(reason: string): void {
    if (this.stalled === undefined) {
      this.stalled = reason;
      this.#owner.onChange();
    }
    if (!this.#probing) void this.#probe();
  }

  #revive(): void {
    this.stalled = undefined;
    this.#owner.onChange();
  }

  /** Only the majority's side answers a default read, and the read leaves the route there. */
  async #probe(): Promise<void> {
    const board = this.#board;
    this.#probing = true;
    while (this.stalled !== undefined && !this.#closed) {
      const answer = await this.#fleet.ask<Ok<object>>(board, { type: "read", board });
      if (answer.status === "ok" && this.stalled !== undefined) {
        this.restart();
        this.#revive();
      } else {
        await sleep(this.#fleet.environment, PROBE_GAP_MILLIS);
      }
    }
    this.#probing = false;
  }
}
