import type { Observable } from "./api.ts";
import type { Environment } from "./environment.ts";

/** A lazily computed value whose listeners are notified at most once per frame. */
export class Signal<T> implements Observable<T> {
  readonly #environment: Environment;
  readonly #compute: () => T;
  readonly #listeners = new Set<() => void>();
  #cached: { readonly value: T } | undefined;
  #scheduled = false;

  constructor(environment: Environment, compute: () => T) {
    this.#environment = environment;
    this.#compute = compute;
  }

  readonly current = (): T => {
    this.#cached ??= { value: this.#compute() };
    return this.#cached.value;
  };

  readonly subscribe = (listener: () => void): (() => void) => {
    const entry = () => listener();
    this.#listeners.add(entry);
    return () => this.#listeners.delete(entry);
  };

  invalidate(): void {
    this.#cached = undefined;
    if (this.#scheduled || this.#listeners.size === 0) return;
    this.#scheduled = true;
    this.#environment.nextFrame(() => {
      this.#scheduled = false;
      tellEach(this.#environment, this.#listeners);
    });
  }
}

export function tellEach<Args extends unknown[]>(
  environment: Environment,
  listeners: ReadonlySet<(...args: Args) => void>,
  ...args: Args
): void {
  for (const listener of [...listeners]) {
    try {
      if (listeners.has(listener)) listener(...args);
    } catch (error) {
      environment.report(error);
    }
  }
}
