import type { Observable } from "@tessera/client";
import { parseToken, type Session } from "../shell/session.ts";

/** Where a user's tokens come from: an identity provider, or the user's own pasting. */
export interface TokenSupply {
  readonly kind: "provider" | "pasted";
  /**
   * Returns a token other than `spent`, or undefined if only the user can get one. It rejects if a
   * later attempt may succeed.
   */
  next(spent?: string): Promise<string | undefined>;
  /** Resolves when `next` may have a token again, because the user has signed in. */
  signedIn(): Promise<void>;
  signOut(): Promise<void>;
}

export interface AccountState {
  readonly session: Session;
  /** Whether the token cannot be renewed until the user signs in again. */
  readonly needsUser: boolean;
}

/** The signed-in user, across all renewals of their token. */
export class Account implements Observable<AccountState> {
  readonly supply: TokenSupply;
  readonly #listeners = new Set<() => void>();
  #state: AccountState;
  #isInUse = false;

  /** Returns undefined if nobody is signed in through this supply. */
  static async from(supply: TokenSupply): Promise<Account | undefined> {
    const token = await supply.next();
    return token === undefined ? undefined : new Account(supply, sessionOf(token));
  }

  private constructor(supply: TokenSupply, session: Session) {
    this.supply = supply;
    this.#state = { session, needsUser: false };
  }

  readonly current = () => this.#state;

  readonly subscribe = (listener: () => void) => {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  };

  /** The client's source of tokens. Every call after the first is a renewal. */
  readonly token = async (): Promise<string> => {
    if (this.#isInUse) await this.#renew();
    this.#isInUse = true;
    return this.#state.session.token;
  };

  async #renew(): Promise<void> {
    const { session: before } = this.#state;
    for (;;) {
      const signedIn = this.supply.signedIn();
      const token = await this.supply.next(before.token);
      if (token !== undefined) {
        const session = sessionOf(token);
        if (session.subject === before.subject) return this.#set({ session, needsUser: false });
        // Another user needs a new client. This user's pending edits stay in the store. If the user
        // declines to leave, the page waits for the next sign-in.
        location.reload();
      }
      this.#set({ session: before, needsUser: true });
      await signedIn;
    }
  }

  #set(state: AccountState): void {
    this.#state = state;
    for (const listener of this.#listeners) listener();
  }
}

function sessionOf(token: string): Session {
  const session = parseToken(token);
  if (session === undefined) throw new Error("The access token is not a JWT.");
  return session;
}
