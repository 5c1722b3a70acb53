/** Tokens that the user pastes, or that come in the address. */

import { parseToken } from "../shell/session.ts";
import type { TokenSupply } from "./account.ts";
import { refusalOf } from "./refusal.ts";

const KEY = "tessera.token";

let onPasted = () => {};
let signOuts: BroadcastChannel | undefined;

export const pastedTokens: TokenSupply = {
  kind: "pasted",
  async next(spent) {
    const token = sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY) ?? "";
    if (token === spent || parseToken(token) === undefined) return undefined;
    sessionStorage.setItem(KEY, token);
    signOuts ??= followSignOuts();
    return token;
  },
  signedIn: () =>
    new Promise((resolve) => {
      onPasted = resolve;
    }),
  async signOut() {
    signOuts?.postMessage(sessionStorage.getItem(KEY));
    forgetPasted();
    location.reload();
  },
};

/** A user who signs out in one tab is signed out in all that have the same token. */
function followSignOuts(): BroadcastChannel {
  const channel = new BroadcastChannel(KEY);
  channel.onmessage = ({ data }) => {
    if (data !== sessionStorage.getItem(KEY)) return;
    sessionStorage.removeItem(KEY);
    location.reload();
  };
  return channel;
}

/** Each tab keeps its own user; a new tab starts as the latest. */
export function paste(token: string): void {
  sessionStorage.setItem(KEY, token);
  localStorage.setItem(KEY, token);
  onPasted();
}

export function forgetPasted(): void {
  sessionStorage.removeItem(KEY);
  localStorage.removeItem(KEY);
}

/** The token in the address's fragment, which no server sees. */
export function linkedToken(): string | undefined {
  return new URLSearchParams(location.hash.slice(1)).get("token") ?? undefined;
}

export function takeTokenOutOfAddress(): void {
  const fragment = new URLSearchParams(location.hash.slice(1));
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
}

/** An old link does not sign out a user who has a token. */
export async function isWorthTaking(linked: string): Promise<boolean> {
  const held = sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY);
  return held === null || (linked !== held && (await refusalOf(linked)) === undefined);
}

/**
 * Anybody can send a link, so in later tabs its token replaces neither another user's nor one that
 * lasts longer, as long as that one works.
 */
export async function acceptLinkedToken(token: string): Promise<void> {
  const [latest, linked] = [localStorage.getItem(KEY) ?? "", token].map(parseToken);
  const isRenewal =
    latest && linked && latest.subject === linked.subject && latest.expiry <= linked.expiry;
  const isKept = latest && !isRenewal && (await refusalOf(latest.token)) === undefined;
  if (isKept) sessionStorage.setItem(KEY, token);
  else paste(token);
}
