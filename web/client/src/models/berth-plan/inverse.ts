import type { Inverse } from "../../core/model.ts";
import * as conflicts from "./conflicts.ts";
import type { Draft } from "./draft.ts";
import { amend, book, type Call, cancel, type Equip, type Plan, type PlanOp } from "./plan.ts";

const FIELDS = ["vessel", "berth", "cranes", "start", "end", "note"] as const;

/**
 * Undoes by value, not by version: the fields that the edit changed are put back if they are still
 * as it left them. So undoing several edits of one call in a row works, and another planner's note
 * survives the undoing of a drag. Equipment that is put back goes last in its list.
 */
export function inverseOf(plan: Plan, draft: Draft): Inverse<Plan, PlanOp> {
  const changes = [...draft.calls].map(([id, after]) => ({ before: plan.calls.get(id), after }));
  const { berth, crane } = draft.equipment;
  const equipment = {
    addBerths: without(plan.berths, berth),
    removeBerths: without(berth, plan.berths),
    addCranes: without(plan.cranes, crane),
    removeCranes: without(crane, plan.cranes),
  };
  return undoing(changes, equipment);
}

/** Apart, so that an undo stack holds on to the calls that were changed and not to whole plans. */
function undoing(
  changes: readonly { before: Call | undefined; after: Call | undefined }[],
  equipment: Record<Exclude<keyof Equip, "op">, string[]>,
): Inverse<Plan, PlanOp> {
  return (now) => {
    const ops: PlanOp[] = [];
    for (const { before, after } of changes) {
      if (!after) {
        if (before) ops.push(book(before));
        continue;
      }
      const current = now.calls.get(after.id);
      if (!current) return conflicts.missing("call", after.id);
      const fields = before ? differing(before, after) : FIELDS;
      if (differing(current, after).some((field) => fields.includes(field))) {
        return conflicts.changed(after.id, "has been changed since");
      }
      if (!before) ops.push(cancel(current));
      else if (fields.length > 0) {
        ops.push(amend(current, Object.fromEntries(fields.map((field) => [field, before[field]]))));
      }
    }
    const equips = Object.values(equipment).some((names) => names.length > 0);
    return equips ? [...ops, { op: "equip", ...equipment }] : ops;
  };
}

function differing(a: Call, b: Call): readonly (typeof FIELDS)[number][] {
  return FIELDS.filter((field) => JSON.stringify(a[field]) !== JSON.stringify(b[field]));
}

function without(names: readonly string[], others: readonly string[]): string[] {
  return names === others ? [] : names.filter((name) => !others.includes(name));
}
