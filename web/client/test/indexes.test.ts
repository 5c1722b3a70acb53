import fc from "fast-check";
import { beforeEach, describe, expect, test, vi } from "vitest";
import { LocalEdit } from "../src/core/local-edit.ts";
import type { Board, Client, Edit } from "../src/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { Browser } from "./support/browser.ts";
import { assertProperty } from "./support/seeds.ts";
import { World } from "./support/world.ts";

type Page = { todo: string[]; cols: { cards: string[] }[] };

const GUARD: PatchOp = { op: "test", path: "/rev", value: 1 };
const add = (path: string, value: Json = "new"): PatchOp => ({ op: "add", path, value });
const replace = (path: string, value: Json): PatchOp => ({ op: "replace", path, value });
const remove = (path: string): PatchOp => ({ op: "remove", path });
const move = (from: string, path: string): PatchOp => ({ op: "move", from, path });

let world: World;
let ines: Client;
let notes: Board<Json, PatchOp>;

async function begin(): Promise<void> {
  world = new World();
  const cols = [{ cards: ["x", "y"] }, { cards: ["p", "q", "r"] }];
  world.cluster.create("notes", json, { rev: 1, todo: ["a", "b", "c"], cols, byId: { 7: 0 } });
  world.cluster.create("other", json, {});
  await show(world.connect("ines"));
}
beforeEach(begin);

async function show(client: Promise<Client>): Promise<void> {
  ines = await client;
  notes = ines.open("notes", json);
  await world.until(() => !notes.current().readOnly);
}

/** Applies a colleague's edit, of which no watch is told for now. */
function omarEdits(...ops: PatchOp[]): void {
  const edit = { board: "notes", subject: "omar", client: "o", n: 1, ops, with: [] };
  world.cluster.board("notes").apply(edit);
}

const onBoard = () => world.cluster.board("notes").snapshot().state as Page;

async function resultOf(edit: Edit | undefined) {
  await world.until(() => edit?.state.status !== "pending");
  return edit && ("reason" in edit.state ? edit.state.reason : edit.state.status);
}

describe("behind a rejected edit, a patch by index", () => {
  async function resultBehind([first = GUARD, ...later]: PatchOp[]) {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, first);
    const edits = later.map((op) => notes.edit(op));
    const last = edits.pop();
    for (const edit of edits) expect(await resultOf(edit)).toBe("confirmed");
    return resultOf(last);
  }
  const COLUMN_MOVED = [add("/cols/1/cards/0"), move("/cols/1", "/cols/0")];

  test.each([
    ["its column was moved", [...COLUMN_MOVED, remove("/cols/0/cards/2")]],
    ["its list was renamed", [add("/todo/0"), move("/todo", "/later"), remove("/later/2")]],
    ["its element was replaced", [replace("/todo/0", "z"), remove("/todo/0")]],
    [
      "it writes into a replaced element",
      [replace("/cols/0", { cards: [] }), replace("/cols/0/cards", ["z"])],
    ],
    ["its list was filtered", [replace("/todo", ["b", "c"]), remove("/todo/0")]],
  ])("is rejected if %s", async (_, ops) => {
    expect(await resultBehind(ops)).toBe("changed");
  });

  test.each([
    ["in another column", [...COLUMN_MOVED, remove("/cols/1/cards/1")]],
    ["before the insertion", [add("/todo/2"), remove("/todo/1")]],
    ["around the change", [add("/cols/1/title"), remove("/cols/1")]],
    ["if both give one element a value", [replace("/todo/0", "z"), replace("/todo/0", "zz")]],
    ["at the front", [add("/todo/0"), add("/todo/0")]],
    ["to a member whose name is a number", [add("/byId/3"), remove("/byId/7")]],
  ])("is applied %s", async (_, ops) => {
    expect(await resultBehind(ops)).toBe("confirmed");
  });

  test("is rejected if that edit is from before the board was opened", async () => {
    notes.close();
    world.cluster.fate = () => "refused";
    ines.edit(notes.part(GUARD, add("/todo/0")));
    await show(Promise.resolve(ines));
    const edit = notes.edit(remove("/todo/1"));
    omarEdits(replace("/rev", 2));
    world.cluster.fate = () => "served";

    expect(await resultOf(edit)).toBe("changed");
  });

  test("is rejected if that edit exchanged two elements by replacing both", async () => {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, replace("/todo/0", "b"), replace("/todo/1", "a"));
    expect(await resultOf(notes.edit(remove("/todo/0")))).toBe("changed");
  });

  test("is rejected although it tests the element that had the index earlier in the patch", async () => {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, add("/todo/1"));
    const edit = notes.edit(
      { op: "test", path: "/todo/0", value: "a" },
      remove("/todo/0"),
      remove("/todo/0"),
    );
    expect(await resultOf(edit)).toBe("changed");
  });

  test("is applied if it replaces everything that the other did", async () => {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, replace("/todo/0", "x"), replace("/todo/1", "y"));
    const edit = notes.edit(replace("/todo/0", "xx"), replace("/todo/1", "yy"));
    expect(await resultOf(edit)).toBe("confirmed");
  });

  test("is rejected if it replaces another element at the same path", async () => {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, replace("/todo/1", "x"), replace("/todo/2", "y"));
    notes.edit(add("/todo/0"));
    const edit = notes.edit(replace("/todo/1", "aa"), replace("/todo/2", "xx"));
    expect(await resultOf(edit)).toBe("changed");
  });

  test("is rejected although it tests something else", async () => {
    omarEdits(replace("/rev", 2));
    notes.edit(GUARD, add("/todo/0"));
    const edit = notes.edit({ op: "test", path: "/byId/7", value: 0 }, remove("/todo/1"));
    expect(await resultOf(edit)).toBe("changed");
  });
});

