import { beforeEach, expect, test } from "vitest";
import { json } from "../src/models/json/index.ts";
import type { Fate } from "./support/model-cluster.ts";
import { World } from "./support/world.ts";

const APPEND = { board: "log", ops: [{ op: "add", path: "/-", value: 1 }] };

let world: World;

beforeEach(() => {
  world = new World();
  world.cluster.create("log", json, []);
});

/** The servers' clocks leap, and the first attempt at the next edit is lost. */
async function editAfterALeap(isSleep: boolean) {
  const ines = await world.connect("ines");
  ines.edit(APPEND);
  await world.run(100);
  world.cluster.clockErrorMillis = 400_000;
  if (isSleep) world.sleptMillis = 400_000;
  const fates: Fate[] = ["lost"];
  world.cluster.fate = () => fates.shift() ?? "served";
  const edit = ines.edit(APPEND);
  await world.run(5_000);
  expect(edit.state.status).toBe("confirmed");
  return world.cluster.board("log").events.map(({ n }) => n);
}

test("the first edit after a sleep gets the servers' present time", async () => {
  expect(await editAfterALeap(true)).toEqual([1, 2]);
});

test("a young edit that has expired unanswered is renamed once the history lacks it", async () => {
  expect(await editAfterALeap(false)).toEqual([1, 3]);
});

test("a fetch whose token is turned down is repeated with a new one", async () => {
  let token = world.token("ines");
  const ines = await world.connect("ines", { token: () => token });
  await world.run(60_000);
  token = world.token("ines");
  world.fetch = async (_, init) => {
    const isCurrent = new Headers(init.headers).get("Authorization") === `Bearer ${token}`;
    return new Response(null, { status: isCurrent ? 200 : 401 });
  };

  const response = ines.fetch("/v1/boards/log");
  await world.run(100);

  expect((await response).status).toBe(200);
});

test("a fetch gives its 401 if no new token comes", async () => {
  const tokens = [world.token("ines")];
  const ines = await world.connect("ines", { token: () => tokens.pop() ?? new Promise(() => {}) });
  world.fetch = async () => new Response(null, { status: 401 });

  const response = ines.fetch("/v1/boards/log");
  await world.run(3_000);

  expect((await response).status).toBe(401);
});
