import {
  type Amendment,
  berthPlan,
  type Call,
  type PlanOp,
  type Quay,
} from "@tessera/client/berth-plan";
import { describe, expect, test } from "vitest";
import {
  answered,
  type Doubt,
  type Draft,
  decided,
  draftFor,
  hasTyping,
  timeTypedInto,
  typedInto,
} from "./draft.ts";
import { followed } from "./following.ts";
import { draftOf, opsFor, type Row } from "./quay.ts";
import { carriedOver, changesAnother } from "./quay-clash.ts";
import type { Seen } from "./renames.ts";

/** In such a text, "a>b" renames a berth or crane and "+a" adds one. */
function rowsOf(text: string): Row[] {
  return text.split(" ").map((row, key) => {
    const [was = "", name = was] = row.split(">");
    return row.startsWith("+") ? { key, name: row.slice(1) } : { key, was, name };
  });
}

/** A board with one ship, which a colleague edits. */
class Board {
  readonly #copy;
  #recent: Seen["recent"] = [];
  #seq = 0;

  constructor() {
    const a = {
      id: "a",
      vessel: "Aurora",
      berth: "B1",
      cranes: ["C1", "C2"],
      start: 0,
      end: 9,
      note: "",
      version: 0,
    };
    this.#copy = berthPlan.load({
      berths: ["B1", "B2", "B3"],
      cranes: ["C1", "C2", "C3", "C4"],
      calls: { a },
    });
  }

  view(): Seen {
    return { state: this.#copy.state(), seq: this.#seq, recent: this.#recent, pending: [] };
  }

  typing(set: Amendment): Draft {
    return typedInto(draftFor("north", this.view(), this.view().state.calls.get("a") as Call), set);
  }

  edit(...ops: PlanOp[]): Seen {
    expect(this.#copy.check(ops)).toBeUndefined();
    this.#copy.apply(ops, ++this.#seq);
    this.#recent = [...this.#recent, { seq: this.#seq, ops }];
    return this.view();
  }

  amend(set: Amendment): Seen {
    return this.edit({ op: "amend", id: "a", set });
  }

  refit(list: keyof Quay, rows: string): Seen {
    const plan = this.#copy.state();
    return this.edit(
      ...(opsFor({ ...draftOf(plan), [list]: rowsOf(rows) }, plan, plan) as PlanOp[]),
    );
  }
}

/** Such as "C3? Big C5": C3 has lost its name, and the planner is offered Big and C5. */
const questionsOf = ({ doubts }: Draft) =>
  doubts.map(({ name, choices }) => [`${name}?`, ...choices].join(" "));

describe("a draft that has C2 and C3 instead of C1 and C2", () => {
  test.each([
    ["C4 C3 C2 C1", "C2 C3", [], []],
    ["C1 C2>Big C3 C4", "Big C3", [], []],
    ["C1 C2 C3>Big C4", "C2", ["C3? Big"], []],
    ["C1 C2 C4 +C5", "C2", ["C3? C5"], []],
    ["C1 C2 C3>Big C4 +C5", "C2", ["C3? Big C5"], []],
    ["C1 C2>Big C3>Huge C4", "Big", ["C3? Big Huge"], []],
    ["C1 C2 C3>C4 C4>C3", "C2", ["C3? C4 C3"], []],
    ["C1 C2 C4", "C2", ["C3?"], []],
    ["C1 C2 C4>C3", "C2", ["C3? C3"], []],
    ["C1>Big C2 C3 C4", "C2 C3", [], ["cranes"]],
    ["C1>C3 C2 C3>C1 C4", "C2", ["C3? C3 C1"], ["cranes"]],
    ["C2>Big C3 C4 C1>Huge +C5", "C3", ["C2? Big Huge C5"], ["cranes"]],
  ])("after the cranes become %s has %s, and asks %s", (rows, cranes, questions, clashes) => {
    const board = new Board();
    const draft = followed(board.typing({ cranes: ["C2", "C3"] }), board.refit("cranes", rows));
    expect([draft.call.cranes.join(" "), questionsOf(draft), draft.clashes]).toEqual([
      cranes,
      questions,
      clashes,
    ]);
  });

  test("gets the crane that the planner picks", () => {
    const board = new Board();
    const draft = followed(
      board.typing({ cranes: ["C2", "C3"] }),
      board.refit("cranes", "C1 C2 C3>Big C4"),
    );
    expect(answered(draft, draft.doubts[0] as Doubt, "Big")).toMatchObject({
      call: { cranes: ["C2", "Big"] },
      doubts: [],
    });
  });

  test("loses C3 if that is removed, and another crane takes its name in a second edit", () => {
    const board = new Board();
    const typed = board.typing({ cranes: ["C2", "C3"] });
    board.refit("cranes", "C1 C2 C4");
    const draft = followed(typed, board.refit("cranes", "C1 C2 C4>C3"));
    expect([draft.call.cranes, questionsOf(draft)]).toEqual([["C2"], ["C3? C3"]]);
  });

  test("does not guess whether names were swapped in edits that it missed", () => {
    const board = new Board();
    const typed = board.typing({ cranes: ["C2", "C3"] });
    const draft = followed(typed, { ...board.refit("cranes", "C1 C2 C3>C4 C4>C3"), recent: [] });
    expect([draft.call.cranes, questionsOf(draft)]).toEqual([["C2"], ["C3? C4 C3"]]);
  });

  test("is not merged with the cranes of another berth", () => {
    const board = new Board();
    const typed = board.typing({ cranes: ["C2", "C3"] });
    const draft = followed(typed, board.amend({ berth: "B3", cranes: ["C3", "C4"] }));
    expect(draft).toMatchObject({
      call: { berth: "B3", cranes: ["C2", "C3"] },
      clashes: ["cranes"],
    });
  });
});

test("a booking whose berth has lost its name is offered the new names that still exist", () => {
  const board = new Board();
  const call = { ...board.typing({ berth: "B2", cranes: [] }).call, id: "new" };
  const renamed = followed(
    draftFor("north", board.view(), call, true),
    board.refit("berths", "B1 B2>Deep B3"),
  );
  expect([renamed.call.berth, questionsOf(renamed), hasTyping(renamed)]).toEqual([
    "",
    ["B2? Deep"],
    false,
  ]);
  expect(questionsOf(followed(renamed, board.refit("berths", "B1 B3")))).toEqual(["B2?"]);
});

describe("when a call is cancelled and its id is booked again", () => {
  const cancel: PlanOp = { op: "cancel", id: "a" };
  const booking = (vessel: string): PlanOp => ({
    op: "book",
    call: { id: "a", vessel, berth: "B1", start: 0, end: 9 },
  });
  const ways: Record<string, (draft: Draft, board: Board, book: PlanOp) => Draft> = {
    "in two views": (draft, board, book) =>
      followed(followed(draft, board.edit(cancel)), board.edit(book)),
    "in one edit": (draft, board, book) => followed(draft, board.edit(cancel, book)),
    "in edits that were missed": (draft, board, book) =>
      followed(draft, { ...board.edit(cancel, book), recent: [] }),
  };

  test.each(Object.entries(ways))("%s, the typing stays with its own ship alone", (_, after) => {
    const [other, same] = ["Petrel", "Aurora"].map((vessel) => {
      const board = new Board();
      return after(board.typing({ note: "Mine" }), board, booking(vessel));
    });
    expect(other).toMatchObject({ isGone: true, call: { vessel: "Aurora", note: "Mine" } });
    expect(other?.call.id).not.toBe("a");
    expect(same).toMatchObject({ isGone: false, call: { id: "a", note: "Mine" } });
  });

  test.each(Object.entries(ways))("%s, the typing stays off a later visit", (_, after) => {
    const board = new Board();
    const call = { id: "a", vessel: "Aurora", berth: "B1", start: 900_000, end: 900_009 };
    const draft = after(board.typing({ note: "Mine" }), board, { op: "book", call });
    expect(draft).toMatchObject({ isGone: true, call: { note: "Mine" } });
  });
});

test("changes to other parts of the call are taken in without a clash", () => {
  const board = new Board();
  const typed = board.typing({ note: "Mine", fields: { IMO: "1" } });
  const draft = followed(typed, board.amend({ start: 2, fields: { Agent: "Theirs" } }));
  expect(draft).toMatchObject({
    base: { version: 1 },
    call: { note: "Mine", start: 2, fields: { IMO: "1", Agent: "Theirs" } },
    clashes: [],
  });
});

describe.each([
  ["note", { note: "Mine" }, { note: "Theirs" }, { note: "Later" }],
  ["vessel", { vessel: "Mine" }, { vessel: "" }, { vessel: "Later" }],
  ["berth", { berth: "B2" }, { berth: "B3" }, { berth: "B1" }],
  ["end", { end: 5 }, { end: 6 }, { end: 7 }],
  ["field IMO", { fields: { IMO: "1" } }, { fields: { IMO: "2" } }, { fields: { IMO: "3" } }],
] as const)("when both planners change the %s", (topic, mine, theirs, later) => {
  test("the clash lasts until one value is chosen", () => {
    const board = new Board();
    const draft = followed(
      followed(board.typing(mine), board.amend(theirs)),
      board.amend({ start: 1 }),
    );
    expect(draft).toMatchObject({ call: mine, base: theirs, clashes: [topic] });
    expect(decided(draft, topic, "typed")).toMatchObject({ call: mine, clashes: [] });
    expect(decided(draft, topic, "saved")).toMatchObject({ call: theirs, clashes: [] });
  });

  test("a further change asks again", () => {
    const board = new Board();
    const draft = decided(followed(board.typing(mine), board.amend(theirs)), topic, "typed");
    expect(followed(draft, board.amend(later)).clashes).toEqual([topic]);
  });

  test("the same value is no clash", () => {
    const board = new Board();
    expect(followed(board.typing(mine), board.amend(mine)).clashes).toEqual([]);
  });
});

describe("the quay's form", () => {
  test.each([
    ["B1>Deep B2 B3 +B4", "B1 B2 B3 +B4", "Deep B2 B3 B4 B4", []],
    ["B1>Deep B2>Mine B3", "B1 B2>Theirs B3", "Deep Theirs B3", ["renaming B2 to Mine"]],
    ["B1 +New B2>Mine B3", "B1 B2>B3 B3>B2", "B1 New B3 B2", ["renaming B2 to Mine"]],
    ["B1>Deep B2", "B1 B2>B3 B3>B2", "Deep B3 B2", ["removing B3"]],
    ["B2 B1>Deep B3", "B1 B3 B2", "Deep B3 B2", ["the order of the berths"]],
    ["B2 B1 +B4", "B1 B2 B3 +B4", "B2 B1 B4 B4", []],
  ])("%s, after a colleague's %s, becomes %s", (mine, theirs, names, lost) => {
    const board = new Board();
    const seen = board.view();
    const form = { berths: rowsOf(mine), cranes: rowsOf("C1>Big C2 C3 C4"), timeZone: "UTC" };
    const now = board.refit("berths", theirs);
    expect(changesAnother(form, seen, now) || !opsFor(form, seen.state, now.state)).toBe(true);

    const merged = carriedOver(form, seen, now);

    expect([merged.draft.berths.map(({ name }) => name).join(" "), merged.lost]).toEqual([
      names,
      lost,
    ]);
    expect(merged.draft).toMatchObject({ cranes: form.cranes, timeZone: "UTC" });
  });

  test("renames a berth that a colleague has only moved", () => {
    const board = new Board();
    const seen = board.view();
    const form = { ...draftOf(seen.state), berths: rowsOf("B1 B2>Mine B3") };
    expect(changesAnother(form, seen, board.refit("berths", "B1 B3 B2"))).toBe(false);
  });
});

test("a half-typed time clashes with one that a colleague saves meanwhile", () => {
  const board = new Board();
  const halfTyped = timeTypedInto(board.typing({}), "end", "");

  const draft = followed(halfTyped, board.amend({ end: 12 }));

  expect(draft.clashes).toEqual(["end"]);
  expect(timeTypedInto(draft, "end", 10).clashes).toEqual(["end"]);
  expect(timeTypedInto(draft, "end", 12).clashes).toEqual([]);
  const theirs = decided(draft, "end", "saved");
  expect([theirs.call.end, theirs.clashes, hasTyping(theirs)]).toEqual([12, [], false]);
});
