export { stepsOf } from "../../core/positions.ts";

export type Json = null | boolean | number | string | JsonArray | JsonObject;
export type JsonArray = readonly Json[];
export type JsonObject = { readonly [name: string]: Json };

/** One operation of JSON Patch (RFC 6902). */
export type PatchOp =
  | { readonly op: "add" | "replace" | "test"; readonly path: string; readonly value: Json }
  | { readonly op: "remove"; readonly path: string }
  | { readonly op: "move" | "copy"; readonly from: string; readonly path: string };

/** A JSON Pointer (RFC 6901): `pointer("todo", 0)` is `/todo/0`. */
export function pointer(...steps: readonly (string | number)[]): string {
  return steps
    .map((step) => `/${String(step).replaceAll("~", "~0").replaceAll("/", "~1")}`)
    .join("");
}

export function isArray(value: Json | undefined): value is JsonArray {
  return Array.isArray(value);
}

/** Own members only: `constructor` and `__proto__` are names like any other. */
export function childOf(value: Json | undefined, step: string): Json | undefined {
  if (isArray(value)) return value[indexIn(value, step)];
  return typeof value === "object" && value && Object.hasOwn(value, step) ? value[step] : undefined;
}

/** NaN unless the step is an index, or `-` for the end. */
export function indexIn(array: JsonArray, step: string): number {
  if (step === "-") return array.length;
  return /^(0|[1-9][0-9]*)$/.test(step) ? Number(step) : Number.NaN;
}
