/** One table of faults, run against every request that goes over HTTP. */

import { describe, expect, test } from "vitest";
import type { Client } from "../src/index.ts";
import { json } from "../src/models/json/index.ts";
import type { ServerName } from "./support/model-cluster.ts";
import { World } from "./support/world.ts";

const ANSWER = {
  status: "confirmed",
  seqs: { doc: 0 },
  seq: 0,
  fromSeq: 0,
  events: [],
  steps: [],
  settled: true,
};
const add = { op: "add", path: "/list/-", value: 1 } as const;
const failure = (code: number, status: string, reason: string) =>
  Response.json({ status, reason, message: reason }, { status: code });

const CALLS: [string, (client: Client) => Promise<unknown>][] = [
  ["createBoard", (it) => it.createBoard("doc", { app: "json" })],
  ["label", (it) => it.label("doc", { stage: "final" })],
  ["delete", (it) => it.delete("doc")],
  ["undelete", (it) => it.undelete("doc")],
  ["purge", (it) => it.purge("doc")],
  ["boards", (it) => it.boards()],
  ["search", (it) => it.search({ vessel: "Aurora" })],
  ["changes", (it) => it.changes()],
  ["readAt", (it) => it.readAt("doc", { seq: 0 })],
  ["readCsv", (it) => it.readCsv("doc")],
  ["findEdits", (it) => it.findEdits("doc", { subject: "ivo" })],
  ["diff", (it) => it.diff({ board: "doc" }, { state: {} })],
  [
    "revert",
    async (it) => {
      const outcome = await it.revert("doc", { toSeq: 0, ifSeq: 0 });
      if (outcome.status !== "confirmed") throw outcome;
    },
  ],
  [
    "fetch",
    async (it) => {
      const body = await (await it.fetch("/v1/placement")).json();
      if (body.reason) throw body;
    },
  ],
];

/** A world whose servers answer over HTTP as their health allows. */
function newWorld(answer = (_: RequestInit) => Response.json(ANSWER)): World {
  const world = new World();
  world.cluster.create("doc", json, { list: [] });
  world.fetch = async (url, init) => {
    const health = world.cluster.health[new URL(url).hostname as ServerName];
    if (health === "dead") throw new TypeError("fetch failed");
    if (health === "paused") return new Promise(() => {});
    return health === "cut off" ? failure(503, "refused", "no_majority") : answer(init);
  };
  return world;
}

describe.each(CALLS)("%s", (_, call) => {
  test.each(["dead", "paused", "cut off"] as const)(
    "leaves its seed once that is %s",
    async (health) => {
      const world = newWorld();
      const client = await world.connect("ines");
      await world.settled(call(client));
      await world.run(60_000);
      world.cluster.set("s1", health);

      await world.settled(call(client), 3_000);
      await expect(world.settled(call(client), 200)).resolves.not.toBeInstanceOf(Error);
    },
  );

  test("gets a new token for one that is revoked", async () => {
    const world = newWorld((init) =>
      new Headers(init.headers).get("Authorization") === `Bearer ${good}`
        ? Response.json(ANSWER)
        : failure(401, "invalid", "revoked"),
    );
    const [tokens, good] = [[world.token("ines", 9_000_000)], world.token("ines")];
    const client = await world.connect("ines", { token: () => tokens.pop() ?? good });

    await expect(world.settled(call(client), 5_000)).resolves.not.toBeInstanceOf(Error);
  });

  test("awaits an answer for as long as its bytes arrive", async () => {
    const signals: (AbortSignal | null | undefined)[] = [];
    const world = newWorld(({ signal }) => {
      signals.push(signal);
      const pieces = [JSON.stringify(ANSWER), ..." ".repeat(40)];
      const body = new ReadableStream({
        async pull(stream) {
          await new Promise<void>((wake) => world.after(1_000, wake));
          const piece = pieces.pop();
          if (piece === undefined) stream.close();
          else stream.enqueue(new TextEncoder().encode(piece));
        },
      });
      return new Response(body);
    });

    await world.settled(call(await world.connect("ines")));

    expect(signals.some((it) => it?.aborted)).toBe(false);
    expect(signals.length).toBeLessThanOrEqual(2);
  });

  test("ends with its patience", async () => {
    const world = newWorld(() => failure(503, "refused", "overloaded"));

    const result = world.settled(call(await world.connect("ines")), 35_000);

    await expect(result).rejects.toMatchObject({ reason: "overloaded" });
  });

  test("ends with its client, which then sends nothing", async () => {
    const world = newWorld();
    let requests = 0;
    world.fetch = () => new Promise(() => requests++);
    const client = await world.connect("ines");
    const result = call(client);
    await world.until(() => requests > 0);

    client.close();

    await expect(world.settled(result, 1_000)).rejects.toMatchObject({ reason: "closed" });
    await expect(world.settled(call(client), 1_000)).rejects.toMatchObject({ reason: "closed" });
    expect(requests).toBe(1);
  });
});

