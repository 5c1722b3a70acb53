/** Describes calls and edits in text for the user. */

import type { Call, PlanOp } from "@tessera/client/berth-plan";
import { moment } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { count } from "../shell/widgets.tsx";

export function nameOf(call: { readonly vessel?: string; readonly note?: string }): string {
  return call.vessel || (call.note ? `Closed: ${call.note.slice(0, 60)}` : "Closed");
}

/** "QC4–6" for a run of three or more. */
export function craneList(cranes: readonly string[]): string {
  const [, prefix = "", first = ""] = /^(\D*)(\d+)$/.exec(cranes[0] ?? "") ?? [];
  const isRun = cranes.every((crane, i) => crane === `${prefix}${Number(first) + i}`);
  return isRun && cranes.length > 2
    ? `${cranes[0]}–${Number(first) + cranes.length - 1}`
    : cranes.join(" ");
}

export function summaryOf(call: Call): string {
  const cranes = call.cranes.length > 0 ? `cranes ${call.cranes.join(" ")}` : "no cranes";
  return `${nameOf(call)}, berth ${call.berth}, ${moment(call.start)} to ${moment(call.end)}, ${cranes}`;
}

export interface EditDescription {
  readonly verb: string;
  readonly what: string;
  readonly detail: string;
}

/** @param others the edit's other boards */
export function describeEdit(
  ops: readonly PlanOp[],
  others: readonly string[],
  nameById: (id: string) => string,
): EditDescription {
  const [op] = ops;
  if (op === undefined || ops.length > 1) {
    const booked = ops.every((each) => each.op === "book");
    return {
      verb: booked ? "booked" : "made",
      what: count(ops.length, booked ? "call" : "change"),
      detail: "",
    };
  }
  const elsewhere = others.map(titleOf).join(", ");
  switch (op.op) {
    case "book": {
      const place = `${op.call.berth} · ${moment(op.call.start)}`;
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
      const { vessel, berth, start, end, cranes, note } = op.set;
      const both = start !== undefined && end !== undefined;
      const detail = [
        vessel !== undefined && `named ${vessel || "a closure"}`,
        berth !== undefined && `to ${berth}`,
        start !== undefined && `arrives ${moment(start)}`,
        end !== undefined && !both && `leaves ${moment(end)}`,
        cranes !== undefined && (craneList(cranes) || "no cranes"),
        note !== undefined && (note ? `“${note}”` : "note removed"),
      ];
      const verb = both || berth !== undefined ? "moved" : "amended";
      return { verb, what: nameById(op.id), detail: detail.filter(Boolean).join(" · ") };
    }
    case "equip": {
      const added = [...(op.addBerths ?? []), ...(op.addCranes ?? [])].map((name) => `+${name}`);
      const removed = [...(op.removeBerths ?? []), ...(op.removeCranes ?? [])].map(
        (name) => `−${name}`,
      );
      return { verb: "changed", what: "the quay", detail: [...added, ...removed].join(" ") };
    }
  }
}
