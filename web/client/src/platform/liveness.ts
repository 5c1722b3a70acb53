import type { Name } from "../core/store.ts";

/** How long a client has to say that it runs. */
const ROLL_CALL_MILLIS = 500;
const CHANNEL = "tessera clients";

/** Says that a client has another's edit. A tab that is busy or frozen hears it when it wakes. */
export interface Takeover {
  /** The edit's former shelf and id. */
  readonly from: readonly [shelf: string, id: number];
  readonly name: Name | undefined;
}

/** Tells which of an origin's clients are still running. Each is known by its shelf in the store. */
export interface Liveness {
  /** Marks a client as running until it is released, or its tab is closed. */
  register(shelf: string, onTakeover?: (takeover: Takeover) => void): Promise<void>;
  /** Tells all running clients. */
  announce?(takeovers: readonly Takeover[]): void;
  release?(shelf: string): Promise<void>;
  /** The clients that are marked, or undefined if the browser cannot tell. */
  running(): Promise<ReadonlySet<string | undefined> | undefined>;
  /** Those of these clients that answer. One whose tab is frozen or busy does not. */
  rollCall?(shelves: readonly string[]): Promise<ReadonlySet<string>>;
}

const releases = new Map<string, () => Promise<void>>();

/** A mark is a Web Lock. Browsers have those only on HTTPS and `localhost`. */
export const BROWSER_LIVENESS: Liveness = {
  async register(shelf, onTakeover) {
    const unlock = await lock(shelf);
    const channel = new BroadcastChannel(CHANNEL);
    channel.onmessage = ({ data }) => {
      for (const takeover of data?.takeovers ?? []) onTakeover?.(takeover);
      if (data?.called?.includes(shelf)) channel.postMessage({ present: shelf });
    };
    releases.set(shelf, () => {
      channel.close();
      return unlock();
    });
  },

  announce(takeovers) {
    const channel = new BroadcastChannel(CHANNEL);
    channel.postMessage({ takeovers });
    channel.close();
  },

  async release(shelf) {
    await releases.get(shelf)?.();
    releases.delete(shelf);
  },

  async running() {
    const state = await globalThis.navigator?.locks?.query();
    return state && new Set(state.held?.map((held) => held.name));
  },

  rollCall(shelves) {
    return new Promise((resolve) => {
      const present = new Set<string>();
      const channel = new BroadcastChannel(CHANNEL);
      const end = () => {
        clearTimeout(timer);
        channel.close();
        resolve(present);
      };
      const timer = setTimeout(end, ROLL_CALL_MILLIS);
      channel.onmessage = ({ data }) => {
        if (shelves.includes(data?.present)) present.add(data.present);
        if (present.size === shelves.length) end();
      };
      channel.postMessage({ called: shelves });
    });
  },
};

/** Takes a lock, and gives the function that releases it. */
async function lock(name: string): Promise<() => Promise<void>> {
  const locks = globalThis.navigator?.locks;
  if (!locks) return async () => {};
  return new Promise((held, failed) => {
    const hold = () =>
      new Promise<void>((release) =>
        held(() => {
          release();
          return released;
        }),
      );
    const released: Promise<void> = locks.request(name, hold).then(() => {}, failed);
  });
}