test("a search asks another server if its own is cut off", async () => {
  const world = newWorld();
  world.fetch = async (url) =>
    Response.json(
      url.startsWith("http://s1")
        ? { matches: [], settled: false, unavailable: ["doc"] }
        : { matches: [{ board: "doc", seq: 0 }], settled: true, unavailable: [] },
    );
  const client = await world.connect("ines");
  await world.settled(client.open("doc", json).ready());

  expect((await world.settled(client.search({ vessel: "Aurora" }))).matches).toHaveLength(1);
});

test("a moment without a value is not taken for the present", async () => {
  const client = await newWorld().connect("ines");

  const state = client.readAt("doc", { seq: undefined as never });

  await expect(state).rejects.toMatchObject({ reason: "malformed" });
});

test.each<[string, (world: World, client: Client) => Promise<unknown>]>([
  ["its deletion", async (world) => world.cluster.delete("doc")],
  ["a later edit in the feed", (world, client) => world.settled(client.changes())],
])("a member that is cut off does not give a board after %s was shown", async (_, show) => {
  const world = newWorld(() => Response.json({ events: [{ board: "doc", seq: 2 }] }));
  const client = await world.connect("ines", { discover: false });
  const board = client.open("doc", json);
  await world.settled(board.ready());
  await world.settled(board.edit(add).outcome);
  await show(world, client);
  await world.run(100);
  board.close();
  world.cluster.set("s1", "cut off");

  const again = client.open("doc", json);
  await world.run(20_000);

  expect(again.current()).toMatchObject({ seq: -1, status: { kind: "stalled" } });
});

test("a stalled copy ends if the majority has deleted its board", async () => {
  const world = newWorld();
  const board = (await world.connect("ines")).open("doc", json);
  await world.settled(board.ready());
  world.cluster.tamper = (message) =>
    "state" in message
      ? { ...message, status: "invalid", reason: "no_such_board", deleted: true }
      : message;

  world.cluster.set("s1", "cut off");
  await world.run(3_000);

  expect(board.current().status).toMatchObject({ kind: "failed", reason: "no_such_board" });
});

test("a client can edit a board that it has brought back", async () => {
  const world = newWorld();
  const client = await world.connect("ines");
  await world.settled(client.open("doc", json).ready());
  world.cluster.delete("doc");
  await world.run(100);
  await world.settled(client.undelete("doc"));

  const { outcome } = client.edit({ board: "doc", ops: [add] });

  expect(await world.settled(outcome)).toMatchObject({ status: "confirmed" });
});

test("edits in doubt that every server turns down end together", async () => {
  const world = newWorld();
  const board = (await world.connect("ines")).open("doc", json);
  await world.settled(board.ready());
  world.cluster.fate = () => "lost";
  const edits = Array.from({ length: 10 }, () => board.edit(add).outcome);
  await world.run(100);
  world.cluster.fate = () => "refused";
  world.cluster.tamper = (message) =>
    message.reason === "catching_up"
      ? { ...message, status: "invalid", reason: "forbidden" }
      : message;

  const outcomes = await world.settled(Promise.all(edits), 40_000);

  expect(outcomes).toEqual(Array(10).fill(expect.objectContaining({ status: "unknown" })));
});
