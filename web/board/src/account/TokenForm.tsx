import { useState } from "react";
import { parseToken } from "../shell/session.ts";

export function TokenForm({ onToken }: { onToken(token: string): void }) {
  const [token, setToken] = useState("");
  return (
    <form
      className="token-form"
      onSubmit={(event) => {
        event.preventDefault();
        onToken(token);
      }}
    >
      <label className="field">
        Token
        <input type="password" value={token} onChange={(e) => setToken(e.target.value.trim())} />
      </label>
      <button type="submit" className="button primary" disabled={!parseToken(token)}>
        Sign in
      </button>
    </form>
  );
}
