import { HttpError, jsonOf } from "../shell/http.ts";
import { parseToken, servers } from "../shell/session.ts";

const ANSWER_MS = 5000;

/** Returns why a token is of no use, if it is not. The browser's clock decides only if no server does. */
export async function refusalOf(token: string): Promise<string | undefined> {
  const session = parseToken(token);
  if (session === undefined) return "it is not a token";
  const headers = { authorization: `Bearer ${token}` };
  const verdictOf = (url: string) =>
    jsonOf(fetch(`${url}/v1/cluster`, { headers, signal: AbortSignal.timeout(ANSWER_MS) })).then(
      () => undefined,
      (failure) => {
        if (failure instanceof HttpError && failure.status === 401) return failure.message;
        throw failure;
      },
    );
  return Promise.any(servers.map(verdictOf)).catch(() =>
    session.expiry < Date.now() / 1000 ? "it has expired" : undefined,
  );
}
