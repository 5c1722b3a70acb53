/** Describes calls and edits in text for the user. */

import type { Edit } from "@tessera/client";
import {
  type Call,
  isQuayGuard,
  type Plan,
  type PlanOp,
  reusedBy,
} from "@tessera/client/berth-plan";
import { type Zone, zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { count } from "../shell/widgets.tsx";

export function nameOf(call: { readonly vessel?: string; readonly note?: string }): string {
  return call.vessel || (call.note ? `Closed: ${call.note.slice(0, 60)}` : "Closed");
}

export function namesIn(plan: Plan | undefined): (id: string) => string {
  return (id) => nameOf(plan?.calls.get(id) ?? { vessel: `call ${id}` });
}

/** "QC4–6" for a run of three or more. */
export function craneList(cranes: readonly string[]): string {
  const [, prefix = "", first = ""] = /^(\D*)(\d+)$/.exec(cranes[0] ?? "") ?? [];
  const isRun = cranes.every((crane, i) => crane === `${prefix}${Number(first) + i}`);
  return isRun && cranes.length > 2
    ? `${cranes[0]}–${Number(first) + cranes.length - 1}`
    : cranes.join(" ");
}

export function summaryOf(call: Call, zone: Zone): string {
  const cranes = call.cranes.length > 0 ? `cranes ${call.cranes.join(" ")}` : "no cranes";
  return `${nameOf(call)}, berth ${call.berth}, ${zone.moment(call.start)} to ${zone.moment(call.end)}, ${cranes}`;
}

export interface EditDescription {
  readonly verb: string;
  readonly what: string;
  readonly detail: string;
}

/** @param others the edit's other boards */
export function describeEdit(
  guardedOps: readonly PlanOp[],
  others: readonly string[],
  nameById: (id: string) => string,
  zone: Zone,
): EditDescription {
  const ops = guardedOps.filter((op) => !isQuayGuard(op));
  const [op] = ops;
  if (op?.op === "equip") return { verb: "changed", what: "the quay", detail: quayChanges(ops) };
  if (op === undefined || ops.length > 1) {
    const onCalls = ops.filter((each) => each.op !== "equip");
    const booked = onCalls.every((each) => each.op === "book");
    return {
      verb: booked ? "booked" : "made",
      what: count(onCalls.length, booked ? "call" : "change"),
      detail: onCalls.length < ops.length ? quayChanges(ops) : "",
    };
  }
  const elsewhere = others.map(titleOf).join(", ");
  switch (op.op) {
    case "book": {
      const place = `${op.call.berth} · ${zone.moment(op.call.start)}`;
      return elsewhere
        ? { verb: "brought in", what: nameOf(op.call), detail: `from ${elsewhere} · ${place}` }
        : { verb: "booked", what: nameOf(op.call), detail: place };
    }
    case "cancel":
      return {
        verb: elsewhere ? "sent" : "cancelled",
        what: nameById(op.id),
        detail: elsewhere && `to ${elsewhere}`,
      };
    case "amend": {
      const { vessel, berth, start, end, cranes, note, fields } = op.set;
      const both = start !== undefined && end !== undefined;
      const detail = [
        vessel !== undefined && `named ${vessel || "a closure"}`,
        berth !== undefined && `to ${berth}`,
        start !== undefined && `arrives ${zone.moment(start)}`,
        end !== undefined && `leaves ${zone.moment(end)}`,
        cranes !== undefined && (craneList(cranes) || "no cranes"),
        note !== undefined && (note ? `“${note}”` : "note removed"),
        fields !== undefined && (fieldList(fields) || "fields removed"),
      ];
      const verb = both || berth !== undefined ? "moved" : "amended";
      return { verb, what: nameById(op.id), detail: detail.filter(Boolean).join(" · ") };
    }
  }
}

/** Names one of the user's edits that did not go through, for when they no longer have it in mind. */
export function describeUnsaved({ parts, state }: Edit, nameById: (id: string) => string): string {
  const part = parts.at(-1);
  const verdict = state.status === "unknown" ? "may or may not be saved" : "was not saved";
  if (part === undefined) return `Your edit ${verdict}`;
  const others = parts.slice(0, -1).map(({ board }) => board);
  const { verb, what } = describeEdit(part.ops as PlanOp[], others, nameById, zoneOf(undefined));
  return `You ${verb} ${what} on ${titleOf(part.board)}, which ${verdict}`;
}

export function fieldList(fields: Call["fields"]): string {
  return Object.entries(fields ?? {})
    .map((entry) => entry.join(" "))
    .join(" · ");
}

function quayChanges(ops: readonly PlanOp[]): string {
  const zones = ops.flatMap((op) =>
    op.op === "equip" && op.timeZone !== undefined ? op.timeZone || "no time zone" : [],
  );
  const lists = [listChanges(ops, "Berths"), listChanges(ops, "Cranes")];
  const names = [...lists.flatMap(({ names }) => names), ...zones].join(" ");
  return [names, ...lists.flatMap(({ remarks }) => remarks)].filter(Boolean).join(" · ");
}

/** A name that is both removed and added has changed its place in the list, or its bearer. */
function listChanges(ops: readonly PlanOp[], list: "Berths" | "Cranes") {
  const noun = list === "Berths" ? "berths" : "cranes";
  const equips = ops.filter((op) => op.op === "equip");
  const added = new Set(equips.flatMap((op) => op[`add${list}`] ?? []));
  const removed = new Set(equips.flatMap((op) => op[`remove${list}`] ?? []));
  const names = [
    ...[...added].flatMap((name) => (removed.has(name) ? [] : `+${name}`)),
    ...[...removed].flatMap((name) => (added.has(name) ? [] : `−${name}`)),
  ];
  const reused = reusedBy(ops)[noun];
  const isSwap = reused.length === 2 && names.length === 0;
  const before = equips.map((op) => op[`if${list}`]).find(Boolean);
  const kept = (before ?? [...removed]).filter(
    (name) => !reused.includes(name) && (added.has(name) || !removed.has(name)),
  );
  const after = [
    ...kept.filter((name) => !removed.has(name)),
    ...[...added].filter((name) => removed.has(name) && kept.includes(name)),
  ];
  const isOnlyRelisted = removed.size > 0 && names.length + reused.length === 0;
  const remarks = [
    isSwap && `${noun} ${reused.join(" and ")} swapped names`,
    !isSwap && reused.length > 0 && `names passed to other ${noun}: ${reused.join(", ")}`,
    (isOnlyRelisted || kept.some((name, i) => name !== after[i])) && `new order of ${noun}`,
  ];
  return { names, remarks };
}
