/**
 * The network, clock and randomness that the core uses. `platform/` has the real implementation,
 * and the tests have a simulated one.
 */
export interface Environment {
  /**
   * Opens a WebSocket. Never calls the listener synchronously, and calls `onClosed` at most once.
   */
  dial(url: string, listener: SocketListener): Socket;
  fetch(url: string, init: RequestInit): Promise<Response>;
  /** Monotonic time in milliseconds, from an arbitrary origin. */
  now(): number;
  /** This machine's wall clock. It is used only to notice a sleep, in which `now` stands still. */
  wallMillis?(): number;
  /** Starts a timer, and returns a function that cancels it. */
  after(millis: number, action: () => void): () => void;
  /** Runs the action when the screen is next drawn, or about as soon. */
  nextFrame(action: () => void): void;
  /** In `[0, 1)`. */
  random(): number;
  uniqueId(): string;
  /** Reports an exception from a listener, which must not prevent calls to the other listeners. */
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

export function sleep(environment: Environment, millis: number): Promise<void> {
  return new Promise((wake) => environment.after(millis, wake));
}
