/** Turns the rows of the quay's form into one edit. */

import {
  amend,
  changesBetween,
  mergeLists,
  type Plan,
  type PlanOp,
  reequip,
} from "@tessera/client/berth-plan";
import { NAME_BYTES, tooLong } from "./limits.ts";

/** A berth or crane in the form. */
export interface Row {
  readonly key: number;
  /** Its name in the plan, unless it is new. */
  readonly was?: string;
  readonly name: string;
}

export interface QuayDraft {
  readonly berths: readonly Row[];
  readonly cranes: readonly Row[];
  readonly timeZone: string;
}

export function draftOf({ berths, cranes, timeZone = "" }: Plan): QuayDraft {
  const rows = (names: readonly string[]) => names.map((name, key) => ({ key, was: name, name }));
  return { berths: rows(berths), cranes: rows(cranes), timeZone };
}

/** Only a name that has been typed is trimmed. */
export const savedName = ({ was, name }: Row) => (name === was ? name : name.trim());

const namesOf = (rows: readonly Row[]) => rows.map(savedName);

/** Returns what must be put right before the draft can be saved, if anything. */
export function problemWith(draft: QuayDraft): string | undefined {
  for (const [noun, rows] of [
    ["berth", draft.berths],
    ["crane", draft.cranes],
  ] as const) {
    const names = namesOf(rows);
    if (names.includes("")) return `Every ${noun} needs a name.`;
    const excess = names
      .map((name, i) => tooLong(`The name of ${noun} ${i + 1}`, name, NAME_BYTES))
      .find(Boolean);
    if (excess) return excess;
    const repeated = names.find((name, index) => names.indexOf(name) < index);
    if (repeated) return `Two ${noun}s are called ${repeated}.`;
  }
  return undefined;
}

/**
 * Returns the operations that make the changes of a draft, or undefined if a colleague has changed
 * the same things. Calls follow a renamed berth or crane.
 *
 * @param base the plan when the form was opened. Only changes from it are sent, so that what a
 * colleague has done since is kept.
 */
export function opsFor(draft: QuayDraft, base: Plan, now: Plan): PlanOp[] | undefined {
  const calls = [...now.calls.values()];
  const berths = listFor(
    draft.berths,
    base.berths,
    now.berths,
    calls.map((call) => call.berth),
  );
  const cranes = listFor(
    draft.cranes,
    base.cranes,
    now.cranes,
    calls.flatMap((call) => call.cranes),
  );
  if (!berths || !cranes) return undefined;
  const ops: PlanOp[] = reequip(
    now,
    { berths: berths.names, cranes: cranes.names },
    { berths: berths.reused, cranes: cranes.reused },
  );
  const { timeZone } = draft;
  if (timeZone !== (base.timeZone ?? "") && timeZone !== (now.timeZone ?? "")) {
    if (now.timeZone !== base.timeZone) return undefined;
    ops.push({ op: "equip", timeZone, ifTimeZone: now.timeZone ?? "" });
  }
  const [berthOf, craneOf] = [renaming(draft.berths), renaming(draft.cranes)];
  for (const call of calls) {
    const renamed = { ...call, berth: berthOf(call.berth), cranes: call.cranes.map(craneOf) };
    const set = changesBetween(call, renamed);
    if (Object.keys(set).length > 0) ops.push(amend(call, set));
  }
  return ops;
}

/** Rows are merged under their old names, so that a renamed one stays where a colleague put it. */
function listFor(
  rows: readonly Row[],
  base: readonly string[],
  now: readonly string[],
  inUse: readonly string[],
) {
  // No name is this long, so a new row cannot be mistaken for something in the plan.
  const idOf = ({ was, key }: Row) => was ?? String(key).padStart(65);
  const ids = mergeLists(base, rows.map(idOf), now);
  const isRenamedInVain = (row: Row) =>
    row.was !== undefined && row.was !== savedName(row) && !now.includes(row.was);
  if (!ids || rows.some(isRenamedInVain)) return undefined;
  const nameOf = renaming(rows, idOf);
  const names = ids.map(nameOf);
  const reused = names.filter((name, index) => name !== ids[index] && now.includes(name));
  // A colleague has given a call to something that the form removes.
  if (inUse.some((name) => !ids.includes(name))) return undefined;
  return new Set(names).size === names.length ? { names, reused } : undefined;
}

function renaming(rows: readonly Row[], idOf = (row: Row) => row.was): (name: string) => string {
  const names = new Map(rows.map((row) => [idOf(row), savedName(row)]));
  return (name) => names.get(name) ?? name;
}

/** Suggests the name that follows the last one: "B7" after "B6". */
export function nextName(rows: readonly Row[], first: string): string {
  const last = rows.at(-1)?.name;
  if (last === undefined) return first;
  const next = last.replace(/\d+$/, (digits) =>
    String(Number(digits) + 1).padStart(digits.length, "0"),
  );
  return namesOf(rows).includes(next) ? "" : next;
}
