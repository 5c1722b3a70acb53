/** Builds and parses the server's rejection messages for berth plan edits. */

import type { Conflict, Thing } from "../../core/model.ts";
import type { Call } from "./plan.ts";

export type Kind = "berth" | "crane";

const call = (id: string): Thing => ({ kind: "call", id });

export function exists(kind: Kind | "call", id: string): Conflict {
  return {
    reason: "exists",
    message: `${kind} '${id}' is on the board already`,
    hit: [{ kind, id }],
  };
}

export function missing(kind: Kind | "call", id: string): Conflict {
  return { reason: "missing", message: `${kind} '${id}' is not on the board`, hit: [{ kind, id }] };
}

export function changed(id: string, how: string): Conflict {
  return { reason: "changed", message: `call '${id}' ${how}`, hit: [call(id)] };
}

export function quayChanged(what: Kind | "timeZone"): Conflict {
  const subject = what === "timeZone" ? "the time zone has" : `the ${what}s have`;
  return { reason: "changed", message: `${subject} been changed since`, hit: [] };
}

export function reused(kind: Kind, name: string): Conflict {
  const guard = kind === "berth" ? "ifBerths" : "ifCranes";
  const message = `${kind} '${name}' had its name from another, so an edit that uses it needs ${guard}`;
  return { reason: "changed", message, hit: [{ kind, id: name }] };
}

export function badWindow({ id, start, end }: Call): Conflict {
  const message = `call '${id}' must start before it ends: [${start}, ${end})`;
  return { reason: "bad_window", message, hit: [call(id)] };
}

export function unequipped(id: string, kind: Kind, name: string): Conflict {
  const message = `call '${id}' needs ${kind} '${name}', which the board would lack`;
  return { reason: "unequipped", message, hit: [call(id), { kind, id: name }] };
}

export function overlap(mine: Call, kind: Kind, name: string, other: Call): Conflict {
  const when = `[${Math.max(mine.start, other.start)}, ${Math.min(mine.end, other.end)})`;
  const message = `calls '${mine.id}' and '${other.id}' would both hold ${kind} '${name}' over ${when}`;
  return { reason: "overlap", message, hit: [call(other.id), { kind, id: name }] };
}

/**
 * Parses the conflict from the server's message, since the local copy may be behind or ahead of
 * the state that caused it. A test against real servers checks that both use the same wording.
 */
export function explain(reason: string, message: string): Conflict {
  const pair =
    /^calls '.*' and '(.*)' would both hold (berth|crane) '(.*)' over /s.exec(message) ??
    /^call '(.*)' needs (berth|crane) '(.*)', which /s.exec(message);
  if (pair) {
    const [, other = "", kind = "", id = ""] = pair;
    return { reason, message, hit: [call(other), { kind, id }] };
  }
  const [, kind, id] = /^(call|berth|crane) '(.*)' (?:is|had|must) /s.exec(message) ?? [];
  return { reason, message, hit: kind && id ? [{ kind, id }] : [] };
}
