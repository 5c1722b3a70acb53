import type { Edit } from "@tessera/client";
import { expect, test } from "vitest";
import type { PlanBoard } from "./moves.ts";
import { UndoStacks } from "./undo.ts";

function edit(id: number, status: string): Edit {
  return { id, parts: [{ board: "north", ops: [] }], state: { status } } as unknown as Edit;
}

function end(attempt: Edit | undefined, status: string): void {
  Object.assign(attempt ?? {}, { state: { status } });
}

/** The edits 1 and 2 are confirmed. The reversal of an edit has ten times its id. */
function setUp() {
  const stacks = new UndoStacks({ undo: ({ id }) => edit(10 * id, "pending") });
  for (const id of [1, 2]) stacks.record(edit(id, "confirmed"));
  const pending: object[] = [];
  const open = [{ id: "north", current: () => ({ pending }) }] as unknown as PlanBoard[];
  return { stacks, pending, open };
}

test.each(["rejected", "failed"])(
  "an undo that has %s is tried again, until it is skipped",
  (status) => {
    const { stacks, open } = setUp();
    end(stacks.reverse("undo", open), status);
    const second = stacks.reverse("undo", open) as Edit;
    end(second, status);
    expect([second.id, stacks.can("redo")]).toEqual([20, false]);

    stacks.skip("undo", second);
    expect(stacks.reverse("undo", open)?.id).toBe(10);
  },
);

test("a rejected redo is tried again, and leaves nothing to undo", () => {
  const { stacks, open } = setUp();
  for (const _ of [1, 2]) end(stacks.reverse("undo", open), "confirmed");
  end(stacks.reverse("redo", open), "rejected");
  expect(stacks.can("undo")).toBe(false);
  expect(stacks.reverse("redo", open)?.id).toBe(100);
});

test("undos need not wait for each other, unless the first shows no effect", () => {
  const { stacks, pending, open } = setUp();
  pending.push({ edit: stacks.reverse("undo", open), conflict: { reason: "overlap" } });
  expect(stacks.reverse("undo", open)).toBeUndefined();
  pending.pop();
  expect(stacks.reverse("undo", open)?.id).toBe(10);
});

test("an undo passes over rejected edits only when they are skipped, and never over one that may have been applied", () => {
  const { stacks, open } = setUp();
  stacks.record(edit(3, "unknown"));
  stacks.record(edit(4, "rejected"));
  const last = edit(5, "rejected");
  stacks.record(last);
  expect(stacks.reverse("undo", open)).toBeUndefined();
  stacks.skip("undo", last);
  expect(stacks.reverse("undo", open)?.id).toBe(30);
});

test("an undo whose outcome is unknown stays on top", () => {
  const { stacks, open } = setUp();
  end(stacks.reverse("undo", open), "unknown");
  expect(stacks.reverse("undo", open)).toBeUndefined();
  expect(stacks.obstacle("undo", open)?.kind).toBe("unknown");
});

test("what could be redone returns only if none of the new edits is applied", () => {
  const { stacks, open } = setUp();
  end(stacks.reverse("undo", open), "confirmed");
  const [first, second, third] = [3, 4, 5].map((id) => edit(id, "pending")) as [Edit, Edit, Edit];

  stacks.record(first);
  expect(stacks.can("redo")).toBe(false);
  end(first, "rejected");
  expect(stacks.can("redo")).toBe(true);

  stacks.record(second);
  stacks.record(third);
  end(second, "confirmed");
  end(third, "rejected");
  expect(stacks.can("redo")).toBe(false);
});
