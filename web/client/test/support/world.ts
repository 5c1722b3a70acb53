import type { Environment, Socket, SocketListener } from "../../src/core/environment.ts";
import { type Options, Session } from "../../src/core/session.ts";
import { type Store, type StoredEdit, TakenOver } from "../../src/core/store.ts";
import { ModelCluster, SERVERS, urlOf } from "./model-cluster.ts";

/** A simulated clock, seeded randomness and a model cluster, in which the real client core runs. */
export class World {
  now = 0;
  /** For how long the clients' machine has slept, with its monotonic clock standing still. */
  sleptMillis = 0;
  fetch: Environment["fetch"] = () => Promise.reject(new Error("the model has no HTTP"));
  readonly cluster: ModelCluster;
  readonly #timers: { due: number; action: () => void }[] = [];
  #state: number;
  #ids = 0;

  constructor(seed = 1) {
    this.#state = seed;
    this.cluster = new ModelCluster(this);
  }

  /** Takes what a listener has thrown. */
  report = (error: unknown): void => {
    throw error;
  };

  /** Mulberry32. */
  readonly random = (): number => {
    this.#state = (this.#state + 0x6d2b79f5) | 0;
    let mix = Math.imul(this.#state ^ (this.#state >>> 15), 1 | this.#state);
    mix = (mix + Math.imul(mix ^ (mix >>> 7), 61 | mix)) ^ mix;
    return ((mix ^ (mix >>> 14)) >>> 0) / 2 ** 32;
  };

  readonly after = (millis: number, action: () => void): (() => void) => {
    const timer = { due: this.now + millis, action };
    this.#timers.splice(this.#timers.findLastIndex((it) => it.due <= timer.due) + 1, 0, timer);
    return () => {
      timer.action = () => {};
    };
  };

  async run(millis: number): Promise<void> {
    const end = this.now + millis;
    for (;;) {
      await new Promise(setImmediate);
      const [timer] = this.#timers;
      if (timer === undefined || timer.due > end) break;
      this.#timers.shift();
      this.now = timer.due;
      timer.action();
    }
    this.now = end;
  }

  async until(goal: () => boolean, limitMillis = 120_000): Promise<void> {
    for (const end = this.now + limitMillis; !goal(); await this.run(10)) {
      if (this.now > end) throw new Error(`not within ${limitMillis} ms: ${goal}`);
    }
  }

  /** Runs until the promise has settled. */
  async settled<T>(promise: Promise<T>, limitMillis?: number): Promise<T> {
    let isOver = false;
    const end = () => {
      isOver = true;
    };
    promise.then(end, end);
    await this.until(() => isOver, limitMillis);
    return promise;
  }

  token(subject: string, lifeMillis = 86_400_000, name?: string): string {
    const claims = { sub: subject, name, exp: (this.cluster.time() + lifeMillis) / 1_000 };
    return `header.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.signature`;
  }

  connect(subject: string, options: Partial<Options> = {}): Promise<Session> {
    const environment: Environment = {
      dial: (url: string, listener: SocketListener): Socket => this.cluster.accept(url, listener),
      fetch: (url, init) => this.fetch(url, init),
      now: () => this.now,
      wallMillis: () => this.now + this.sleptMillis,
      after: this.after,
      nextFrame: (action) => this.after(16, action),
      random: this.random,
      uniqueId: () => `client-${++this.#ids}`,
      report: (error) => this.report(error),
    };
    const defaults = { servers: [urlOf(SERVERS[0])], token: this.token(subject) };
    return Session.start(environment, { ...defaults, ...options });
  }
}

/** A disk that takes a moment, and loses what it has not yet written when its tab is reloaded. */
export class ModelDisk {
  readonly edits = new Map<number, StoredEdit>();
  /** Decides whether a write fails. */
  fails = (_put: readonly StoredEdit[], _remove: readonly number[]) => false;
  readonly #world: World;
  #owner: Store | undefined;

  constructor(world: World) {
    this.#world = world;
  }

  open(): Store {
    const store: Store = {
      load: async () => {
        this.#owner = store;
        return structuredClone([...this.edits.values()]);
      },
      write: (put, remove) => {
        const written = structuredClone(put);
        return new Promise((resolve, reject) =>
          this.#world.after(3, () => {
            if (this.#owner !== store) return reject(new TakenOver());
            if (this.fails(written, remove)) return reject(new Error("the disk is full"));
            for (const edit of written) this.edits.set(edit.id, edit);
            for (const id of remove) this.edits.delete(id);
            resolve();
          }),
        );
      },
    };
    return store;
  }
}
