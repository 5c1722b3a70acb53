import { useState } from "react";
import logo from "./logo.svg";
import { parseToken, signIn } from "./session.ts";

export function SignIn({ problem }: { problem?: string | undefined }) {
  const [token, setToken] = useState("");
  return (
    <main className="sign-in">
      <form
        onSubmit={(event) => {
          event.preventDefault();
          signIn(token);
        }}
      >
        <img src={logo} alt="" width={40} height={40} />
        <h1>Sign in to Tessera</h1>
        <p>
          Open the address that <code>./tessera dev</code> prints, or paste a token from{" "}
          <code>./tessera token</code>.
        </p>
        {problem && (
          <p className="notice bad" role="alert">
            {problem}
          </p>
        )}
        <label className="field">
          Token
          <input type="password" value={token} onChange={(e) => setToken(e.target.value.trim())} />
        </label>
        <button type="submit" className="button primary" disabled={!parseToken(token)}>
          Sign in
        </button>
      </form>
    </main>
  );
}
