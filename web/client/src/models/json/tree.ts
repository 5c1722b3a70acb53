import type { Conflict } from "../../core/model.ts";
import type { Sum } from "../hash.ts";
import { cloneWithDigest, digestOf, hashOfValue } from "./digest.ts";
import { childOf, indexIn, isArray, type Json, type PatchOp, pointer, stepsOf } from "./patch.ts";

type Container = Json[] | Record<string, Json>;
type Change = { readonly op: "add" | "replace"; readonly value: Json } | { readonly op: "remove" };

/**
 * A document that is patched in place, with its hash. A container that has been handed out is
 * copied before it is next changed, so what a patch does not touch stays the same object.
 */
export class Tree {
  #root: Json;
  #owned = new WeakSet<object>();

  constructor(root: Json) {
    this.#root = root;
  }

  share(): Json {
    this.#owned = new WeakSet();
    return this.#root;
  }

  hash(): Sum {
    return hashOfValue(this.#root);
  }

  /**
   * Applies operations up to the first that fails. The earlier ones are not rolled back.
   *
   * @param undo the operations that undo each step, if nothing has changed since, are prepended to
   * it
   */
  patch(ops: readonly PatchOp[], undo?: PatchOp[]): Conflict | undefined {
    for (const [index, op] of ops.entries()) {
      const failure = this.#run(op, undo);
      if (failure) {
        const { reason, path } = failure;
        const what =
          reason === "missing"
            ? `there is no such place as "${path}"`
            : `"${path}" has another value`;
        return {
          reason,
          message: `operation ${index}: ${what}`,
          hit: [{ kind: "path", id: path }],
        };
      }
    }
    return undefined;
  }

  #run(op: PatchOp, undo: PatchOp[] | undefined): { reason: string; path: string } | undefined {
    const missing = (path: string) => ({ reason: "missing", path });
    const change = (path: string, how: Change) =>
      this.#change(stepsOf(path), how, undo) ? undefined : missing(path);
    switch (op.op) {
      case "add":
      case "replace":
        return change(op.path, { op: op.op, value: op.value });
      case "remove":
        return change(op.path, op);
      case "test": {
        const found = this.#find(stepsOf(op.path));
        if (found === undefined) return missing(op.path);
        const isEqual = String(hashOfValue(found)) === String(hashOfValue(op.value));
        return isEqual ? undefined : { reason: "test_failed", path: op.path };
      }
      default: {
        const value = this.#find(stepsOf(op.from));
        if (value === undefined) return missing(op.from);
        if (op.op === "move" && op.from === op.path) return undefined;
        // A container that is now in two places must be copied before either is changed.
        if (op.op === "copy" && typeof value === "object") this.share();
        const failure = op.op === "move" ? change(op.from, { op: "remove" }) : undefined;
        return failure ?? change(op.path, { op: "add", value });
      }
    }
  }

  #find(steps: readonly string[]): Json | undefined {
    return steps.reduce<Json | undefined>(childOf, this.#root);
  }

  #change(steps: string[], change: Change, undo: PatchOp[] | undefined): boolean {
    let displaced: Json | undefined = this.#root;
    const last = steps.at(-1);
    if (last !== undefined) {
      const parent = this.#find(steps.slice(0, -1));
      displaced = childOf(parent, last);
      if (typeof parent !== "object" || parent === null) return false;
      if (change.op !== "add" && displaced === undefined) return false;
      if (change.op === "add" && isArray(parent)) {
        if (!(indexIn(parent, last) <= parent.length)) return false;
        steps = steps.with(-1, String(indexIn(parent, last)));
        displaced = undefined;
      }
      this.#root = this.#changeIn(this.#root, steps, change);
    } else if (change.op === "remove") {
      return false;
    } else {
      this.#root = change.value;
    }
    if (undo) {
      undo.unshift(...inverseOf(pointer(...steps), change, displaced));
      this.share();
    }
    return true;
  }

  #changeIn(value: Json, [step = "", ...rest]: readonly string[], change: Change): Json {
    const container = this.#own(value as Container);
    const child = childOf(container, step);
    // Taken first, since the child may be about to change in place.
    const oldHash =
      child === undefined || Array.isArray(container) ? undefined : hashOfValue(child);
    const here: Change =
      rest.length === 0
        ? change
        : { op: "replace", value: this.#changeIn(child ?? null, rest, change) };

    if (Array.isArray(container)) {
      const [index, digest] = [Number(step), digestOf(container)];
      if (here.op === "remove") {
        container.splice(index, 1);
        digest.remove(index);
      } else {
        container.splice(index, here.op === "add" ? 0 : 1, here.value);
        digest[here.op === "add" ? "insert" : "replace"](index, hashOfValue(here.value));
      }
    } else {
      const digest = digestOf(container);
      if (oldHash) digest.remove(step, oldHash);
      if (here.op === "remove") {
        delete container[step];
      } else {
        // Not an assignment, which for `__proto__` would set the prototype.
        Object.defineProperty(container, step, { ...PLAIN, value: here.value });
        digest.add(step, hashOfValue(here.value));
      }
    }
    return container;
  }

  #own(container: Container): Container {
    if (this.#owned.has(container)) return container;
    const clone = cloneWithDigest(container) as Container;
    this.#owned.add(clone);
    return clone;
  }
}

const PLAIN = { configurable: true, enumerable: true, writable: true };

function inverseOf(path: string, change: Change, displaced: Json | undefined): PatchOp[] {
  if (change.op === "remove") return [{ op: "add", path, value: displaced ?? null }];
  return [
    { op: "test", path, value: change.value },
    displaced === undefined ? { op: "remove", path } : { op: "replace", path, value: displaced },
  ];
}
