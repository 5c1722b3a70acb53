import type { Environment } from "./environment.ts";

export type TokenSource = string | (() => string | Promise<string>);

/** A token is renewed when this fraction remains of the lifetime that it had when first seen. */
const RENEW_AT_SHARE_LEFT = 0.25;
/** The delay between calls of the token source. It doubles until a server accepts a new token. */
const MIN_GAP_MILLIS = 500;
const MAX_GAP_MILLIS = 16_000;
/** How long other servers may take to accept a token that cannot be renewed, once one has not. */
const SECOND_OPINION_MILLIS = 5_000;
/** How long a request that was turned down waits for a new token. A sign-in may take far longer. */
const REPLACEMENT_MILLIS = 2_000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

/** Holds the current token, and renews it before it expires or when a server rejects it. */
export class Credentials {
  readonly subject: string;
  token: string;
  /** Why there is no valid token, or undefined if there is one. */
  problem: string | undefined;
  onChange = () => {};

  readonly #environment: Environment;
  readonly #source: TokenSource;
  readonly #awaitingRenewal = new Set<() => void>();
  #timer: { readonly due: number; readonly cancel: () => void } | undefined;
  #askedAt = Number.NEGATIVE_INFINITY;
  #gapMillis = MIN_GAP_MILLIS;
  #name: string | undefined;
  #accepted: string | undefined;
  #turnedDownAt: number | undefined;
  #closed = false;

  static async from(environment: Environment, source: TokenSource): Promise<Credentials> {
    return new Credentials(environment, source, await obtain(source));
  }

  private constructor(environment: Environment, source: TokenSource, token: string) {
    this.#environment = environment;
    this.#source = source;
    this.token = token;
    this.subject = claimsOf(token).sub;
    this.#name = claimsOf(token).name;
  }

  /** The user's name, if the current token has one. */
  name(): string | undefined {
    return this.#name;
  }

  /** Whether the token could be renewed, but no server has yet told when that is due. */
  awaitsHello(): boolean {
    return typeof this.#source !== "string" && this.token !== this.#accepted;
  }

  /** Whether the token is known to be of no use, but another may come. */
  awaitsRenewal(): boolean {
    return typeof this.#source !== "string" && this.problem !== undefined;
  }

  /** Whether the token cannot be renewed, and no server has accepted it for a while. */
  isSpent(): boolean {
    const since = this.#turnedDownAt ?? Number.POSITIVE_INFINITY;
    return this.isFixed() && this.#environment.now() - since >= SECOND_OPINION_MILLIS;
  }

  isFixed(): boolean {
    return typeof this.#source === "string";
  }

  /** Schedules the renewal by the server's clock, since the user's clock may be hours off. */
  onAccepted(token: string, serverMillis: number): void {
    if (token !== this.token) return;
    if (token !== this.#accepted) this.#gapMillis = MIN_GAP_MILLIS;
    this.#accepted = token;
    this.#turnedDownAt = undefined;
    this.#setProblem(undefined);
    this.#renewWithin((claimsOf(token).exp * 1_000 - serverMillis) * (1 - RENEW_AT_SHARE_LEFT));
  }

  onTurnedDown(token: string, message: string): void {
    if (token !== this.token) return;
    this.#turnedDownAt ??= this.#environment.now();
    this.#setProblem(message);
    this.#renewWithin(0);
  }

  /**
   * Asks for a new token in place of one that an HTTP request could not use, and tells whether one
   * has come soon. Only a hello decides whether there is a `problem`, since only a hello ends it.
   */
  async replace(token: string): Promise<boolean> {
    if (token === this.token && !this.isFixed() && !this.#closed) {
      this.#renewWithin(0);
      await new Promise<void>((resolve) => {
        const wake = () => {
          cancel();
          this.#awaitingRenewal.delete(wake);
          resolve();
        };
        const cancel = this.#environment.after(REPLACEMENT_MILLIS, wake);
        this.#awaitingRenewal.add(wake);
      });
    }
    return token !== this.token;
  }

  close(): void {
    this.#closed = true;
    this.#timer?.cancel();
    for (const wake of this.#awaitingRenewal) wake();
  }

  #renewWithin(millis: number): void {
    const now = this.#environment.now();
    const due = Math.max(now + Math.min(millis, MAX_TIMER_MILLIS), this.#askedAt + this.#gapMillis);
    if (this.#closed || typeof this.#source === "string") return;
    if (this.#timer !== undefined && this.#timer.due <= due) return;
    this.#timer?.cancel();
    this.#timer = { due, cancel: this.#environment.after(due - now, () => void this.#renew()) };
  }

  /** The timer stays set until the renewal ends, so that only one renewal runs at a time. */
  async #renew(): Promise<void> {
    const before = this.token;
    try {
      const token = await obtain(this.#source);
      // Edit IDs are scoped to a subject, so an edit resent by another subject would be applied
      // twice.
      if (claimsOf(token).sub !== this.subject) {
        throw new Error(`the new token is not ${this.subject}'s; another user needs a new client`);
      }
      this.token = token;
      this.#name = claimsOf(token).name;
    } catch (error) {
      this.#setProblem(error instanceof Error ? error.message : String(error));
    }
    this.#timer = undefined;
    this.#gapMillis = Math.min(2 * this.#gapMillis, MAX_GAP_MILLIS);
    this.#askedAt = this.#environment.now();
    if (this.token === before) this.#renewWithin(0);
    else this.onChange();
    for (const wake of this.#awaitingRenewal) wake();
  }

  #setProblem(problem: string | undefined): void {
    if (problem !== this.problem) {
      this.problem = problem;
      this.onChange();
    }
  }
}

async function obtain(source: TokenSource): Promise<string> {
  return typeof source === "string" ? source : source();
}

function claimsOf(token: string): { sub: string; exp: number; name: string | undefined } {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
    const { sub, exp, name } = JSON.parse(new TextDecoder().decode(bytes));
    if (typeof sub === "string" && typeof exp === "number") {
      return { sub, exp, name: typeof name === "string" ? name : undefined };
    }
  } catch {
    // The error is reported below.
  }
  throw new Error("this is not a Tessera token; get one from `tessera token`");
}
