import type { Applied } from "./api.ts";
import { sleep } from "./environment.ts";
import type { Fleet } from "./fleet.ts";
import type { Link, Position } from "./link.ts";
import type { Retries } from "./retry.ts";
import { isEarlierEra, type Seen } from "./seen.ts";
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
/** How many pages one attempt reads in search of the end of a history that keeps growing. */
const MAX_HISTORY_PAGES = 16;

export interface FeedOwner {
  /** The `seq` to resume the watch after, or else the minimum `seq` of the snapshot to load. */
  position(): Position | { readonly atLeast: number; readonly era?: string | undefined };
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
  readonly #seen: Seen;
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

  constructor(fleet: Fleet, seen: Seen, board: string, owner: FeedOwner) {
    this.#fleet = fleet;
    this.#seen = seen;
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
        why = await this.#watch(position, () => {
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
        const atLeast = "after" in position ? position.after : position.atLeast;
        why = await this.#load(atLeast, position.era, retries);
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

  /** Does the same, for a copy that must be loaded from the majority again. */
  reload(): void {
    this.#hasMetMajority = false;
    this.#interrupt();
  }

  close(): void {
    this.#closed = true;
    this.#interrupt();
  }

  /**
   * Reads the board, since a watch's own snapshot could be older than what the user has seen.
   */
  async #load(
    atLeast: number,
    era: string | undefined,
    retries: Retries,
  ): Promise<Denial | undefined> {
    const shown = this.#seen.shownOf(this.#board);
    const mayBeOld = (this.#hasMetMajority || this.stalled !== undefined) && Number.isFinite(shown);
    const any = mayBeOld ? await this.#read(retries, atLeast, era) : undefined;
    const needsMajority = any === undefined || (any.status === "ok" && any.seq < shown);
    const answer = needsMajority ? await this.#readCurrent(retries) : any;
    if (answer.status !== "ok") return answer;
    if (needsMajority) {
      this.#hasMetMajority = true;
      this.#seen.onCurrent(this.#board, shown);
    }
    this.#onRead(answer);
    return undefined;
  }

  #read(retries: Retries, atLeast?: number, era?: string): Promise<Answer<Ok<Snapshot>>> {
    const board = this.#board;
    return this.#fleet.ask<Ok<Snapshot>>(board, { type: "read", board, atLeast, era }, retries);
  }

  /**
   * Reads a state that has every edit confirmed before the call. A board that is in doubt refuses a
   * default read without asking its majority, but gives an empty page of history only after asking.
   */
  async #readCurrent(retries: Retries): Promise<Answer<Ok<Snapshot>>> {
    const board = this.#board;
    const answer = await this.#read(retries);
    if (answer.status === "ok" || answer.reason !== "in_doubt") return answer;
    const copy = await this.#read(retries, 0);
    if (copy.status !== "ok") return copy;
    let after = copy.seq;
    for (let pages = 0; pages < MAX_HISTORY_PAGES; pages++) {
      const request = { type: "history", board, after } as const;
      const page = await this.#fleet.ask<Ok<{ events: Applied<unknown>[] }>>(
        board,
        request,
        retries,
      );
      if (page.status !== "ok") break;
      const last = page.events.at(-1);
      if (last === undefined) return after === copy.seq ? copy : this.#read(retries, after);
      after = last.seq;
    }
    // The next attempt need not wait for the doubt to end.
    return { ...answer, retryAfterMs: PROBE_GAP_MILLIS };
  }

  /** A load and a probe may overtake each other, and the copy must not go back. */
  #onRead(snapshot: Snapshot): void {
    const position = this.#owner.position();
    if (this.#closed || ("after" in position && isBehind(snapshot, position))) return;
    this.#owner.onEvent({ ...snapshot, type: "snapshot", board: this.#board });
  }

  /** Resolves when the watch has ended, with the reason unless it was interrupted. */
  #watch(from: Position, onAccepted: () => void): Promise<Denial | undefined> {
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
      link.watch(board, from, { onEvent: this.#onEvent, onLost: end }, (answer) => {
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
    if (event.type === "view" && this.link) this.#fleet.onMembers(event.members, this.link);
    if (event.type === "stalled") this.#stall(event.reason);
    else if (event.type !== "live") this.#owner.onEvent(event);
    // A server says `live` before it sends the edits that an old copy lacks. The probe revives that.
    else if (this.#hasMetMajority) this.#revive();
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
    const retries = this.#fleet.retries();
    this.#probing = true;
    while (this.stalled !== undefined && !this.#closed) {
      const wasCurrent = this.#hasMetMajority;
      const position = this.#owner.position();
      const seen = "after" in position ? position.after : 0;
      const answer = await (wasCurrent ? this.#read(retries) : this.#readCurrent(retries));
      if (answer.status === "invalid" && answer.reason === "no_such_board" && !this.#closed)
        return this.#owner.onFailed(answer);
      // A board that is in doubt is not stalled. One that is behind the copy has gone on without it.
      const isServed =
        answer.status === "ok" ? answer.seq >= seen : wasCurrent && answer.reason === "in_doubt";
      if (isServed && this.stalled !== undefined) {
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

/** An era that does not lead to the copy's has numbers of its own, which may be lower. */
function isBehind({ seq, era }: Snapshot, copy: Position): boolean {
  return seq < copy.after && (!era || !copy.era || era === copy.era || isEarlierEra(era, copy.era));
}
