/** Signs in by OpenID Connect: the authorization code flow with PKCE, and refresh tokens. */

import { type IDBPDatabase, openDB } from "idb";
import { ErrorResponse, type StateStore, UserManager } from "oidc-client-ts";
import { home, setting } from "../shell/session.ts";
import type { TokenSupply } from "./account.ts";
import { forgetPasted } from "./pasted.ts";

const SHARED = "tessera.sign-in";

/** All of a browser's tabs share one sign-in. */
export class Provider implements TokenSupply {
  readonly kind = "provider";
  readonly #users: UserManager;
  readonly #tabs = new BroadcastChannel(SHARED);
  #onSignedIn = () => {};

  constructor(issuer: string, client: string, scope: string) {
    this.#users = new UserManager({
      authority: issuer,
      client_id: client,
      scope,
      redirect_uri: home,
      post_logout_redirect_uri: home,
      automaticSilentRenew: false, // The client knows when to renew, by the servers' clock.
      requestTimeoutInSeconds: 10,
      userStore: sharedStore(),
    });
    this.#tabs.onmessage = ({ data }) => (data === "out" ? location.reload() : this.#onSignedIn());
    this.#users.events.addUserLoaded(() => {
      this.#tabs.postMessage("in");
      this.#onSignedIn();
    });
  }

  /** Whether this browser holds a sign-in that is valid, or that may be renewed. */
  async hasUser(): Promise<boolean> {
    const user = await this.#users.getUser();
    return user !== null && (!user.expired || user.refresh_token !== undefined);
  }

  /** Leaves for the provider, which returns to the boards that are open now. */
  signIn(): Promise<void> {
    return this.#users.signinRedirect({ state: location.hash });
  }

  /** Signs in without leaving the page, so that what has been typed is kept. */
  async signInAgain(): Promise<void> {
    await this.#users.signinPopup({ popupAbortOnClose: false });
  }

  /** Completes a sign-in if the provider has just sent the browser back. */
  async completeSignIn(): Promise<"not_returning" | "signed_in" | "popup"> {
    if (!new URLSearchParams(location.search).has("state")) return "not_returning";
    const url = location.href;
    history.replaceState(null, "", home);
    const user = await this.#users.signinCallback(url);
    if (user === undefined) return "popup";
    forgetPasted();
    location.replace(String(user.state || "#"));
    return "signed_in";
  }

  /**
   * Tabs renew one at a time, and take each other's result. A provider that rotates refresh tokens
   * ends the whole sign-in if one of them is used twice.
   */
  async next(spent?: string): Promise<string | undefined> {
    if (!isSecureContext) return undefined;
    return await navigator.locks.request(SHARED, async () => {
      const user = await this.#users.getUser();
      if (user && !user.expired && user.access_token !== spent) return user.access_token;
      if (!user?.refresh_token) return undefined;
      try {
        return (await this.#users.signinSilent())?.access_token;
      } catch (failure) {
        if (failure instanceof ErrorResponse && failure.error === "invalid_grant") return undefined;
        throw new Error(`the identity provider did not renew it (${(failure as Error).message})`);
      }
    });
  }

  signedIn(): Promise<void> {
    return new Promise((resolve) => {
      this.#onSignedIn = resolve;
    });
  }

  /** Signs out here even if the provider cannot be reached, or lacks either endpoint. */
  async signOut(): Promise<void> {
    forgetPasted();
    const user = await navigator.locks.request(SHARED, async () => {
      await this.#users.revokeTokens(["refresh_token"]).catch(() => {});
      const last = await this.#users.getUser();
      await this.#users.removeUser();
      // The library's event for this comes twice, and each would make the other tabs reload.
      this.#tabs.postMessage("out");
      return last;
    });
    await this.#users
      .signoutRedirect({ id_token_hint: user?.id_token })
      .catch(() => location.reload());
  }
}

/** `localStorage` would not do, since a tab may read an old value even while it has the lock. */
function sharedStore(): StateStore {
  const get = async (key: string) => (await withDatabase((it) => it.get("users", key))) ?? null;
  return {
    get,
    set: async (key, value) => void (await withDatabase((it) => it.put("users", value, key))),
    async remove(key) {
      const value = await get(key);
      await withDatabase((it) => it.delete("users", key));
      return value;
    },
    getAllKeys: async () => (await withDatabase((it) => it.getAllKeys("users"))).map(String),
  };
}

/** A browser may close a connection at any time, so each operation has its own. */
async function withDatabase<T>(operation: (database: IDBPDatabase) => Promise<T>): Promise<T> {
  const database = await openDB(SHARED, 1, {
    upgrade: (created) => created.createObjectStore("users"),
  });
  return operation(database).finally(() => database.close());
}

const {
  issuer,
  client = "",
  scope = "",
} = Object.fromEntries(new URLSearchParams(setting("sign-in")));

/** Is undefined unless the server was started with `--sign-in-client`. */
export const provider = issuer === undefined ? undefined : new Provider(issuer, client, scope);
