import type { Observable, Peer } from "./api.ts";
import type { Environment } from "./environment.ts";
import type { Link } from "./link.ts";
import { authorOf } from "./names.ts";
import { Signal } from "./signal.ts";
import type { PresenceEvent } from "./wire.ts";

const MAX_DATA_BYTES = 1_024;
const MAX_PEERS = 1_000;
const MIN_GAP_MILLIS = 50;
const REPEAT_MILLIS = 2_000;
/** Peers expire because any presence message may be lost, including the one for leaving. */
const EXPIRY_MILLIS = 3 * REPEAT_MILLIS;

/** One board's presence. It sends nothing, and has no timer, until it is first used. */
export class Presence {
  readonly peers: Observable<readonly Peer[]>;

  readonly #environment: Environment;
  readonly #board: string;
  readonly #client: () => string;
  readonly #heard = new Map<string, { readonly peer: Peer; readonly json: string; at: number }>();
  readonly #signal: Signal<readonly Peer[]>;
  #link: Link | undefined;
  #data: unknown = null;
  #inUse = false;
  #closed = false;
  #sentAt = Number.NEGATIVE_INFINITY;
  #timer: { readonly due: number; readonly cancel: () => void } | undefined;

  constructor(environment: Environment, board: string, client: () => string) {
    this.#environment = environment;
    this.#board = board;
    this.#client = client;
    this.#signal = new Signal(environment, () => [...this.#heard.values()].map((it) => it.peer));
    this.peers = {
      current: this.#signal.current,
      subscribe: (listener) => {
        if (!this.#inUse) this.announce(null);
        return this.#signal.subscribe(listener);
      },
    };
  }

  announce(data: unknown): void {
    const json = JSON.stringify(data ?? null);
    if (new TextEncoder().encode(json).length > MAX_DATA_BYTES) {
      throw new RangeError(`presence takes at most ${MAX_DATA_BYTES} bytes of JSON`);
    }
    this.#data = JSON.parse(json);
    this.#inUse = true;
    this.#sendWithin(0);
  }

  /** Sends presence over the link that carries the watch. */
  follow(link: Link | undefined): void {
    if (link === this.#link) return;
    this.#link = link;
    this.#sendWithin(0);
  }

  onEvent({ subject, client, data }: PresenceEvent): void {
    // After a failover, this client's own messages may come back through the old server.
    if (client === this.#client()) return;
    const id = `${client} ${subject}`;
    const known = this.#heard.get(id);
    const json = JSON.stringify(data);
    const at = this.#environment.now();
    if (known?.json === json) {
      known.at = at;
    } else if (data === null) {
      if (this.#heard.delete(id)) this.#signal.invalidate();
    } else if (known !== undefined || this.#heard.size < MAX_PEERS) {
      this.#heard.set(id, {
        peer: { id, subject, name: authorOf({ client, subject }), data },
        json,
        at,
      });
      this.#signal.invalidate();
      // Servers do not store presence, so announce this user again for the new peer.
      if (known === undefined && this.#data !== null) this.#sendWithin(0);
    }
  }

  close(): void {
    this.#closed = true;
    this.#timer?.cancel();
  }

  #sendWithin(millis: number): void {
    const now = this.#environment.now();
    const due = Math.max(now + millis, this.#sentAt + MIN_GAP_MILLIS);
    if (!this.#inUse || this.#closed || (this.#timer && this.#timer.due <= due)) return;
    this.#timer?.cancel();
    this.#timer = { due, cancel: this.#environment.after(due - now, this.#send) };
  }

  readonly #send = (): void => {
    this.#timer = undefined;
    this.#sentAt = this.#environment.now();
    const [board, client, data] = [this.#board, this.#client(), this.#data];
    this.#link?.tell({ type: "presence", board, client, data });
    for (const [id, { at }] of this.#heard) {
      if (this.#sentAt - at >= EXPIRY_MILLIS) {
        this.#heard.delete(id);
        this.#signal.invalidate();
      }
    }
    this.#sendWithin(REPEAT_MILLIS);
  };
}
