import { berthPlan, type PlanOp, withQuayGuard } from "@tessera/client/berth-plan";
import { describe, expect, test } from "vitest";
import { amended, moved, type PlanBoard, type Proposal, partsOf } from "./moves.ts";
import { draftOf, opsFor, problemWith } from "./quay.ts";

const call = (id: string, berth: string, cranes: string[]) => ({
  id,
  vessel: id,
  berth,
  cranes,
  start: 0,
  end: 9,
  note: "",
  version: 0,
});

function quay() {
  const calls = { a: call("a", "B1", ["C1"]), b: call("b", "B2", []) };
  return berthPlan.load({ berths: ["B1", "B2", "B3"], cranes: ["C1"], calls });
}

test("calls follow berths that swap names, and a colleague's new berth is kept", () => {
  const copy = quay();
  const base = copy.state();
  const berths = [
    { key: 0, was: "B1", name: "B2" },
    { key: 1, was: "B2", name: " B1 " },
  ];
  const colleagues: PlanOp[] = [{ op: "equip", addBerths: ["B4"] }];
  copy.apply(colleagues, 1);

  const ops = opsFor({ ...draftOf(base), berths }, base, copy.state()) ?? [];

  expect(copy.check(ops)).toBeUndefined();
  copy.apply(ops, 2);
  expect(copy.state().berths.filter((name) => name !== "B4")).toEqual(["B2", "B1"]);
  expect(copy.state().berths).toContain("B4");
  expect([...copy.state().calls.values()].map(({ berth }) => berth)).toEqual(["B2", "B1"]);
});

test("an untouched form makes no edit, and one with a repeated name cannot be saved", () => {
  const plan = quay().state();
  const draft = draftOf(plan);
  expect(opsFor(draft, plan, plan)).toEqual([]);
  const cranes = [...draft.cranes, { key: 1, name: "C1" }];
  expect(problemWith({ ...draft, cranes })).toBe("Two cranes are called C1.");
});

/** Saves a form, in which "a>b" renames a crane and "+a" adds one, after a colleague's change. */
function saved(base: string, rows: string, now: string): string | undefined {
  const load = (names: string) =>
    berthPlan.load({ berths: [], cranes: names.split(" "), calls: {} });
  const cranes = rows.split(" ").map((row, key) => {
    const [was = "", name = was] = row.split(">");
    return row.startsWith("+") ? { key, name: row.slice(1) } : { key, was, name };
  });
  const [before, copy] = [load(base).state(), load(now)];
  const ops = opsFor({ ...draftOf(before), cranes }, before, copy.state());
  if (ops) copy.apply(ops, 1);
  return ops && copy.state().cranes.join(" ");
}

test.each([
  ["C1>Big C2 C3", "C1 C3 C2 C4", "Big C3 C2 C4"],
  ["C1>Big C2 C3", "C2 C3 C1", "C2 C3 Big"],
  ["C1 C2 C3 +C4", "C2 C1 C3", "C2 C1 C3 C4"],
  ["C2 C1 C3", "C1 C2 C3 C4", "C2 C1 C3 C4"],
  ["C2 C1 C3", "C1 C3 C2", undefined],
  ["C1>Big C2 C3", "Huge C2 C3", undefined],
  ["C1 C2 C3 +C4", "C4 C1 C2 C3", undefined],
])("the form %s, saved when a colleague has made it %s, gives %s", (rows, now, result) => {
  expect(saved("C1 C2 C3", rows, now)).toBe(result);
});

test("a form does not overwrite a time zone that a colleague has set since", () => {
  const base = quay().state();
  const draft = { ...draftOf(base), timeZone: "UTC" };
  expect(opsFor(draft, base, { ...base, timeZone: "Asia/Singapore" })).toBeUndefined();
});

describe.each(["berths", "cranes"] as const)(
  "when 1 of the %s is removed, and 2 and 3 become 1 and 2",
  (list) => {
    const booking = (name: string): PlanOp[] => [
      { op: "book", call: list === "berths" ? call("new", name, []) : call("new", "4", [name]) },
    ];
    function renumbering() {
      const names = [..."1234"];
      const copy = berthPlan.load({ berths: names, cranes: names, calls: {} });
      const base = copy.state();
      const rows = [..."234"].map((was, key) => ({ key, was, name: "124".charAt(key) }));
      const save = () => opsFor({ ...draftOf(base), [list]: rows }, base, copy.state());
      function apply(ops: unknown) {
        expect(ops).toBeInstanceOf(Array);
        expect(copy.check(ops as PlanOp[])).toBeUndefined();
        const inverse = copy.inverse(ops as PlanOp[]);
        copy.apply(ops as PlanOp[], 1);
        return () => inverse(copy.state());
      }
      return { copy, save, apply };
    }

    test("the form saves nothing if a colleague has booked the one that it removes", () => {
      const { save, apply } = renumbering();
      apply(booking("1"));
      expect(save()).toBeUndefined();
    });

    test("the undo is rejected if a colleague has booked a reused name", () => {
      const { copy, save, apply } = renumbering();
      const undo = apply(save());
      apply(withQuayGuard(copy.state(), booking("1")));
      expect(undo()).toMatchObject({ reason: "changed" });
    });

    test("and so is the redo", () => {
      const { copy, save, apply } = renumbering();
      const redo = apply(apply(save())());
      apply(withQuayGuard(copy.state(), booking("2")));
      expect(redo()).toMatchObject({ reason: "changed" });
    });

    test.each(["2", "4"])("a call that was at %s before is there again after the undo", (name) => {
      const { copy, save, apply } = renumbering();
      apply(booking(name));
      const before = copy.state();
      apply(apply(save())());
      const reused = list === "berths" ? "reusedBerths" : "reusedCranes";
      expect(copy.state()).toEqual({ ...before, [reused]: ["1", "2"] });
    });

    test("the undo is accepted if a colleague has booked a name that kept its meaning", () => {
      const { copy, save, apply } = renumbering();
      const undo = apply(save());
      apply(booking("4"));
      apply(undo());
      expect(copy.state()[list]).toEqual([..."1234"]);
    });
  },
);

