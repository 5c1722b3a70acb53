import type { Inverse } from "../../core/model.ts";
import * as conflicts from "./conflicts.ts";
import type { Draft } from "./draft.ts";
import { amend, book, type Call, cancel, type Equip, type Plan, type PlanOp } from "./plan.ts";

const FIELDS = ["vessel", "berth", "cranes", "start", "end", "note"] as const;

/**
 * Builds the inverse of an edit. The inverse compares values, not versions: it restores the fields
 * that the edit changed if they still have the values that it wrote. Several edits of one call can
 * therefore be undone in a row, and undoing a drag keeps another planner's note. Restored
 * equipment goes at the end of its list.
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

/** A separate function, so that the closure retains only the changed calls and not whole plans. */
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
