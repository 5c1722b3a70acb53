import { beforeEach, describe, expect, test } from "vitest";
import { Versions } from "../src/core/versions.ts";
import { amend, berthPlan, book, type Call } from "../src/models/berth-plan/index.ts";
import { json } from "../src/models/json/index.ts";
import { ModelDisk, World } from "./support/world.ts";

const APPEND = { op: "add", path: "/-", value: 1 } as const;

let world: World;

beforeEach(() => {
  world = new World();
  world.cluster.create("quay", berthPlan, { berths: ["B"], cranes: [], calls: {} });
  for (const id of ["notes", "other"]) world.cluster.create(id, json, []);
  world.cluster.orderMillis = () => 5;
});

test("a provisional version stands for the real one after thousands of other edits", async () => {
  const ines = await world.connect("ines");
  const quay = ines.open("quay", berthPlan);
  await world.run(50);
  quay.edit(book({ id: "a", berth: "B", start: 0, end: 1 }));
  const call = quay.current().state.calls.get("a") as Call;
  for (let n = 0; n < 2_000; n++) ines.edit({ board: "notes", ops: [] });
  await world.until(() => ines.unanswered.current().length === 0);

  const edit = quay.edit(amend(call, { note: "checked" }));
  await world.run(100);

  expect(edit.state.status).toBe("confirmed");
});

test("a version that is forgotten is told from that of an edit that was not applied", () => {
  const versions = new Versions();
  for (let id = 1; id <= 250_000; id++) versions.remember("quay", id, id + 7);
  versions.remember("quay", 250_001, "not applied");

  const fates = [1, 150_000, 250_001].map((id) => versions.fateOf("quay", id));
  expect(fates).toEqual(["forgotten", 150_007, "not applied"]);
});

test("an edit in doubt holds back `settled` only on its own boards", async () => {
  const ines = await world.connect("ines");
  world.cluster.tamper = (it) =>
    JSON.stringify(it.seqs ?? "").includes("other") ? { ...it, status: "unknown" } : it;
  const doubtful = ines.edit({ board: "other", ops: [APPEND] });
  for (let n = 0; n < 3; n++) {
    await world.run(100);
    ines.edit({ board: "notes", ops: [APPEND] });
  }
  await world.run(100);
  world.cluster.tamper = (it) => it;
  await world.run(1_000);

  const last = world.cluster.requests("edit").findLast((it) => "notes" in it.boards);
  expect(last).toMatchObject({ n: 4, settled: 3 });
  expect(doubtful.state).toEqual({ status: "confirmed", seqs: { other: 1 } });
});

describe("an expired edit of a board that was not open, and whose oldest history is gone,", () => {
  async function outcomeIf(fate: "lost" | "unanswered", oldestSeq: number, aheadMillis = 0) {
    const omar = await world.connect("omar");
    const omarEdits = () => omar.edit({ board: "notes", ops: [] });
    omarEdits();
    omarEdits();
    await world.run(10_000);
    const disk = new ModelDisk(world);
    world.cluster.clockErrorMillis = aheadMillis;
    const before = await world.connect("ines", { store: disk.open() });
    world.cluster.fate = () => {
      world.cluster.clockErrorMillis = 0;
      return fate;
    };
    before.edit({ board: "notes", ops: [APPEND] });
    await world.run(100);
    before.close();
    if (aheadMillis > 0) {
      world.cluster.fate = () => "served";
      omarEdits();
    }
    await world.run(400_000);
    world.cluster.fate = () => "served";
    omarEdits();
    await world.run(5_000);
    world.cluster.board("notes").oldestSeq = oldestSeq;

    const [edit] = (await world.connect("ines", { store: disk.open() })).unanswered.current();
    await world.run(5_000);
    return [edit?.state.status, world.cluster.board("notes").snapshot().state];
  }

  test.each(["lost", "unanswered"] as const)("is applied once if it was %s", async (fate) => {
    expect(await outcomeIf(fate, 2)).toEqual(["confirmed", [1]]);
  });

  test("is applied if it was lost, and no edit from before it is kept", async () => {
    expect(await outcomeIf("lost", 3)).toEqual(["confirmed", [1]]);
  });

  test("is not sent again if its time came from a clock that was ahead", async () => {
    await outcomeIf("unanswered", 4, 20_000);

    const appends = world.cluster.requests("edit").filter((it) => it.boards.notes?.length === 1);
    expect(new Set(appends.map(({ client, n }) => `${client} ${n}`)).size).toBe(1);
  });

  test("is not sent again if it may be among the edits that are gone", async () => {
    expect(await outcomeIf("unanswered", 4)).toEqual(["unknown", [1]]);
  });
});
