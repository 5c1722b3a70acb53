import type { Conflict, Inverse, IsReplaced, OtherPart } from "../../core/model.ts";
import * as conflicts from "./conflicts.ts";
import type { Draft } from "./draft.ts";
import { isSame, mergeLists } from "./merge.ts";
import {
  amend,
  book,
  type Call,
  cancel,
  changesBetween,
  isQuayGuard,
  type NewCall,
  type Plan,
  type PlanOp,
  reequip,
  reusedBy,
  withQuayGuard,
} from "./plan.ts";

type Quay = Omit<Plan, "calls">;
type Names = Pick<Plan, "berths" | "cranes">;

interface Change<T> {
  readonly before: T;
  readonly after: T;
}

/** An id that is cancelled or booked may stand for another call, and a reused or new name for other equipment. */
export function replacedBy(ops: readonly PlanOp[]): string[] {
  const { berths, cranes } = reusedBy(ops);
  return [
    ...ops.flatMap((op) => (op.op === "cancel" ? `call ${op.id}` : [])),
    ...ops.flatMap((op) => (op.op === "book" ? `call ${op.call.id}` : [])),
    ...[...berths, ...newNames(ops, "Berths")].map((name) => `berth ${name}`),
    ...[...cranes, ...newNames(ops, "Cranes")].map((name) => `crane ${name}`),
  ];
}

/** A name that an edit removes and then adds has only changed its place in the list. */
function newNames(ops: readonly PlanOp[], list: "Berths" | "Cranes"): string[] {
  const removed = new Set<string>();
  return ops.flatMap((op) => {
    if (op.op !== "equip") return [];
    const added = op[`add${list}`]?.filter((name) => !removed.has(name)) ?? [];
    for (const name of op[`remove${list}`] ?? []) removed.add(name);
    return added;
  });
}

/**
 * Builds the inverse of an edit. The inverse compares values, not versions: it restores the fields
 * that the edit changed if they still have the values that it wrote. Several edits of one call can
 * therefore be undone in a row, and undoing a drag keeps another planner's note. Likewise, it keeps
 * what others have done to the lists of berths and cranes.
 */
export function inverseOf(plan: Plan, draft: Draft, reused: Names): Inverse<Plan, PlanOp> {
  const changes = [...draft.calls].map(([id, after]) => ({ before: plan.calls.get(id), after }));
  const { berth, crane } = draft.equipment;
  return undoing(
    changes,
    {
      before: { berths: plan.berths, cranes: plan.cranes, timeZone: plan.timeZone },
      after: { berths: berth, cranes: crane, timeZone: draft.timeZone },
    },
    reused,
  );
}

/** A separate function, so that the closure retains only the changed calls and not whole plans. */
function undoing(
  changes: readonly Change<Call | undefined>[],
  quay: Change<Quay>,
  reused: Names,
): Inverse<Plan, PlanOp> {
  return (now, isReplaced = () => false, other) => {
    const elsewhere = changes.length === 1 ? soleOpOf(other) : undefined;
    const ops: PlanOp[] = [];
    for (const { before, after } of changes) {
      if (!after) {
        if (before && !now.calls.has(before.id) && isReplaced(`call ${before.id}`)) {
          return conflicts.changed(before.id, "has been booked again since");
        }
        const back = before && other ? returning(before, elsewhere, other.now) : before;
        if (before && !back) return conflicts.changed(before.id, "has been changed since");
        if (back) ops.push(book(back));
        continue;
      }
      const current = now.calls.get(after.id);
      if (!current) return conflicts.missing("call", after.id);
      const set = before && changesBetween(after, before);
      const since = Object.keys(changesBetween(after, current));
      const isAnother = isReplaced(`call ${after.id}`) ?? since.length > 0;
      const isKept = (name: string) =>
        set ? !(name in set) : elsewhere?.op === "cancel" && TEXTS.includes(name);
      if (isAnother || !since.every(isKept)) {
        return conflicts.changed(after.id, "has been changed since");
      }
      if (!set) ops.push(cancel(current));
      else if (Object.keys(set).length > 0) ops.push(amend(current, set));
    }
    const equips =
      misplaced(ops, reused, quay.after, now) ??
      renumbered(ops, isReplaced, quay, reused, now) ??
      restoring(quay, now, reused);
    return Array.isArray(equips) ? withQuayGuard(now, [...ops, ...equips]) : equips;
  };
}

