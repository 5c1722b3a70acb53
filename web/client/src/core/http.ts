/** The requests that only the HTTP API has. Each is repeated for as long as the patience lasts. */

import type { Fleet } from "./fleet.ts";
import { type Denial, isRetryable, TesseraError, type Verdict } from "./wire.ts";

type Failure = Denial | Extract<Verdict, { status: "rejected" }>;

export const UNREACHABLE = {
  status: "unknown",
  reason: "unreachable",
  message: "no server answers",
} as const;

export function json(method: string, body: object): RequestInit {
  return { method, body: JSON.stringify(body) };
}

/** Gives a successful response, or throws a `TesseraError`. */
export async function demand(fleet: Fleet, path: string, init?: RequestInit): Promise<Response> {
  const { answer } = await send(fleet, path, init);
  if ("reason" in answer) throw new TesseraError(answer);
  return answer;
}

export async function send(fleet: Fleet, path: string, init?: RequestInit) {
  const deadline = fleet.environment.now() + fleet.settings.patienceMs;
  const retries = fleet.retries(deadline);
  let isInDoubt = false;
  const onDoubt = () => {
    isInDoubt = true;
  };
  for (;;) {
    const response = await fleet.fetch(path, init, onDoubt).catch(() => undefined);
    if (response?.ok) return { answer: response, isInDoubt };
    const answer = await failureIn(response);
    if (answer.status === "unknown") onDoubt();
    if (!isRetryable(answer) || fleet.closed || fleet.environment.now() > deadline) {
      return { answer, isInDoubt };
    }
    await retries.pause(answer.retryAfterMs);
  }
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
