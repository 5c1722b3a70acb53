/** The retry policy. It is the same as the Java client's, which docs/client.md explains. */
import { type Environment, sleep } from "./environment.ts";

/** The first retries are prompt: the likely cause is a failover, which waiting would prolong. */
const PROMPT_RETRIES = 2;
/** While little time has passed, the delay doubles at each failure between these bounds. */
const FIRST_DELAY_MILLIS = 10;
const EARLY_DELAY_MILLIS = 100;
const MAX_DELAY_MILLIS = 3_000;
/** A request's longer delays are at most a twentieth of the time since its first failure. */
const BRIEF_DELAY_MILLIS = 500;
const LONG_DELAY_DIVISOR = 20;

const MAX_GRACE_MILLIS = 600_000;

const MAX_TOKENS = 50;
const TOKENS_PER_SUCCESS = 0.2;
/** The time in which one token is added, whatever happens. */
const REFILL_MILLIS = 200;

/**
 * Exponential backoff with jitter. A delay is a sixth to a third of the time since the first
 * failure, so it prolongs an outage by at most a third.
 */
export class Backoff {
  failures = 0;
  readonly #environment: Environment;
  readonly #briefDelayMillis: number;
  #firstFailureAt = 0;

  /** @param briefDelayMillis the delay beyond which the growth is much slower */
  constructor(environment: Environment, briefDelayMillis = MAX_DELAY_MILLIS) {
    this.#environment = environment;
    this.#briefDelayMillis = briefDelayMillis;
  }

  get isPrompt(): boolean {
    return this.failures <= PROMPT_RETRIES;
  }

  get failingMillis(): number {
    return this.failures === 0 ? 0 : this.#environment.now() - this.#firstFailureAt;
  }

  /** Counts a failure, and returns the delay before the next attempt. */
  onFailure(retryAfterMs = 0): number {
    const now = this.#environment.now();
    if (this.failures++ === 0) this.#firstFailureAt = now;
    if (this.isPrompt && retryAfterMs === 0) return 0;
    const early = Math.min(EARLY_DELAY_MILLIS, FIRST_DELAY_MILLIS * 2 ** (this.failures - 1));
    const failingMillis = now - this.#firstFailureAt;
    const limit = Math.max(this.#briefDelayMillis, failingMillis / LONG_DELAY_DIVISOR);
    const half = Math.min(MAX_DELAY_MILLIS, limit, Math.max(early, failingMillis / 3)) / 2;
    return Math.max(retryAfterMs, half) + half * this.#environment.random();
  }
}

/**
 * A token bucket for all of a client's resends. A resend takes a token and returns it if it
 * succeeds, so only failed resends are limited, and a backlog drains at the servers' speed.
 */
export class RetryBudget {
  readonly #environment: Environment;
  /** These go first, so that a failover does not wait behind boards that have long been down. */
  readonly #prompt: (() => void)[] = [];
  readonly #others: (() => void)[] = [];
  #tokens = MAX_TOKENS;
  #refilledAt: number;
  #cancelTick: (() => void) | undefined;
  #closed = false;

  constructor(environment: Environment) {
    this.#environment = environment;
    this.#refilledAt = environment.now();
  }

  take(isPrompt: boolean): Promise<void> {
    return new Promise((grant) => {
      (isPrompt ? this.#prompt : this.#others).push(grant);
      this.#grant(0);
    });
  }

  onSuccess(wasResend: boolean): void {
    this.#grant(TOKENS_PER_SUCCESS + (wasResend ? 1 : 0));
  }

  /** Wakes every request, which then finds the client closed. */
  close(): void {
    this.#closed = true;
    this.#cancelTick?.();
    this.#grant(0);
  }

  #grant(deposit: number): void {
    const now = this.#environment.now();
    const refill = (now - this.#refilledAt) / REFILL_MILLIS;
    this.#tokens = Math.min(MAX_TOKENS, this.#tokens + deposit + refill);
    this.#refilledAt = now;
    while (this.#tokens >= 1 || this.#closed) {
      const next = this.#prompt.shift() ?? this.#others.shift();
      if (next === undefined) return;
      this.#tokens--;
      next();
    }
    if (this.#prompt.length + this.#others.length === 0) return;
    this.#cancelTick ??= this.#environment.after(REFILL_MILLIS, () => {
      this.#cancelTick = undefined;
      this.#grant(0);
    });
  }
}

/** Paces the attempts of one request. */
export class Retries {
  readonly #environment: Environment;
  readonly #budget: RetryBudget;
  readonly #backoff: Backoff;
  readonly #notBefore: () => number;
  readonly #deadline: number;
  #hasToken = false;
  /** Since when every attempt has been lost to a silent server. */
  #silentSince: number | undefined;

  /**
   * @param notBefore gives the time before which the client should not connect again
   * @param deadline a pause ends by then, so that a request that gives up does so on time
   */
  constructor(
    environment: Environment,
    budget: RetryBudget,
    notBefore: () => number,
    deadline = Number.POSITIVE_INFINITY,
  ) {
    this.#environment = environment;
    this.#budget = budget;
    this.#backoff = new Backoff(environment, BRIEF_DELAY_MILLIS);
    this.#notBefore = notBefore;
    this.#deadline = deadline;
  }

  get failures(): number {
    return this.#backoff.failures;
  }

  get failingMillis(): number {
    return this.#backoff.failingMillis;
  }

  /**
   * How long the next attempt's answer may take to arrive. The earlier ones may have been only
   * large, and on a slow link, so each attempt gets more time than all of those had.
   */
  get graceMillis(): number {
    const now = this.#environment.now();
    return Math.min(MAX_GRACE_MILLIS, 2 * (now - (this.#silentSince ?? now)));
  }

  /** Notes that an attempt was sent, and that its server then fell silent. */
  onSilence(): void {
    this.#silentSince ??= this.#environment.now();
  }

  /** Notes that a server has answered an attempt, if only with a refusal. */
  onHeard(): void {
    this.#silentSince = undefined;
  }

  /** Waits until the next attempt may be made. */
  async pause(retryAfterMs = 0): Promise<void> {
    const environment = this.#environment;
    let delay = this.#backoff.onFailure(retryAfterMs);
    const remaining = this.#deadline - environment.now();
    if (remaining > 0) delay = Math.min(delay, Math.max(retryAfterMs, remaining + 1));
    if (delay > 0) await sleep(environment, delay);
    await this.#budget.take(this.#backoff.isPrompt);
    this.#hasToken = true;
    const untilDial = this.#notBefore() - environment.now();
    if (untilDial > 0) await sleep(environment, untilDial);
  }

  /** A success is any answer other than `refused` and `unknown`. */
  onAnswer(isSuccess: boolean): void {
    if (isSuccess) this.#budget.onSuccess(this.#hasToken);
    this.#hasToken = false;
  }
}