/** What a ship takes along from one board to another. */
const TEXTS = ["vessel", "note", "fields"];

function soleOpOf(part: OtherPart<Plan, PlanOp> | undefined): PlanOp | undefined {
  const ops = part?.ops.filter((op) => !isQuayGuard(op));
  return ops?.length === 1 ? ops[0] : undefined;
}

/**
 * Returns the call with what a colleague has written on it on its other board. If the booking there
 * was not of this very call, the other part's undo must not drop such texts, so there is none.
 */
function returning(before: Call, op: PlanOp | undefined, there: Plan): Call | undefined {
  if (op?.op !== "book") return undefined;
  const withTextsOf = ({ vessel = "", note = "", fields }: NewCall): Call => {
    const { fields: _, ...rest } = before;
    return { ...rest, vessel, note, ...(fields && { fields }) };
  };
  const current = there.calls.get(op.call.id);
  const isMove = Object.keys(changesBetween(before, withTextsOf(op.call))).length === 0;
  return current && isMove ? withTextsOf(current) : undefined;
}

/**
 * The undo gives each reused name back to another berth or crane. Whatever a colleague has done
 * with such a name since would silently pass to that one, and the servers would see nothing wrong.
 */
function misplaced(
  undo: readonly PlanOp[],
  reused: Names,
  left: Names,
  now: Plan,
): Conflict | undefined {
  for (const [kind, list, field] of [
    ["berth", "berths", "berth"],
    ["crane", "cranes", "cranes"],
  ] as const) {
    if (reused[list].length === 0) continue;
    if (!isSame(left[list], now[list])) return conflicts.quayChanged(kind);
    const restored = new Set(
      undo.flatMap((op) =>
        op.op === "cancel" || (op.op === "amend" && field in op.set) ? op.id : [],
      ),
    );
    for (const call of now.calls.values()) {
      const isUser = [call[field]].flat().some((name) => reused[list].includes(name));
      if (isUser && !restored.has(call.id))
        return conflicts.changed(call.id, `has been given a renamed ${kind} since`);
    }
  }
  return undefined;
}

/** The undo must not use a name that has since passed to another berth or crane, nor take it away. */
function renumbered(
  undo: readonly PlanOp[],
  isReplaced: IsReplaced,
  { before, after: left }: Change<Names>,
  reused: Names,
  now: Plan,
): Conflict | undefined {
  const hasPassed = (kind: conflicts.Kind, name: string) =>
    isReplaced(`${kind} ${name}`) ?? !isSame(left[`${kind}s`], now[`${kind}s`]);
  for (const op of undo) {
    const { berth, cranes } = op.op === "book" ? op.call : op.op === "amend" ? op.set : {};
    if (berth !== undefined && hasPassed("berth", berth)) return conflicts.quayChanged("berth");
    if (cranes?.some((crane) => hasPassed("crane", crane))) return conflicts.quayChanged("crane");
  }
  for (const kind of ["berth", "crane"] as const) {
    const list = `${kind}s` as const;
    const given = left[list].filter((name) => !before[list].includes(name));
    if ([...given, ...reused[list]].some((name) => hasPassed(kind, name))) {
      return conflicts.quayChanged(kind);
    }
  }
  return undefined;
}

function restoring({ before, after }: Change<Quay>, now: Quay, reused: Names): PlanOp[] | Conflict {
  const berths = mergeLists(after.berths, before.berths, now.berths);
  const cranes = mergeLists(after.cranes, before.cranes, now.cranes);
  if (!berths || !cranes) return conflicts.quayChanged(berths ? "crane" : "berth");
  const ops = reequip(now, { berths, cranes }, reused);
  if (before.timeZone === after.timeZone) return ops;
  return now.timeZone === after.timeZone
    ? [...ops, { op: "equip", timeZone: before.timeZone ?? "", ifTimeZone: now.timeZone ?? "" }]
    : conflicts.quayChanged("timeZone");
}
