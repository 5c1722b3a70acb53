/** The requests that are not plain edits have the guards that edits have. */

import { expect, test } from "vitest";
import type { Client } from "../src/index.ts";
import { json } from "../src/models/json/index.ts";
import { World } from "./support/world.ts";

const add = (value: string) => ({ op: "add", path: "/list/-", value }) as const;
const failure = (code: number, status: string, reason: string) =>
  Response.json({ status, reason, message: reason }, { status: code });

test.each<[string, (client: Client) => Promise<unknown>]>([
  ["label", (it) => it.label("doc", { stage: "draft" })],
  ["delete", (it) => it.delete("doc")],
  ["undelete", (it) => it.undelete("doc")],
  ["purge", (it) => it.purge("doc")],
  ["a retention", (it) => it.fetch("/v1/boards/doc/retention", { method: "PUT", body: "{}" })],
])("every attempt at %s names the revision from before the first", async (_, change) => {
  const world = new World();
  const sent: string[] = [];
  let revision = 40;
  world.fetch = async (url) => {
    if (url.endsWith("/revision")) return Response.json({ revision: ++revision });
    return sent.push(url) === 1 ? failure(504, "unknown", "late") : Response.json({});
  };
  const client = await world.connect("ines", { servers: ["http://s1", "http://s2"] });

  await world.settled(change(client));

  expect(sent).toEqual(Array(2).fill(expect.stringMatching(/[?&]revision=41$/)));
});

test("nothing is sent that an earlier release would misread", async () => {
  const world = new World();
  world.cluster.features = [];
  world.cluster.create("doc", json, { list: [] });
  const sent: string[] = [];
  world.fetch = async (url) => Response.json({ count: sent.push(url) });
  const client = await world.connect("ines");

  for (const call of [
    () => client.delete("doc"),
    () => client.readAt("doc", { seq: 0 }),
    () => client.readCsv("doc"),
    () => client.findEdits("doc", { subject: "ivo" }),
    () => client.boards(),
  ]) {
    await expect(world.settled<unknown>(call())).rejects.toMatchObject({ reason: "not_possible" });
  }
  client.edit({ board: "doc", ops: [add("plain")] });
  const guarded = client.edit({ board: "doc", ops: [add("guarded")], ifSeq: 7 });

  expect(await world.settled(guarded.outcome)).toMatchObject({ reason: "not_possible" });
  expect(world.cluster.requests("edit")).toHaveLength(1);
  expect(sent).toEqual([]);
});

test("a guard that is not a number does not get lost", async () => {
  const world = new World();
  const client = await world.connect("ines");

  const edit = client.edit({ board: "doc", ops: [add("a")], ifSeq: Number.NaN });

  expect(edit.state).toMatchObject({ status: "failed", reason: "malformed" });
});

test("a revert that may have been applied is never failed", async () => {
  const world = new World();
  let attempts = 0;
  world.fetch = async () =>
    attempts++ === 0 ? failure(504, "unknown", "late") : failure(403, "invalid", "forbidden");
  const client = await world.connect("ines");

  const outcome = await world.settled(client.revert("doc", { toSeq: 1, ifSeq: 2 }));

  expect(outcome).toMatchObject({ status: "unknown", reason: "forbidden" });
});

test("a revert takes its turn among the edits, and the copy has it once it is confirmed", async () => {
  const world = new World();
  world.cluster.create("doc", json, { list: [] });
  world.cluster.watchLagMillis = 300;
  const [client, server] = [await world.connect("ines"), await world.connect("server")];
  world.fetch = async () => {
    const ops = [{ op: "replace", path: "/list", value: [] }];
    return Response.json(await server.edit({ board: "doc", ops }).outcome);
  };
  const board = client.open("doc", json);
  await world.settled(board.ready());

  board.edit(add("earlier"));
  const shown = client.revert("doc", { toSeq: 0, ifSeq: 1 }).then(() => board.current().state);
  const later = board.edit(add("later"));

  expect(await world.settled(shown)).toEqual({ list: ["later"] });
  expect(await world.settled(later.outcome)).toEqual({ status: "confirmed", seqs: { doc: 3 } });
});

test("a revoked token is replaced", async () => {
  const world = new World();
  world.cluster.create("doc", json, { list: [] });
  const [revoked, good] = [world.token("ines", 9_000_000), world.token("ines")];
  const tokens = [revoked];
  world.cluster.tamper = (message) =>
    "follows" in message && world.cluster.requests("hello").at(-1)?.token === revoked
      ? { type: "answer", ref: message.ref, status: "invalid", reason: "revoked", message: "" }
      : message;
  const client = await world.connect("ines", { token: () => tokens.pop() ?? good });

  const edit = client.edit({ board: "doc", ops: [add("a")] });

  expect(await world.settled(edit.outcome)).toMatchObject({ status: "confirmed" });
});
