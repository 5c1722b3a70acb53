import type { Conflict, Copy, Inverse, Model } from "../../core/model.ts";
import { chosenByIndex } from "./chosen.ts";
import { inverseOf, replacedBy } from "./inverse.ts";
import type { Json, PatchOp } from "./patch.ts";
import { relianceOf } from "./reliance.ts";
import { Tree } from "./tree.ts";

export const json: Model<Json, PatchOp> = {
  empty: {},
  idempotent: false,
  load: (state) => new Document(state as Json),
  replacedBy,
  relianceOf,
  chosenByIndex,
  explain(reason, message) {
    const [, id] = /^operation \d+: [^"]*"(.*)"/s.exec(message) ?? [];
    return { reason, message, hit: id === undefined ? [] : [{ kind: "path", id }] };
  },
};

class Document implements Copy<Json, PatchOp> {
  #tree: Tree;
  /** The result of the last check, which `apply` reuses for the same operations. */
  #checked: { readonly ops: readonly PatchOp[]; readonly result: Tree } | undefined;

  constructor(root: Json) {
    this.#tree = new Tree(root);
  }

  check(ops: readonly PatchOp[]): Conflict | undefined {
    const result = new Tree(this.state());
    const conflict = result.patch(ops);
    this.#checked = conflict ? undefined : { ops, result };
    return conflict;
  }

  apply(ops: readonly PatchOp[]): void {
    const checked = this.#checked;
    this.#checked = undefined;
    if (checked?.ops === ops) {
      this.#tree = checked.result;
      return;
    }
    const conflict = this.#tree.patch(ops);
    if (conflict) throw new Error(conflict.message);
  }

  inverse(ops: readonly PatchOp[]): Inverse<Json, PatchOp> {
    const before = this.state();
    return (now, isReplaced = () => false) => inverseOf(before, ops, now, isReplaced);
  }

  hash(): string {
    return this.#tree.hash().toString();
  }

  state(): Json {
    return this.#tree.share();
  }

  fork(): Document {
    return new Document(this.state());
  }
}
