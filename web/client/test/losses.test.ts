import { expect, test } from "vitest";
import { json } from "../src/models/json/index.ts";
import type { Fate } from "./support/model-cluster.ts";
import { ModelDisk, World } from "./support/world.ts";

const APPEND = { board: "log", ops: [{ op: "add", path: "/-", value: 1 }] };

async function beginWith(fates: Fate[]) {
  const world = new World();
  const disk = new ModelDisk(world);
  world.cluster.create("log", json, []);
  world.cluster.fate = () => fates.shift() ?? "refused";
  const client = await world.connect("ines", { store: disk.open() });
  const edit = client.edit(APPEND);
  await world.run(5_000);
  return { world, cluster: world.cluster, disk, client, edit };
}

test.each([false, true])(
  "a held edit that a survivor applies is applied once (reload: %s)",
  async (reloads) => {
    const { world, cluster, disk, client } = await beginWith(["lost", "held"]);
    if (reloads) {
      client.close();
      const fates: Fate[] = ["held"];
      cluster.fate = () => fates.shift() ?? "refused";
      await world.connect("ines", { store: disk.open() });
      await world.run(5_000);
    }

    cluster.acceptLoss("ines", cluster.requests("edit").slice(0, 1));
    cluster.fate = () => "served";
    await world.until(() => disk.edits.size === 0);

    expect(cluster.board("log").events).toHaveLength(1);
  },
);

test("an edit that has waited out a loss is applied under its name", async () => {
  const { world, cluster, edit } = await beginWith(["lost"]);

  cluster.acceptLoss("ines", []);
  cluster.fate = () => "served";
  await world.until(() => edit.state.status !== "pending");

  expect(edit.state.status).toBe("confirmed");
  expect(cluster.board("log").events.map(({ n }) => n)).toEqual([1]);
});

test("an edit names the era that its board last told", async () => {
  const { world, cluster, client, edit } = await beginWith(["lost"]);
  cluster.tamper = (it) => (it.beforeLoss ? { ...it, era: "0.7-a" } : it);

  cluster.acceptLoss("ines", []);
  cluster.fate = () => "served";
  await world.until(() => edit.state.status !== "pending");
  client.edit(APPEND);
  await world.run(100);

  const eras = cluster.requests("edit").map((it) => it.sentIn);
  expect([eras[0], ...eras.slice(-2)]).toEqual(["0", "0.7-a", "0.7-a"]);
});
