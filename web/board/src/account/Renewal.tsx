import { useConnection, useObservable } from "@tessera/client/react";
import { KeyRound, X } from "lucide-react";
import { useState } from "react";
import { zoneOf } from "../chart/time.ts";
import { useNow } from "../shell/hooks.ts";
import { Dialog, IconButton } from "../shell/widgets.tsx";
import type { Account } from "./account.ts";
import { paste } from "./pasted.ts";
import { provider } from "./provider.ts";
import { TokenForm } from "./TokenForm.tsx";

/** Says so if the token cannot be renewed, and offers a way to sign in that keeps the page. */
export function Renewal({ account }: { account: Account }) {
  const { session, needsUser } = useObservable(account);
  const { unauthorized } = useConnection();
  const now = useNow();
  const [pasting, setPasting] = useState(false);
  const [failure, setFailure] = useState<string>();
  if (!needsUser && !unauthorized) return null;

  function signInAgain() {
    setFailure(undefined);
    if (account.supply.kind === "pasted") setPasting(true);
    else
      provider?.signInAgain().catch(({ message }) => setFailure(`That did not work: ${message}.`));
  }

  const headline = !needsUser
    ? `Your sign-in is being renewed: ${unauthorized}.`
    : unauthorized || session.expiry < now
      ? "Your sign-in has ended."
      : `Your sign-in ends on ${zoneOf(undefined).moment(session.expiry)}, your time.`;
  return (
    <div className="notice warn banner">
      <KeyRound size={16} />
      <div role="status">
        <b>{headline}</b> {failure ?? "Your typing and pending edits are kept."}
      </div>
      <button type="button" className="button" onClick={signInAgain}>
        Sign in again
      </button>
      {pasting && (
        <Dialog label="Sign in again" onClose={() => setPasting(false)}>
          <header>
            <h2>Paste a new token</h2>
            <IconButton icon={X} label="Close" onClick={() => setPasting(false)} />
          </header>
          <TokenForm
            onToken={(token) => {
              paste(token);
              setPasting(false);
            }}
          />
        </Dialog>
      )}
    </div>
  );
}