test.each([
  [2, "changed"],
  [3, "confirmed"],
])("behind a hidden edit that needs revision 2 of %s, a patch is %s", async (rev, result) => {
  omarEdits(replace("/rev", rev));
  notes.edit({ op: "test", path: "/rev", value: 2 }, add("/todo/0"));
  expect(await resultOf(notes.edit(remove("/todo/1")))).toBe(result);
});

test("a loop of replacements does not go through the pending edits for each", () => {
  const changesOn = vi.spyOn(LocalEdit.prototype, "changesOn");
  for (let n = 0; n < 500; n++) notes.edit(replace(`/todo/${n % 3}`, n));
  const looks = changesOn.mock.calls.length;
  changesOn.mockRestore();

  expect(looks).toBeLessThan(5_000);
});

describe("behind a closed tab's insertion, a patch by index", () => {
  let browser: Browser;

  async function leaveInsertion(fate: "refused" | "unanswered"): Promise<void> {
    browser = new Browser(world);
    await show(browser.connect("ines"));
    const closed = await browser.connect("ines");
    world.cluster.fate = () => fate;
    closed.edit(notes.part(GUARD, add("/todo/0")));
    await browser.run(200);
    closed.close();
    await browser.run(200);
  }

  async function reload(): Promise<Edit | undefined> {
    await browser.run(200);
    ines.close();
    await show(browser.connect("ines"));
    return ines.unanswered.current().at(-1);
  }

  async function todoAfter(edit: Edit | undefined) {
    world.cluster.fate = () => "served";
    return `${await resultOf(edit)}: ${onBoard().todo}`;
  }

  test("is rejected if the insertion was not shown", async () => {
    await leaveInsertion("refused");
    expect(await todoAfter(notes.edit(remove("/todo/1")))).toBe("changed: new,a,b,c");
  });

  test("is rejected if the insertion was not shown, also after a reload", async () => {
    await leaveInsertion("refused");
    notes.edit(remove("/todo/1"));
    expect(await todoAfter(await reload())).toBe("changed: new,a,b,c");
  });

  test("is applied if the watch had brought the insertion", async () => {
    await leaveInsertion("unanswered");
    expect(await todoAfter(notes.edit(remove("/todo/1")))).toBe("confirmed: new,b,c");
  });

  test.each([
    [1, "confirmed: new,b,c"],
    [2, "changed: a,b,c"],
  ])("shares the fate of one that a reload has shown (revision %s)", async (rev, result) => {
    await leaveInsertion("refused");
    await reload();
    notes.edit(remove("/todo/1"));
    const edit = await reload();
    omarEdits(replace("/rev", rev));
    expect(await todoAfter(edit)).toBe(result);
  });
});

test("whichever pending edits surprise her, a deletion takes the card that she saw", async () => {
  const guard = fc.constantFrom([], [], [], [GUARD], [{ ...GUARD, value: 2 }]);
  const step = fc.tuple(guard, fc.nat(11), fc.nat(11), fc.nat(11), fc.nat(11), fc.boolean());
  const property = fc.asyncProperty(
    fc.array(step, { maxLength: 12, size: "max" }),
    async (steps) => {
      await begin();
      omarEdits(replace("/rev", 2));
      const meant = new Map<string, string | undefined>();
      for (const [n, [tests, kind, a, b, c, isAtEnd]] of steps.entries()) {
        const { cols } = notes.current().state as Page;
        const cards = cols[a % cols.length]?.cards ?? [];
        const [col, other] = [`/cols/${a % cols.length}`, `/cols/${b % cols.length}`];
        const card = `${col}/cards/${c % (cards.length || 1)}`;
        const op = [
          add(card, `card ${n}`),
          replace(card, `card ${n}`),
          move(card, `${other}/cards/${isAtEnd ? "-" : 0}`),
          move(col, isAtEnd ? "/cols/-" : other),
          add(isAtEnd ? "/cols/-" : col, { cards: [`first ${n}`, `second ${n}`] }),
          remove(col),
          replace(`${col}/cards`, cards.toReversed()),
          { op: "copy", from: col, path: other } as const,
        ][kind];
        if (op) notes.edit(...tests, op);
        else if (cards.length > 0) {
          meant.set(`bin${n}`, cards[c % cards.length]);
          notes.edit(move(card, `/bin${n}`));
        }
      }
      await world.until(() => ines.unanswered.current().length === 0);

      for (const [name, value] of Object.entries(onBoard()))
        if (meant.has(name)) expect(value).toBe(meant.get(name));
    },
  );
  await assertProperty(property, { numRuns: Number(process.env.RUNS ?? 500) });
});
