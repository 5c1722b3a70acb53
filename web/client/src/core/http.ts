/** The requests that only the HTTP API has. Each is repeated for as long as the patience lasts. */

import { CLOSED, type Fleet } from "./fleet.ts";
import { type Answer, type Denial, isRetryable, isTokenProblem, type Verdict } from "./wire.ts";

type Failure = Denial | Extract<Verdict, { status: "rejected" }>;

const UNREACHABLE = {
  status: "unknown",
  reason: "unreachable",
  message: "no server answers",
} as const;

export function json(method: string, body: object): RequestInit {
  return { method, body: JSON.stringify(body) };
}

/** Gives a successful response, or else the last failure. */
export async function send(fleet: Fleet, path: string, init?: RequestInit) {
  const deadline = fleet.environment.now() + fleet.settings.patienceMs;
  const retries = fleet.retries(deadline);
  for (;;) {
    const response = await fleet.fetch(path, init).catch(() => undefined);
    if (response?.ok) return response;
    const answer = await failureIn(response);
    if (!isRetryable(answer) || fleet.closed || fleet.environment.now() > deadline) return answer;
    await retries.pause(answer.retryAfterMs);
  }
}

/** Makes one attempt at a revert, and answers as the WebSocket does for any other edit. */
export async function postRevert(
  fleet: Fleet,
  board: string,
  body: object,
  onDoubt: () => void,
): Promise<Answer<Verdict>> {
  if (fleet.closed) return CLOSED;
  const response = await fleet
    .fetch(pathOf(board, "/revert"), json("POST", body), onDoubt)
    .catch(() => undefined);
  if (response?.ok) return response.json().catch(() => UNREACHABLE);
  const answer = await failureIn(response);
  const mayPass = answer.status === "invalid" && isTokenProblem(answer) && fleet.awaitsToken();
  return mayPass ? { ...answer, status: "refused" } : answer;
}

/** A proxy's error page has no reason. */
async function failureIn(response: Response | undefined): Promise<Failure> {
  const body = await response?.json().catch(() => undefined);
  return body?.reason ? body : UNREACHABLE;
}

export function pathOf(board: string, rest: string, parameters: object = {}): string {
  return `/v1/boards/${encodeURIComponent(board)}${rest}${queryOf(parameters)}`;
}

/** An array gives its parameter once for each item. */
export function queryOf(parameters: object): string {
  const query = Object.entries(parameters)
    .flatMap(([name, value]) =>
      [value ?? []].flat().map((it) => `${name}=${encodeURIComponent(it)}`),
    )
    .join("&");
  return query && `?${query}`;
}
