import type { Reliance } from "../../core/model.ts";
import { valueAt } from "./inverse.ts";
import { isArray, type Json, type PatchOp, stepsOf } from "./patch.ts";

/** A patch builds on an earlier one if it uses a place that this one writes, or one around or in it. */
export function relianceOf(
  later: readonly PatchOp[],
  earlier: readonly PatchOp[],
  shown: () => Json | undefined,
): Reliance {
  const written = earlier.flatMap((op) => writtenBy(op, shown));
  const isWritten = (path: string) => written.some((it) => isIn(path, it) || isIn(it, path));
  const usesOne = (op: PatchOp) =>
    isWritten(op.path) || ((op.op === "move" || op.op === "copy") && isWritten(op.from));
  // Within one patch, an index that an earlier operation has shifted may name a written element.
  const shiftsOne = (op: PatchOp) => writtenBy(op, shown).some(isWritten);
  return later.some((op) => usesOne(op) || shiftsOne(op)) ? "meaning" : "none";
}

function writtenBy(op: PatchOp, shown: () => Json | undefined): string[] {
  if (op.op === "test") return [];
  if (op.op === "replace") return [op.path];
  // An element that comes or goes gives the others new indexes, and so writes the whole array.
  return placesOf(op).map((path) => arrayAround(path, shown) ?? path);
}

/** The places at which a value comes or goes. */
function placesOf(op: PatchOp): string[] {
  if (op.op === "test" || op.op === "replace") return [];
  return op.op === "move" ? [op.from, op.path] : [op.path];
}

/** Returns the path of what may be the array that has this place. */
function arrayAround(path: string, shown: () => Json | undefined): string | undefined {
  const parent = path.replace(/\/(\d+|-)$/, "");
  if (parent === path) return undefined;
  const container = path.endsWith("-") ? undefined : valueAt(shown(), stepsOf(parent));
  return container === undefined || isArray(container) ? parent : undefined;
}

function isIn(path: string, container: string): boolean {
  return path.startsWith(container) && (path[container.length] ?? "/") === "/";
}
