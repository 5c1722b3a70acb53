/** Prepares a request of the HTTP API, so that no server misreads it and no late copy does harm. */

import { lackOf } from "./features.ts";
import type { Fleet } from "./fleet.ts";
import { send } from "./http.ts";
import { TesseraError } from "./wire.ts";

/** The requests whose parameters release 7e778559 ignores, with the features that they need. */
const NEEDS = [
  [/^GET \/v1\/boards\/[^/?]+\?(.*&)?(seq|asOf|format)=/, "past"],
  [/^GET \/v1\/boards\/[^/?]+\/history\?(.*&)?(since|until|subject|item)=/, "past"],
  [/^GET \/v1\/boards\?./, "listing"],
  [/^DELETE \/v1\/boards\/(?!.*purge=true)/, "undelete"],
] as const;

const OF_FLEET =
  /^(DELETE .*purge=true|POST \/v1\/(boards\/[^/]+\/resize|servers\/[^/]+\/(drain|undrain|remove)|replacement\/))/;
const OF_BOARD =
  /^(?:DELETE (\/v1\/boards\/[^/?]+)|(?:PATCH|PUT|POST) (\/v1\/boards\/[^/?]+)\/(?:labels|retention|undelete))/;

/** Gives the path for all attempts at a request, or throws a `TesseraError` if it must not be sent. */
export async function guarded(fleet: Fleet, path: string, init?: RequestInit): Promise<string> {
  const request = `${(init?.method ?? "GET").toUpperCase()} ${path}`;
  for (const [pattern, feature] of NEEDS) {
    const lack = pattern.test(request) ? await lackOf(fleet, feature) : undefined;
    if (lack) throw new TesseraError(lack);
  }
  const board = OF_BOARD.exec(request);
  const owner = OF_FLEET.test(request) ? "/v1" : (board?.[1] ?? board?.[2]);
  if (owner === undefined || /[?&]revision=/.test(path)) return path;
  const revision = await revisionOf(fleet, owner);
  return revision === undefined
    ? path
    : `${path}${path.includes("?") ? "&" : "?"}revision=${revision}`;
}

/**
 * A cluster before format 14 has no revisions. If there is none for another final reason, the request
 * gets one that is never valid, and its own answer says what is wrong.
 */
async function revisionOf(fleet: Fleet, owner: string): Promise<number | undefined> {
  const answer = await send(fleet, `${owner}/revision`);
  if (!("reason" in answer)) return (await answer.json()).revision;
  if (answer.status !== "invalid") throw new TesseraError(answer);
  return ["no_such_route", "not_possible"].includes(answer.reason) ? undefined : 0;
}

/** Gives a successful response, or throws a `TesseraError`. */
export async function demand(fleet: Fleet, path: string, init?: RequestInit): Promise<Response> {
  const answer = await send(fleet, await guarded(fleet, path, init), init);
  if ("reason" in answer) throw new TesseraError(answer);
  return answer;
}
