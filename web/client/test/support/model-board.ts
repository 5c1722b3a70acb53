import type { Applied } from "../../src/core/api.ts";
import type { Copy, Model } from "../../src/core/model.ts";
import type { Plan } from "../../src/models/berth-plan/index.ts";

/** A board as the servers agree on it, with every state that it has had. */
export class ModelBoard {
  readonly events: Applied<unknown>[] = [];
  /** The edits before this one are no longer kept. */
  oldestSeq = 1;
  readonly #model: Model<unknown, unknown>;
  readonly #copy: Copy<unknown, unknown>;
  readonly #states: { state: unknown; hash: string }[] = [];
  #skipped = 0;

  constructor(model: Model<unknown, unknown>, init: unknown) {
    this.#model = model;
    this.#copy = model.load(init);
    this.#record();
  }

  get seq(): number {
    return this.events.length + this.#skipped;
  }

  /** Makes `seq` jump, as an accepted loss does. Watches are not modelled across the jump. */
  jump(by: number): void {
    this.#skipped += by;
  }

  check(ops: readonly unknown[]) {
    return this.#copy.check(ops);
  }

  apply(edit: Omit<Applied<unknown>, "seq" | "hash" | "view">): number {
    const seq = this.seq + 1;
    this.#copy.apply(edit.ops, seq);
    this.events.push({ ...edit, seq, hash: this.#record(), view: 1 });
    return seq;
  }

  snapshot(seq = this.seq) {
    return { seq, view: 1, pending: [], ...this.#states[seq - this.#skipped] };
  }

  /** The hash is computed from scratch, whereas the client updates its hash incrementally. */
  #record(): string {
    const now = this.#copy.state() as Plan;
    const plain = now.calls instanceof Map ? { ...now, calls: Object.fromEntries(now.calls) } : now;
    const state = structuredClone(plain);
    const hash = this.#model.load(state).hash();
    this.#states.push({ state, hash });
    return hash;
  }
}
