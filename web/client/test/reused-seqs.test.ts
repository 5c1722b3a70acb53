/** The client runs on while `restore --keep-seqs` gives its numbers to other edits. */

import { expect, onTestFinished, test } from "vitest";
import { connect } from "../src/index.ts";
import { amend, berthPlan, book, type Call } from "../src/models/berth-plan/index.ts";
import { Cluster, eventually } from "./support/cluster.ts";

const ship = (id: string, start: number) => book({ id, berth: "B1", start, end: start + 1 });
const cancel = (id: string, ifVersion: number) => ({ op: "cancel", id, ifVersion }) as const;

test("no number of the former era is taken for one of the new", async () => {
  const cluster = await Cluster.found(3);
  onTestFinished(() => cluster.close());
  const user = async () => {
    const client = await connect({ servers: [cluster.url("s1")], token: cluster.adminToken });
    onTestFinished(() => client.close());
    return client;
  };
  await cluster.create("b", "berth-plan", { berths: ["B1"] });
  const [watcher, writer] = [await user(), await user()];
  const board = watcher.open("b", berthPlan);
  await board.ready();
  await board.edit(ship("shared", 0)).outcome;
  await cluster.create("quiet", "berth-plan", { berths: ["B1"] });
  const quiet = watcher.open("quiet", berthPlan);
  const closed = writer.open("quiet", berthPlan);
  await Promise.all([quiet.ready(), closed.ready()]);
  closed.close();
  await cluster.backUp();
  await board.edit(ship("reused", 1)).outcome;
  await board.edit(ship("lost", 2)).outcome;
  const seen = writer.open("b", berthPlan);
  await seen.ready();
  seen.close();
  const inForm = board.current().state.calls.get("lost") as Call;
  const stranger = await user();
  const { steps } = await stranger.diff({ board: "b" }, { board: "b", seq: 2 });

  await cluster.restore("--keep-seqs");
  await eventually(() => expect(board.current()).toMatchObject({ seq: 1, readOnly: false }));
  await board.edit(ship("reused", 5)).outcome;

  expect(board.current()).toMatchObject({ seq: 2, mismatches: 0 });
  expect([...board.current().state.calls.keys()].sort()).toEqual(["reused", "shared"]);
  const send = (op: unknown) => writer.edit({ board: "b", ops: [op] }).outcome;
  expect(await send(cancel("reused", 2))).toMatchObject({ status: "rejected", reason: "changed" });
  await writer.edit({ board: "b", ops: [ship("lost", 6)] }).outcome;
  await eventually(() => expect(board.current().seq).toBe(3));
  const changed = { status: "rejected", reason: "changed" };
  const present = board.current().state.calls.get("lost") as Call;
  expect(await stranger.edit({ board: "b", ops: steps[0] ?? [] }).outcome).toMatchObject(changed);
  expect(await stranger.revert("b", { toSeq: 1, ifSeq: 3, era: "0" })).toMatchObject(changed);
  const [old, fresh] = [inForm, present].map((it) => board.edit(amend(it, { note: "mine" })));
  expect(await old?.outcome).toMatchObject(changed);
  expect(await fresh?.outcome).toMatchObject({ status: "confirmed" });
  expect(await send(cancel("shared", 1))).toMatchObject({ status: "confirmed" });
  expect(await board.edit(cancel("reused", 2)).outcome).toMatchObject({ status: "confirmed" });

  // On this board, neither client had seen anything that the backup lacks.
  const sendQuiet = (op: unknown) => writer.edit({ board: "quiet", ops: [op] }).outcome;
  await sendQuiet(ship("first", 0));
  await sendQuiet(ship("second", 1));
  await eventually(() => expect(quiet.current()).toMatchObject({ seq: 2, readOnly: false }));
  expect(await sendQuiet(cancel("first", 1))).toMatchObject({ status: "confirmed" });
  expect(await quiet.edit(cancel("second", 2)).outcome).toMatchObject({ status: "confirmed" });
});
