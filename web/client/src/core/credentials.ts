import type { Environment } from "./environment.ts";

export type TokenSource = string | (() => string | Promise<string>);

/** A token is renewed when this much of the life that it had at first sight is left. */
const RENEW_AT_SHARE_LEFT = 0.25;
/** Between two calls of the source. It doubles until a server has accepted a new token. */
const MIN_GAP_MILLIS = 500;
const MAX_GAP_MILLIS = 16_000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

/** The current token, and its renewal: before it expires, and whenever a server turns it down. */
export class Credentials {
  readonly subject: string;
  token: string;
  /** Why there is no good token, if there is none. */
  trouble: string | undefined;
  onChange = () => {};

  readonly #environment: Environment;
  readonly #source: TokenSource;
  #timer: { readonly due: number; readonly cancel: () => void } | undefined;
  #askedAt = Number.NEGATIVE_INFINITY;
  #gapMillis = MIN_GAP_MILLIS;
  #accepted: string | undefined;
  #closed = false;

  static async from(environment: Environment, source: TokenSource): Promise<Credentials> {
    return new Credentials(environment, source, await obtain(source));
  }

  private constructor(environment: Environment, source: TokenSource, token: string) {
    this.#environment = environment;
    this.#source = source;
    this.token = token;
    this.subject = claimsOf(token).sub;
  }

  /** The token's life is measured by the server's clock, since the user's may be hours off. */
  onAccepted(token: string, serverMillis: number): void {
    if (token !== this.token) return;
    if (token !== this.#accepted) this.#gapMillis = MIN_GAP_MILLIS;
    this.#accepted = token;
    this.#setTrouble(undefined);
    this.#renewWithin((claimsOf(token).exp * 1_000 - serverMillis) * (1 - RENEW_AT_SHARE_LEFT));
  }

  onTurnedDown(token: string, message: string): void {
    if (token !== this.token) return;
    this.#setTrouble(message);
    this.#renewWithin(0);
  }

  close(): void {
    this.#closed = true;
    this.#timer?.cancel();
  }

  #renewWithin(millis: number): void {
    const now = this.#environment.now();
    const due = Math.max(now + Math.min(millis, MAX_TIMER_MILLIS), this.#askedAt + this.#gapMillis);
    if (this.#closed || typeof this.#source === "string") return;
    if (this.#timer !== undefined && this.#timer.due <= due) return;
    this.#timer?.cancel();
    this.#timer = { due, cancel: this.#environment.after(due - now, () => void this.#renew()) };
  }

  /** Its timer stays in place until it ends, so that there is one renewal at a time. */
  async #renew(): Promise<void> {
    const before = this.token;
    try {
      const token = await obtain(this.#source);
      // An edit's name is private to a subject: resent by another, it would be applied again.
      if (claimsOf(token).sub !== this.subject) {
        throw new Error(`the new token is not ${this.subject}'s; another user needs a new client`);
      }
      this.token = token;
    } catch (error) {
      this.#setTrouble(error instanceof Error ? error.message : String(error));
    }
    this.#timer = undefined;
    this.#gapMillis = Math.min(2 * this.#gapMillis, MAX_GAP_MILLIS);
    this.#askedAt = this.#environment.now();
    if (this.token === before) this.#renewWithin(0);
    else this.onChange();
  }

  #setTrouble(trouble: string | undefined): void {
    if (trouble !== this.trouble) {
      this.trouble = trouble;
      this.onChange();
    }
  }
}

async function obtain(source: TokenSource): Promise<string> {
  return typeof source === "string" ? source : source();
}

function claimsOf(token: string): { sub: string; exp: number } {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
    const { sub, exp } = JSON.parse(new TextDecoder().decode(bytes));
    if (typeof sub === "string" && typeof exp === "number") return { sub, exp };
  } catch {
    // Told below.
  }
  throw new Error("this is not a Tessera token; get one from `tessera token`");
}