test("a swap of names is rejected if a booking of one is ordered just before it", () => {
  const copy = quay();
  const base = copy.state();
  const berths = ["B1", "B3", "B2"].map((name, key) => ({ key, was: `B${key + 1}`, name }));
  const ops = opsFor({ ...draftOf(base), berths }, base, base) ?? [];
  copy.apply([{ op: "book", call: { ...call("new", "B3", []), start: 10, end: 19 } }], 1);
  expect(copy.check(ops)).toMatchObject({ reason: "unequipped" });
});

describe.each(["berths", "cranes"] as const)("when two empty %s swap their names", (list) => {
  const names = [..."123"];
  const place = list === "berths" ? { berth: "3" } : { cranes: ["3"] };
  const ship = { ...call("a", "1", []), version: 0 };

  function setUp() {
    const copy = berthPlan.load({ berths: names, cranes: names, calls: { a: ship } });
    const board = {
      current: () => ({ state: copy.state() }),
      part: (...ops: PlanOp[]) => ({ ops }),
    } as unknown as PlanBoard;
    function swap() {
      const base = copy.state();
      const rows = [..."132"].map((name, key) => ({ key, was: `${key + 1}`, name }));
      copy.apply(opsFor({ ...draftOf(base), [list]: rows }, base, base) ?? [], 9);
    }
    const sent = (proposal: Proposal) => partsOf(proposal).at(-1)?.ops as PlanOp[];
    return { copy, board, swap, sent };
  }

  const proposals: Record<string, (board: PlanBoard) => Proposal> = {
    booking: (to) => ({
      to,
      call: { ...call("new", "1", []), start: 10, end: 19, ...place },
      quay: to.current().state,
    }),
    amendment: (board) => amended(board, ship, place),
    move: (to) => {
      const leaving = { ...call("new", "1", ["1", "2", "3"]), start: 10, end: 19 };
      return moved(setUp().board, leaving, to, "3", 0);
    },
  };

  test.each(Object.entries(proposals))(
    "a %s that was sent before that, and is ordered after it, is rejected",
    (_, propose) => {
      const { copy, board, swap, sent } = setUp();
      const ops = sent(propose(board));
      expect(copy.check(ops)).toBeUndefined();
      swap();
      expect(copy.check(ops)).toMatchObject({ message: `the ${list} have been changed since` });
      expect(copy.check(sent(propose(board)))).toBeUndefined();
    },
  );

  test("so is an undo that gives a call one of the names", () => {
    const { copy, swap } = setUp();
    copy.apply([{ op: "amend", id: "a", set: place }], 1);
    const cancelling: PlanOp[] = [{ op: "cancel", id: "a" }];
    const inverse = copy.inverse(cancelling);
    copy.apply(cancelling, 2);
    const undo = inverse(copy.state()) as PlanOp[];
    swap();
    expect(copy.check(undo)).toMatchObject({ reason: "changed" });
  });

  test("an edit that names no berth or crane is applied", () => {
    const { copy, board, swap, sent } = setUp();
    const ops = sent(amended(board, ship, { note: "Two tugs", end: 12 }));
    swap();
    expect(copy.check(ops)).toBeUndefined();
  });
});

test("after a renumbering that leaves the list as it was, a booking gets the name and place that it saw", () => {
  const copy = berthPlan.load({ berths: [..."123"], cranes: [], calls: {} });
  const seen = copy.state();
  const booking = withQuayGuard(seen, [{ op: "book", call: call("new", "3", []) }]);
  const berths = [..."132"].map((was, key) => ({ key, was, name: `${key + 1}` }));

  copy.apply(opsFor({ ...draftOf(seen), berths }, seen, seen) ?? [], 1);

  expect(copy.state()).toEqual({ ...seen, reusedBerths: ["2", "3"] });
  expect(copy.check(booking)).toBeUndefined();
});

test("a name that nobody has touched keeps its spaces", () => {
  const plan = berthPlan
    .load({ berths: ["B2 "], cranes: [], calls: { a: call("a", "B2 ", []) } })
    .state();

  const ops = opsFor({ ...draftOf(plan), timeZone: "UTC" }, plan, plan);

  expect(ops).toEqual([{ op: "equip", timeZone: "UTC", ifTimeZone: "" }]);
});
