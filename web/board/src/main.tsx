import { connect, indexedDbStore } from "@tessera/client";
import { TesseraProvider } from "@tessera/client/react";
import { createRoot } from "react-dom/client";
import { Account } from "./account/account.ts";
import {
  acceptLinkedToken,
  isWorthTaking,
  linkedToken,
  pastedTokens,
  takeTokenOutOfAddress,
} from "./account/pasted.ts";
import { provider } from "./account/provider.ts";
import { SignIn } from "./account/SignIn.tsx";
import { guardUnstored } from "./plan/unstored.ts";
import { App } from "./shell/App.tsx";
import { ignoreRepeats } from "./shell/repeats.ts";
import { servers } from "./shell/session.ts";
import { restoreTheme } from "./shell/theme.ts";
import "./styles/base.css";
import "./styles/shell.css";
import "./styles/plan.css";
import "./styles/catalog.css";
import "./styles/chart.css";
import "./styles/past.css";
import "./styles/fleet.css";

/** A link must not change the name on the edits of a planner who is signed in at the provider. */
async function signsIn(linked: string): Promise<boolean> {
  return !(await provider?.hasUser()) && (await isWorthTaking(linked));
}

async function start() {
  const linked = linkedToken();
  if (linked !== undefined) {
    takeTokenOutOfAddress();
    if (await signsIn(linked)) await acceptLinkedToken(linked);
  }
  if ((await provider?.completeSignIn()) === "popup") return null; // Its opener closes it.
  const account =
    (await Account.from(pastedTokens)) ?? (provider && (await Account.from(provider)));
  if (account === undefined) return <SignIn />;
  const client = await connect({
    servers,
    discover: false, // The page's security policy lets it reach these servers and no others.
    token: account.token,
    store: indexedDbStore(),
  });
  return (
    <TesseraProvider client={client}>
      <App
        account={account}
        restored={client.unanswered.current()}
        unstored={guardUnstored(client)}
      />
    </TesseraProvider>
  );
}

// Pasting another user's address into this tab changes only the fragment, and loads nothing.
addEventListener("hashchange", async () => {
  const linked = linkedToken();
  if (linked === undefined) return;
  if (await signsIn(linked)) location.reload();
  else takeTokenOutOfAddress();
});

restoreTheme();
ignoreRepeats();
const root = createRoot(document.getElementById("root") as HTMLElement);
start().then(
  (page) => root.render(page),
  (failure) => root.render(<SignIn problem={`You are not signed in: ${failure.message}`} />),
);

// Browsers offer this on HTTPS and localhost only. Without it, a reload needs this very server.
if (import.meta.env.PROD) navigator.serviceWorker?.register("offline.js").catch(() => {});
