/** The requests that only the HTTP API has. They are routed and repeated like all others. */

import { exchange } from "./exchange.ts";
import { CLOSED, type Fleet } from "./fleet.ts";
import type { Retries } from "./retry.ts";
import {
  type Answer,
  type Denial,
  isRetryable,
  isTokenProblem,
  type Ok,
  TesseraError,
  type Verdict,
} from "./wire.ts";

/** All requests over HTTP share one route. No board has this name. */
const ROUTE = "/";
/** How many servers `fetchFromAny` tries, and how many of them may refuse. */
const MAX_SERVERS = 8;
const MAX_REFUSALS = 3;
const FURTHER_OPINIONS = 2;

type Fetched = Ok<{ readonly response: Response }>;
type Attempt = Answer<Fetched> & {
  readonly response?: Response;
  readonly error?: unknown;
};

const UNREACHABLE: Denial = {
  status: "unknown",
  reason: "unreachable",
  message: "no server answers",
};

export function json(method: string, body: object): RequestInit {
  return { method, body: JSON.stringify(body) };
}

/** Gives a successful response, or else the last failure. */
export async function send(
  fleet: Fleet,
  path: string,
  init: RequestInit = {},
): Promise<Response | Denial> {
  const answer = await fleet.repeat<Fetched>((retries) => attempt(fleet, path, init, retries));
  return answer.status === "ok" ? answer.response : answer;
}

/** Asks up to two more servers while the answer is only partial. */
export async function getWhole<T>(
  fleet: Fleet,
  get: () => Promise<T>,
  isPartial: (answer: T) => boolean,
): Promise<T> {
  for (let opinions = 0; ; opinions++) {
    const answer = await get();
    if (!isPartial(answer) || opinions === FURTHER_OPINIONS || fleet.closed) return answer;
    fleet.moveOn(ROUTE, fleet.linkFor(ROUTE));
  }
}

/** Makes one attempt at a revert, and answers as the WebSocket does for any other edit. */
export async function postRevert(
  fleet: Fleet,
  board: string,
  body: object,
  retries: Retries,
): Promise<Answer<Verdict>> {
  // A failed `fetch` does not tell whether anything was sent, and so would leave the edit in doubt.
  if (fleet.closed || fleet.linkFor(ROUTE).health !== "ready") {
    const pong = await fleet.ask<Ok<object>>(ROUTE, { type: "ping" }, retries);
    if (pong.status !== "ok") return isRetryable(pong) ? { ...pong, status: "refused" } : pong;
  }
  const answer = await attempt(fleet, pathOf(board, "/revert"), json("POST", body), retries);
  return answer.status === "ok" ? answer.response.json().catch(() => UNREACHABLE) : answer;
}

/** Like `fetch`, but it leaves a server that fails, and replaces a token that is turned down. */
export async function fetchFromAny(
  fleet: Fleet,
  path: string,
  init: RequestInit = {},
): Promise<Response> {
  const retries = fleet.retries();
  let isTokenNew = false;
  for (let servers = 1, refusals = 0; ; servers++) {
    const { token } = fleet.credentials;
    const isLast = servers >= Math.min(fleet.serverCount, MAX_SERVERS);
    const answer = await attempt(fleet, path, init, retries, isLast);
    const { response } = answer;
    if (response?.status === 401 && !isTokenNew) {
      isTokenNew = await fleet.credentials.replace(token);
      if (isTokenNew) continue;
    }
    if (response && (response.status < 502 || isLast || ++refusals === MAX_REFUSALS))
      return response;
    if (isLast || fleet.closed) throw answer.error ?? new TesseraError(answer as Denial);
  }
}

/** @param isLast has the server awaited although its link is silent */
function attempt(
  fleet: Fleet,
  path: string,
  init: RequestInit,
  retries: Retries,
  isLast = false,
): Promise<Attempt> {
  return fleet.attempt<Fetched>(ROUTE, retries, async (link): Promise<Attempt> => {
    const { token } = fleet.credentials;
    const headers = new Headers(init.headers);
    headers.set("Authorization", `Bearer ${token}`);
    const graceMillis = isLast ? Number.POSITIVE_INFINITY : retries.graceMillis;
    let response: Response;
    try {
      response = await exchange(fleet, link, path, { ...init, headers }, graceMillis);
    } catch (error) {
      if (init.signal?.aborted) throw error;
      return fleet.closed ? { ...CLOSED, status: "unknown" } : { ...UNREACHABLE, error };
    }
    if (response.ok) return { status: "ok", response };
    const body = await response
      .clone()
      .json()
      .catch(() => undefined);
    // A proxy's error page has no reason, and the proxy may have passed the request on.
    if (!body?.reason) return { ...UNREACHABLE, response };
    if (body.status !== "invalid" || !isTokenProblem(body)) return { ...body, response };
    // It has had no effect, and another token or another server may do.
    void fleet.credentials.replace(token);
    return { ...body, status: "refused", response };
  });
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
