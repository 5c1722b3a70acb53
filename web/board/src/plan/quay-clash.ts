/** Keeps as much of the quay's form as possible when a colleague has changed the same things. */

import { mergeLists, type Plan, type Quay } from "@tessera/client/berth-plan";
import { nameOf } from "./describe.ts";
import type { QuayDraft, Row } from "./quay.ts";
import { keptIn, type Seen } from "./renames.ts";

/**
 * Returns the form as it would be if its changes had been made in a later view, and describes the
 * changes that no longer apply. A name that both planners have given appears twice, for this one to settle.
 */
export function carriedOver(draft: QuayDraft, from: Seen, to: Seen) {
  const [berths, cranes] = (["berths", "cranes"] as const).map((list) =>
    rowsIn(list, draft[list], from.state[list], to.state, keptIn(list, from, to)),
  ) as [Carried, Carried];
  const [was, now] = [from.state.timeZone ?? "", to.state.timeZone ?? ""];
  const isZoneLost = draft.timeZone !== was && now !== was && now !== draft.timeZone;
  return {
    draft: {
      berths: berths.rows,
      cranes: cranes.rows,
      timeZone: now === was ? draft.timeZone : now,
    },
    lost: [
      ...berths.lost,
      ...cranes.lost,
      ...(isZoneLost ? [`the time zone ${draft.timeZone}`.trim()] : []),
    ],
  };
}

/** Whether a name that the form renames or removes has since passed to another berth or crane. */
export function changesAnother(draft: QuayDraft, from: Seen, to: Seen): boolean {
  return (["berths", "cranes"] as const).some((list) => {
    const kept = keptIn(list, from, to);
    const isUntouched = (name: string) =>
      draft[list].some((row) => row.was === name && row.name.trim() === name);
    return from.state[list].some(
      (name) => !isUntouched(name) && to.state[list].includes(name) && !kept.has(name),
    );
  });
}

interface Carried {
  readonly rows: readonly Row[];
  readonly lost: readonly string[];
}

function rowsIn(
  list: keyof Quay,
  rows: readonly Row[],
  base: readonly string[],
  now: Plan,
  kept: ReadonlySet<string>,
): Carried {
  const lost: string[] = [];
  const calls = [...now.calls.values()];
  const userOf = (name: string) =>
    calls.find((call) => (list === "berths" ? call.berth === name : call.cranes.includes(name)));
  const names = new Map<string, string | undefined>(now[list].map((name) => [name, name]));
  for (const was of base) {
    const name = rows.find((row) => row.was === was)?.name.trim();
    if (name === was) continue;
    const fresh = now[list].filter((each) => !kept.has(each));
    const isDone = !now[list].includes(was) && (name ? fresh.includes(name) : fresh.length === 0);
    const user = name === undefined && kept.has(was) && userOf(was);
    if (user) lost.push(`removing ${was} (${nameOf(user)} would be left without it)`);
    else if (kept.has(was)) names.set(was, name);
    else if (!isDone)
      lost.push(name === undefined ? `removing ${was}` : `renaming ${was} to ${name}`);
  }

  const mine = rows.flatMap(({ was }) => was ?? []);
  const isReordered = base
    .filter((name) => mine.includes(name))
    .some((name, i) => name !== mine[i]);
  const order = isReordered ? mergeLists(base, mine, now[list]) : now[list];
  if (order === undefined) lost.push(`the order of the ${list}`);
  const carried: Omit<Row, "key">[] = [...new Set([...(order ?? []), ...now[list]])].flatMap(
    (was) => {
      const name = names.get(was);
      return name === undefined ? [] : { was, name };
    },
  );

  // A new row stays ahead of the row that it was put before, or else at its place.
  for (const [index, row] of rows.entries()) {
    if (row.was !== undefined) continue;
    const next = rows.slice(index).find(({ was }) => was !== undefined)?.was;
    const place = carried.findIndex(({ was }) => was === next && kept.has(was ?? ""));
    carried.splice(next === undefined ? carried.length : place < 0 ? index : place, 0, {
      name: row.name,
    });
  }
  return { rows: carried.map((row, key) => ({ ...row, key })), lost };
}
