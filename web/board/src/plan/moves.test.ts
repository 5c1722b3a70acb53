import type { Call } from "@tessera/client/berth-plan";
import { expect, test } from "vitest";
import { HOUR } from "../chart/time.ts";
import {
  amended,
  moved,
  movedAcross,
  newCall,
  opsOf,
  type PlanBoard,
  rebased,
  resized,
} from "./moves.ts";

function call(id: string, berth: string, from: number, to: number, ...cranes: string[]): Call {
  return {
    id,
    berth,
    cranes,
    start: from * HOUR,
    end: to * HOUR,
    vessel: id,
    note: "",
    version: 7,
  };
}

function boardWith(...calls: Call[]): PlanBoard {
  const equipment = { berths: ["B1", "B2"], cranes: ["C1", "C2", "C3", "C4"] };
  const state = {
    ...equipment,
    calls: new Map(calls.map((each) => [each.id, each])),
  };
  return { current: () => ({ state }) } as unknown as PlanBoard;
}

const aurora = call("aurora", "B1", 10, 20, "C1");

test("an amendment names only what changed, and is guarded by the version that was seen", () => {
  const board = boardWith(aurora);
  expect(opsOf(moved(board, aurora, board, "B1", HOUR)).map(({ op }) => op)).toEqual([
    { op: "amend", id: "aurora", ifVersion: 7, set: { start: 11 * HOUR, end: 21 * HOUR } },
  ]);
  expect(opsOf(amended(board, aurora, { cranes: ["C1"] }))).toEqual([]);
});

test("a ship that changes berth gets the nearest cranes that are free", () => {
  const board = boardWith(aurora, call("petrel", "B1", 25, 40, "C3"));
  expect(moved(board, aurora, board, "B2", 0).call.cranes).toEqual(["C3"]);
  expect(moved(board, aurora, board, "B2", 10 * HOUR).call.cranes).toEqual(["C4"]);
});

test("a ship that crosses to a board with its id gets another, and a free berth", () => {
  const [from, to] = [boardWith(aurora), boardWith(call("aurora", "B1", 15, 16))];
  expect(opsOf(movedAcross(from, aurora, to)).map(({ op }) => op)).toMatchObject([
    { op: "cancel", id: "aurora", ifVersion: 7 },
    { op: "book", call: { id: expect.stringMatching(/^aurora-./), berth: "B2" } },
  ]);
});

test("an end can't be pulled past the other", () => {
  const board = boardWith(aurora);
  expect(resized(board, aurora, "end", -99 * HOUR).call.end).toBe(10.5 * HOUR);
  expect(resized(board, aurora, "start", 99 * HOUR).call.start).toBe(19.5 * HOUR);
});

test("a new call is offered where it fits", () => {
  const plan = boardWith(aurora, call("petrel", "B2", 0, 15), call("tern", "B2", 30, 40)).current()
    .state;
  expect(newCall(plan, 0)).toMatchObject({ berth: "B2", start: 15 * HOUR, end: 27 * HOUR });
  expect(newCall(plan, 4.5 * HOUR, "B1")).toMatchObject({ start: 4 * HOUR, end: 10 * HOUR });
});

test("typing is carried over to a call that a colleague has changed, crane by crane and field by field", () => {
  const from = {
    ...call("a", "B1", 0, 4, "C1", "C2"),
    fields: { IMO: "1", Agent: "Old", Flag: "NL" },
  };
  const fields = { IMO: "1", Agent: "New", Flag: "NL", Hazard: "3" };
  const onto = { ...from, note: "Ben's", cranes: ["C2", "C3"], fields };
  const typed = { note: "", cranes: ["C1", "C4"], fields: { IMO: "9", Agent: "Old" } };

  expect(rebased(typed, from, onto)).toEqual({
    cranes: ["C3", "C4"],
    fields: { IMO: "9", Agent: "New", Hazard: "3" },
  });
});
