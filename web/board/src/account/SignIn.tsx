import { useState } from "react";
import logo from "../shell/logo.svg";
import { paste } from "./pasted.ts";
import { provider } from "./provider.ts";
import { TokenForm } from "./TokenForm.tsx";

export function SignIn({ problem }: { problem?: string | undefined }) {
  const [failure, setFailure] = useState<string>();
  const byToken = (
    <TokenForm
      onToken={(token) => {
        paste(token);
        location.reload();
      }}
    />
  );
  const signIn = () =>
    isSecureContext
      ? provider
          ?.signIn()
          .catch(({ message }) => setFailure(`The identity provider cannot be reached: ${message}`))
      : setFailure("Browsers allow this only on a page that is served over HTTPS.");
  return (
    <main className="sign-in">
      <div>
        <img src={logo} alt="" width={40} height={40} />
        <h1>Sign in to Tessera</h1>
        {(failure ?? problem) && (
          <p className="notice bad" role="alert">
            {failure ?? problem}
          </p>
        )}
        {provider ? (
          <>
            <button type="button" className="button primary" onClick={signIn}>
              Sign in with your account
            </button>
            <details>
              <summary>Use a token instead</summary>
              {byToken}
            </details>
          </>
        ) : (
          <>
            <p>
              Open the address that <code>./tessera dev</code> prints, or paste a token from{" "}
              <code>./tessera token</code>.
            </p>
            {byToken}
          </>
        )}
      </div>
    </main>
  );
}
