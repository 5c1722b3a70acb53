import type { Edit, Outcome, Part } from "./api.ts";
import type { Inverse } from "./model.ts";
import type { Name, StoredEdit } from "./store.ts";

/**
 * One of this client's edits.
 *
 * A user who drags a ship twice guards the second drag with the version that the first one wrote,
 * which no one knows yet. So what a pending edit writes has the *provisional* version `-id`, and an
 * operation with such an `ifVersion` is given the real one as soon as that edit has its `seq`.
 */
export class LocalEdit implements Edit {
  readonly id: number;
  parts: readonly Part[];
  state: Edit["state"] = { status: "pending" };
  readonly outcome: Promise<Outcome>;

  name: Name | undefined;
  /** Where it is known to have been applied. */
  readonly seqs = new Map<string, number>();
  /** Later edits that name its provisional version. */
  readonly dependents = new Set<LocalEdit>();
  readonly inverses = new Map<string, Inverse<never, unknown>>();

  #resolve: (outcome: Outcome) => void = () => {};

  constructor({ id, parts, name }: StoredEdit) {
    this.id = id;
    this.parts = parts;
    this.name = name;
    this.outcome = new Promise((resolve) => {
      this.#resolve = resolve;
    });
  }

  get boards(): string[] {
    return this.parts.map((part) => part.board);
  }

  isPending(): boolean {
    return this.state.status === "pending";
  }

  opsOn(board: string): readonly unknown[] {
    return this.parts.find((part) => part.board === board)?.ops ?? [];
  }

  /** The ids of the edits whose provisional versions it still names. */
  awaited(): number[] {
    return this.parts.flatMap((part) => part.ops.flatMap((op) => awaitedBy(op) ?? []));
  }

  onApplied(board: string, seq: number): void {
    this.seqs.set(board, seq);
    for (const dependent of this.dependents) {
      dependent.parts = dependent.parts.map((part) => ({
        board: part.board,
        ops: withVersions(part.ops, (id) =>
          id === this.id ? this.seqs.get(part.board) : undefined,
        ),
      }));
    }
  }

  end(outcome: Outcome): void {
    this.state = outcome;
    this.dependents.clear();
    this.#resolve(outcome);
  }

  toStored(): StoredEdit {
    return { id: this.id, parts: this.parts, name: this.name };
  }
}

/** Replaces the provisional versions of the edits whose `seq` is known. */
export function withVersions<Op>(
  ops: readonly Op[],
  seqOf: (id: number) => number | undefined,
): Op[] {
  return ops.map((op) => {
    const id = awaitedBy(op);
    const ifVersion = id === undefined ? undefined : seqOf(id);
    return ifVersion === undefined ? op : { ...op, ifVersion };
  });
}

function awaitedBy(op: unknown): number | undefined {
  const version = (op as { ifVersion?: unknown } | null)?.ifVersion;
  return typeof version === "number" && version < 0 ? -version : undefined;
}
