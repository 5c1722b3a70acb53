import { sleep } from "./environment.ts";
import type { Fleet } from "./fleet.ts";
import type { Link } from "./link.ts";
import type { Retries } from "./retry.ts";
import {
  type Answer,
  type Denial,
  type Event,
  isRetryable,
  type Ok,
  type Snapshot,
} from "./wire.ts";

/** A shorter outage is probably a failover, which is not worth showing to the user. */
const STALL_AFTER_MILLIS = 2_000;
const PROBE_GAP_MILLIS = 500;
const MAX_RELOAD_GAP_MILLIS = 30_000;
/** A watch whose server falls silent this soon may have begun with a snapshot, on a slow link. */
const BRIEF_WATCH_MILLIS = 15_000;
const MAX_BRIEF_WATCHES = 3;

export interface FeedOwner {
  /** The `seq` to resume the watch after, or else the minimum `seq` of the snapshot to load. */
  position(): { readonly after: number } | { readonly atLeast: number };
  onEvent(event: Event): void;
  /** The feed's link, or whether it is stalled, has changed. */
  onChange(): void;
  onFailed(why: Denial): void;
}

/**
 * Keeps a watch of one board open across server failures. It listens to one link at a time, and
 * always asks for the events after the local copy's `seq`. A change of server therefore leaves no
 * gap and no duplicate, even if the old server keeps sending.
 */
export class Feed {
  link: Link | undefined;
  stalled: string | undefined;

  readonly #fleet: Fleet;
  readonly #board: string;
  readonly #owner: FeedOwner;
  /** Ends the current watch, so that the next one starts. */
  #interrupt = () => {};
  /**
   * Whether the board's majority has answered. Until then the copy may lack edits that the user saw
   * confirmed before a reload, so it is loaded from just any replica only while it shows as stalled.
   */
  #hasMetMajority = false;
  #probing = false;
  #closed = false;

  constructor(fleet: Fleet, board: string, owner: FeedOwner) {
    this.#fleet = fleet;
    this.#board = board;
    this.#owner = owner;
  }

  async run(): Promise<void> {
    const { environment } = this.#fleet;
    let retries = this.#fleet.retries();
    let lostAt = environment.now();
    let reloads = 0;
    let briefWatches = 0;
    while (!this.#closed) {
      const position = this.#owner.position();
      let why: Denial | undefined;
      if ("after" in position && briefWatches < MAX_BRIEF_WATCHES) {
        reloads = 0;
        const began = environment.now();
        why = await this.#watch(position.after, () => {
          retries.onAnswer(true);
          retries = this.#fleet.retries();
          lostAt = Number.NaN;
        });
        if (Number.isNaN(lostAt)) {
          lostAt = environment.now();
          const isBrief = why?.reason === "unreachable" && lostAt - began < BRIEF_WATCH_MILLIS;
          const isSame = JSON.stringify(this.#owner.position()) === JSON.stringify(position);
          briefWatches = isBrief && isSame ? briefWatches + 1 : 0;
        }
      } else {
        // Unlike a watch, a read gets more time at each attempt.
        why = await this.#load("after" in position ? position.after : position.atLeast, retries);
        if (why === undefined) briefWatches = 0;
        // If even a snapshot fails its hash check, an immediate retry would only flood the server.
        if (why === undefined && "atLeast" in this.#owner.position()) {
          await sleep(environment, Math.min(100 * 2 ** reloads++, MAX_RELOAD_GAP_MILLIS));
        }
      }
      if (why === undefined || this.#closed) continue;
      if (!isRetryable(why)) return this.#owner.onFailed(why);
      if (environment.now() - lostAt >= STALL_AFTER_MILLIS) this.#stall(why.reason);
      await retries.pause(why.retryAfterMs);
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

  /**
   * Reads the board, since a watch's own snapshot could be older than what the user has seen.
   */
  async #load(atLeast: number, retries: Retries): Promise<Denial | undefined> {
    const board = this.#board;
    const mayBeOld = this.#hasMetMajority || this.stalled !== undefined;
    const answer = await this.#fleet.ask<Ok<Snapshot>>(
      board,
      { type: "read", board, atLeast: mayBeOld ? atLeast : undefined },
      retries,
    );
    if (!mayBeOld && isFromMajority(answer)) {
      this.#hasMetMajority = true;
      // A board that is in doubt is not stalled, and serves the other kind of read.
      if (answer.status !== "ok") return this.#load(atLeast, retries);
    }
    if (answer.status !== "ok") return answer;
    this.#onRead(answer);
    return undefined;
  }

  /** A load and a probe may overtake each other, and the copy must not go back. */
  #onRead(snapshot: Snapshot): void {
    const position = this.#owner.position();
    if (this.#closed || ("after" in position && snapshot.seq < position.after)) return;
    this.#owner.onEvent({ ...snapshot, type: "snapshot", board: this.#board });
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
        resolve(why && this.#fleet.finalIfUnauthorized(link, why));
      };
      this.#interrupt = end;
      link.watch(board, after, { onEvent: this.#onEvent, onLost: end }, (answer) => {
        if (answer.status !== "ok") return end(answer);
        this.link = link;
        onAccepted();
        // Clear the holds: the new server reports the end of a hold only if it reported its start.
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

  /** Routes the board to the majority partition. */
  async #probe(): Promise<void> {
    const board = this.#board;
    const retries = this.#fleet.retries();
    this.#probing = true;
    while (this.stalled !== undefined && !this.#closed) {
      const answer = await this.#fleet.ask<Ok<Snapshot>>(board, { type: "read", board }, retries);
      if (isFromMajority(answer) && this.stalled !== undefined) {
        this.restart();
        if (!this.#hasMetMajority && answer.status === "ok") this.#onRead(answer);
        this.#hasMetMajority = true;
        this.#revive();
      } else {
        await retries.pause(
          Math.max(PROBE_GAP_MILLIS, (isRetryable(answer) && answer.retryAfterMs) || 0),
        );
      }
    }
    this.#probing = false;
  }
}

/** Only the majority can answer a default read, or refuse it because the board is in doubt. */
function isFromMajority(answer: Answer<Ok<Snapshot>>): boolean {
  return answer.status === "ok" || answer.reason === "in_doubt";
}
