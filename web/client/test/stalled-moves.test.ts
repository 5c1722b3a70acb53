import { expect, test } from "vitest";
import { json } from "../src/models/json/index.ts";
import { World } from "./support/world.ts";

/** For a minute each try is rejected for this reason. Only the board `a` is open. */
async function outcomeAfter(reason: string, boards: string[], isVoterDown: boolean) {
  const world = new World();
  for (const board of boards) world.cluster.create(board, json, {});
  const ines = await world.connect("ines");
  ines.open("a", json);
  await world.run(50);
  world.cluster.fate = () => (world.now < 60_000 ? "held" : "served");
  world.cluster.tamper = (it) => {
    if (it.reason === "held") return { ...it, reason };
    const isRefused = "state" in it && isVoterDown && world.now < 60_000;
    return isRefused
      ? { type: "answer", ref: it.ref, status: "refused", reason: "no_majority" }
      : it;
  };
  const edit = ines.edit(...boards.map((board) => ({ board, ops: [] })));
  await world.run(70_000);
  return edit.state;
}

test("a move waits out the outage of a board that is not open", async () => {
  expect(await outcomeAfter("aborted", ["a", "z"], true)).toMatchObject({ status: "confirmed" });
});

test("a move that a working board keeps aborting is given up", async () => {
  expect(await outcomeAfter("aborted", ["a", "z"], false)).toMatchObject({ status: "failed" });
});

test("an edit of an open board waits for as long as a move holds it", async () => {
  expect(await outcomeAfter("held", ["a"], false)).toMatchObject({ status: "confirmed" });
});

test("a move waits for as long as its first board is in doubt", async () => {
  const world = new World();
  for (const board of ["a", "z"]) world.cluster.create(board, json, {});
  const ines = await world.connect("ines");
  ines.open("a", json);
  await world.run(50);
  world.cluster.fate = () => (world.now < 60_000 ? "refused" : "served");
  world.cluster.tamper = (it) => (it.status === "refused" ? { ...it, reason: "in_doubt" } : it);

  const move = ines.edit({ board: "a", ops: [] }, { board: "z", ops: [] });
  await world.run(70_000);

  expect(move.state.status).toBe("confirmed");
});
