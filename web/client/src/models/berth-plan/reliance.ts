import type { Reliance } from "../../core/model.ts";
import { isQuayGuard, type PlanOp } from "./plan.ts";

/** An edit builds on one that writes the same call or the quay, and may need the room that one made. */
export function relianceOf(later: readonly PlanOp[], earlier: readonly PlanOp[]): Reliance {
  const changes = earlier.filter((op) => !isQuayGuard(op));
  const isUsed = (op: PlanOp) => op.op === "equip" || later.some((it) => idOf(it) === idOf(op));
  if (changes.some(isUsed)) return "meaning";
  return changes.some(changesRoom) && later.some(changesRoom) ? "room" : "none";
}

function idOf(op: PlanOp): string | undefined {
  if (op.op === "equip") return undefined;
  return op.op === "book" ? op.call.id : op.id;
}

function changesRoom(op: PlanOp): boolean {
  return op.op !== "amend" || ["berth", "cranes", "start", "end"].some((name) => name in op.set);
}
