import "fake-indexeddb/auto";
import { IDBFactory } from "fake-indexeddb";
import type { Options } from "../../src/core/session.ts";
import { type Client, indexedDbStore, type Store } from "../../src/index.ts";
import type { Takeover } from "../../src/platform/liveness.ts";
import type { World } from "./world.ts";

/** A browser's profile in a simulated world, with the real store on an IndexedDB in memory. */
export class Browser {
  readonly #world: World;
  readonly #running = new Map<string, ((takeover: Takeover) => void) | undefined>();

  constructor(world: World) {
    this.#world = world;
    globalThis.indexedDB = new IDBFactory();
  }

  /** Gives the store of a new tab. One that is `blind` takes every other client for closed. */
  tab({ blind = false } = {}): Store {
    const session = new Map<string, string>();
    return indexedDbStore(
      "tessera",
      {
        getItem: (key) => session.get(key) ?? null,
        setItem: (key, value) => session.set(key, value),
      },
      {
        register: async (shelf, onTakeover) => void this.#running.set(shelf, onTakeover),
        announce: (takeovers) =>
          this.#world.after(1, () => {
            for (const listener of this.#running.values())
              for (const it of takeovers) listener?.(it);
          }),
        release: async (shelf) => void this.#running.delete(shelf),
        running: async () => new Set(blind ? [] : this.#running.keys()),
      },
    );
  }

  connect(subject: string, store = this.tab(), options: Partial<Options> = {}): Promise<Client> {
    return this.#world.connect(subject, { store, ...options });
  }

  /** The database works in turns of the event loop, of which the world takes one for each step. */
  async run(millis: number): Promise<void> {
    for (let step = 0; step < 200; step++) await this.#world.run(millis / 200);
  }
}
