import { berthPlan, type PlanOp } from "@tessera/client/berth-plan";
import { expect, test } from "vitest";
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

  const ops = opsFor({ ...draftOf(base), berths }, base, copy.state());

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
