import { useState } from "react";
import { parseToken } from "../shell/session.ts";
import { refusalOf } from "./refusal.ts";

/** Passes on no token that the servers refuse, since it would replace one that may still work. */
export function TokenForm({ onToken }: { onToken(token: string): void }) {
  const [token, setToken] = useState("");
  const [refusal, setRefusal] = useState<string>();
  return (
    <form
      className="token-form"
      onSubmit={async (event) => {
        event.preventDefault();
        const reason = await refusalOf(token);
        setRefusal(reason);
        if (reason === undefined) onToken(token);
      }}
    >
      <label className="field">
        Token
        <input type="password" value={token} onChange={(e) => setToken(e.target.value.trim())} />
      </label>
      {refusal && (
        <p className="notice bad" role="alert">
          That token was not accepted: {refusal}
        </p>
      )}
      <button type="submit" className="button primary" disabled={!parseToken(token)}>
        Sign in
      </button>
    </form>
  );
}
