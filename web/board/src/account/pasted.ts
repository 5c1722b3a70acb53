/** Tokens that the user pastes, or that come in the address. */

import { parseToken } from "../shell/session.ts";
import type { TokenSupply } from "./account.ts";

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

/** Takes a token from the address's fragment, which no server sees, and out of the address bar. */
export function takeTokenFromAddress(): string | undefined {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const offered = fragment.get("token");
  if (offered === null) return undefined;
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
  return offered;
}

/** Anybody can send a link, so its token does not replace another user's in later tabs. */
export function acceptLinkedToken(token: string): void {
  const latest = parseToken(localStorage.getItem(KEY) ?? "");
  const isAnotherUser = latest !== undefined && latest.subject !== parseToken(token)?.subject;
  if (isAnotherUser && latest.expiry > Date.now() / 1000) sessionStorage.setItem(KEY, token);
  else paste(token);
}
