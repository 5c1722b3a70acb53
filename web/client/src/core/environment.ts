/** The core's whole world. `platform/` has the real one, and the tests a simulated one. */
export interface Environment {
  /** Calls the listener only later, and `onClosed` at most once. */
  dial(url: string, listener: SocketListener): Socket;
  fetch(url: string, init: RequestInit): Promise<Response>;
  /** Milliseconds that never go back, from any origin. */
  now(): number;
  /** Returns the function that cancels it. */
  after(millis: number, action: () => void): () => void;
  /** Runs the action when the screen is next drawn, or about as soon. */
  nextFrame(action: () => void): void;
  /** In `[0, 1)`. */
  random(): number;
  uniqueId(): string;
  /** Takes what a listener threw, which must not stop the others. */
  report(error: unknown): void;
}

export interface Socket {
  send(text: string): void;
  close(): void;
}

export interface SocketListener {
  onOpen(): void;
  onText(text: string): void;
  onClosed(): void;
}

const MIN_BACKOFF_MILLIS = 10;
const MAX_BACKOFF_MILLIS = 500;

/** A first setback is most likely a failover, which waiting would only prolong. */
const PROMPT_ATTEMPTS = 2;

export function sleep(environment: Environment, millis: number): Promise<void> {
  return new Promise((wake) => environment.after(millis, wake));
}

/** Pauses that grow, with jitter, so that those who failed together do not return together. */
export class Backoff {
  readonly #environment: Environment;
  #setbacks = 0;

  constructor(environment: Environment) {
    this.#environment = environment;
  }

  async pause(atLeastMillis = 0): Promise<void> {
    const spread = Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS * 2 ** this.#setbacks);
    if (this.#setbacks++ >= PROMPT_ATTEMPTS || atLeastMillis > 0) {
      await sleep(this.#environment, atLeastMillis + spread * this.#environment.random());
    }
  }
}
