import { connect, indexedDbStore } from "@tessera/client";
import { TesseraProvider } from "@tessera/client/react";
import { createRoot } from "react-dom/client";
import { App } from "./shell/App.tsx";
import { SignIn } from "./shell/SignIn.tsx";
import { servers, takeSession } from "./shell/session.ts";
import { restoreTheme } from "./shell/theme.ts";
import "./styles/base.css";
import "./styles/shell.css";
import "./styles/plan.css";
import "./styles/chart.css";
import "./styles/fleet.css";

async function start() {
  const session = takeSession();
  if (session === undefined) return <SignIn />;
  const client = await connect({
    servers,
    discover: false, // The page's security policy lets it reach these servers and no others.
    token: session.token,
    store: indexedDbStore(),
  });
  return (
    <TesseraProvider client={client}>
      <App session={session} restored={client.unanswered.current()} />
    </TesseraProvider>
  );
}

// Pasting another user's address into this tab changes only the fragment, and loads nothing.
addEventListener("hashchange", () => /[#&]token=/.test(location.hash) && location.reload());

restoreTheme();
const root = createRoot(document.getElementById("root") as HTMLElement);
start().then(
  (page) => root.render(page),
  (failure) => root.render(<SignIn problem={String(failure)} />),
);

// Browsers offer this on HTTPS and localhost only. Without it, a reload needs this very server.
if (import.meta.env.PROD) navigator.serviceWorker?.register("/offline.js").catch(() => {});
