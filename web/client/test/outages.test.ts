import { beforeEach, describe, expect, test, vi } from "vitest";
import { json } from "../src/models/json/index.ts";
import { type ModelCluster, SERVERS } from "./support/model-cluster.ts";
import { World } from "./support/world.ts";

const APPEND = { op: "add", path: "/-", value: 1 } as const;

let world: World;
let cluster: ModelCluster;

beforeEach(() => {
  world = new World();
  cluster = world.cluster;
  cluster.create("notes", json, []);
});

function setAll(health: Parameters<ModelCluster["set"]>[1]): void {
  for (const server of SERVERS) cluster.set(server, health);
}

async function openNotes(discover = true) {
  const notes = (await world.connect("ines", { discover })).open("notes", json);
  await world.run(20);
  return notes;
}

describe("a pending edit of an open board", () => {
  test.each(["dead", "cut off"] as const)("waits while all servers are %s", async (health) => {
    const notes = await openNotes();
    setAll(health);
    const edit = notes.edit(APPEND);
    await world.run(600_000);
    setAll("up");
    await world.run(30_000);

    expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
  });

  test("is tried again if it was under way when a long outage began, and is then held", async () => {
    const notes = await openNotes();
    cluster.fate = () => {
      setAll("dead");
      return "lost";
    };
    const edit = notes.edit(APPEND);
    await world.run(60_000);
    // The board is live again before the edit has its answer.
    cluster.fate = ({ n }) => {
      if (notes.current().readOnly) return "refused";
      return n === 1 ? "held" : "served";
    };
    setAll("up");
    await world.run(30_000);

    expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
  });

  test.each([
    ["has it", true],
    ["has lost edits", false],
  ])("is not sent again once expired, if its second board %s", async (_, isApplied) => {
    cluster.create("other", json, []);
    const ines = await world.connect("ines");
    const notes = ines.open("notes", json);
    await world.run(20);
    cluster.fate = ({ client, n }) => {
      // An accepted loss can leave an edit on some of its boards.
      const part = { board: "other", subject: "ines", client, n, ops: [APPEND], with: ["notes"] };
      if (isApplied) cluster.board("other").apply(part);
      else cluster.board("other").jump(2 ** 40);
      setAll("dead");
      return "lost";
    };
    const edit = ines.edit(notes.part(APPEND), { board: "other", ops: [APPEND] });
    await world.run(400_000);
    cluster.fate = () => "served";
    setAll("up");
    await world.run(30_000);

    expect(edit.state).toMatchObject({ status: "unknown" });
    expect(cluster.board("notes").seq).toBe(0);
  });

  test.each(["lost", "unanswered"] as const)(
    "is applied once if it was %s, and expired in an outage",
    async (fate) => {
      const notes = await openNotes();
      cluster.fate = () => {
        setAll("dead");
        return fate;
      };
      const edit = notes.edit(APPEND);
      await world.run(400_000);
      cluster.fate = () => "served";
      setAll("up");
      await world.run(30_000);

      expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
      expect(cluster.board("notes").seq).toBe(1);
    },
  );
});

describe.each([true, false])("on a slow link, with discovery %s,", (discover) => {
  test.each([800, 5_000])("a connection that takes %d ms to open is used", async (millis) => {
    cluster.dialMillis = millis;
    const notes = await openNotes(discover);
    await world.run(15_000);

    expect(notes.current().status).toEqual({ kind: "live" });
  });

  test.each([16, 4])("a large edit ends on an uplink of %d KB/s", async (speed) => {
    const ines = await world.connect("ines", { discover });
    cluster.uplinkBytesPerMilli = speed;
    const edits = [1, "x".repeat(200_000), 2].map((value) =>
      ines.edit({ board: "notes", ops: [{ ...APPEND, value }] }),
    );

    await world.until(() => ines.unanswered.current().length === 0, (20 * 200_000) / speed);
    expect(edits.map((edit) => edit.state.status)).toEqual(Array(3).fill("confirmed"));
  });

  test.each([14_000, 120_000])("a snapshot that takes %d ms to arrive is loaded", async (ms) => {
    cluster.snapshotMillis = ms;
    const notes = await openNotes(discover);

    await world.until(() => notes.current().status.kind === "live", 10 * ms);
  });

  test.each(["its own", "the answer's"] as const)(
    "a watch that resumes with a snapshot in %s frame catches up",
    async (frame) => {
      const notes = await openNotes(discover);
      setAll("dead");
      const edit = { board: "notes", subject: "omar", client: "o", n: 1, ops: [APPEND], with: [] };
      cluster.board("notes").apply(edit);
      cluster.snapshotMillis = 14_000;
      cluster.snapshotFrame = frame;
      setAll("up");

      await world.until(() => notes.current().seq === 1 && !notes.current().readOnly, 300_000);
    },
  );
});

test("a board that is in doubt is live again after an outage", async () => {
  const notes = await openNotes();
  setAll("dead");
  await world.run(4_000);
  const inDoubt = { type: "answer", status: "refused", reason: "in_doubt", message: "" };
  cluster.tamper = (it) => ("state" in it ? { ...inDoubt, ref: it.ref } : it);
  setAll("up");
  await world.run(10_000);

  expect(notes.current().status).toEqual({ kind: "live" });
});

test("promises settle once a token that cannot be renewed has expired", async () => {
  const ines = await world.connect("ines", { token: world.token("ines", 10_000) });
  cluster.fate = () => {
    setAll("dead");
    return "lost";
  };
  const sent = ines.edit({ board: "notes", ops: [APPEND] });
  await world.run(12_000);
  setAll("up");
  const unsent = ines.edit({ board: "other", ops: [APPEND] });
  const notes = ines.open("notes", json);
  await world.run(40_000);

  expect(sent.state).toMatchObject({ status: "unknown", reason: "unauthorized" });
  expect(unsent.state).toMatchObject({ status: "failed", reason: "unauthorized" });
  expect(notes.current().status).toMatchObject({ kind: "failed", reason: "unauthorized" });
});

describe("behind a load balancer", () => {
  async function openBalanced() {
    const client = await world.connect("ines", { servers: ["http://balancer"], discover: false });
    const notes = client.open("notes", json);
    await world.run(60_000);
    return notes;
  }

  test("a client leaves a server that is cut off, though its connection stays open", async () => {
    const notes = await openBalanced();
    cluster.balancedTo = "s2";
    const edit = notes.edit(APPEND);
    cluster.set("s1", "cut off");
    await world.run(5_000);

    expect(edit.state).toMatchObject({ status: "confirmed" });
    expect(notes.current()).toMatchObject({ status: { kind: "live" }, server: { name: "s2" } });
  });

  test("a client leaves a server that falls silent, and its board stays writable", async () => {
    const notes = await openBalanced();
    cluster.balancedTo = "s2";
    cluster.set("s1", "paused");
    const edit = notes.edit(APPEND);
    await world.run(1_500);

    expect(edit.state).toMatchObject({ status: "confirmed" });
    expect(notes.current()).toMatchObject({ status: { kind: "live" }, server: { name: "s2" } });
  });

  test.each([1_600, 2_500, 4_000])("a client gets used to a round trip of %d ms", async (ms) => {
    const notes = await openBalanced();
    cluster.uplinkMillis = ms;
    cluster.dialMillis = 3 * ms;
    await world.run(6 * ms);

    const edits = [];
    for (let n = 0; n < 20; n++) {
      edits.push(notes.edit(APPEND));
      await world.run(2 * ms);
    }

    expect(edits.map((edit) => edit.state.status)).toEqual(Array(20).fill("confirmed"));
  });

  test("a client returns to it without trying every server's own address", async () => {
    cluster.isFirewalled = true;
    const client = await world.connect("ines", { servers: ["http://balancer"], discover: true });
    const notes = client.open("notes", json);
    await world.run(60_000);
    const dials = vi.spyOn(cluster, "accept");
    cluster.balancedTo = "s2";
    cluster.set("s1", "dead");
    const edit = notes.edit(APPEND);
    await world.run(10_000);

    expect(edit.state).toMatchObject({ status: "confirmed" });
    expect(dials.mock.calls[1]?.[0]).toContain("balancer");
  });

  test("a client connects at a slow pace while no server has a majority", async () => {
    const notes = await openBalanced();
    setAll("cut off");
    await world.run(60_000);
    expect(cluster.requests("hello").length).toBeLessThanOrEqual(13);
    expect(notes.current().status.kind).toBe("stalled");

    cluster.set("s3", "up");
    cluster.balancedTo = "s3";
    await world.run(15_000);
    expect(notes.current().status.kind).toBe("live");
  });
});

test("a client keeps its connections to servers' own addresses while they are cut off", async () => {
  await openNotes();
  setAll("cut off");
  await world.run(60_000);

  expect(cluster.requests("hello")).toHaveLength(SERVERS.length);
});

test("a board stays stalled while the majority is behind what it shows", async () => {
  const notes = await openNotes();
  notes.edit(APPEND);
  await world.run(100);
  setAll("cut off");
  await world.run(4_000);

  const behind = cluster.board("notes").snapshot(0);
  cluster.tamper = (it) => {
    if (it.type === "live") return { ...it, type: "stalled", reason: "gone on" };
    return "state" in it ? { ...it, ...behind } : it;
  };
  setAll("up");
  await world.run(10_000);
  expect(notes.current()).toMatchObject({ status: { kind: "stalled" }, seq: 1 });

  cluster.tamper = (it) => it;
  await world.run(10_000);
  expect(notes.current().status.kind).toBe("live");
});

test("a watch that is ended as ahead loads the board afresh, at its lower seq", async () => {
  const era = 2 ** 40;
  cluster.tamper = (it) => ("state" in it ? { ...it, seq: era } : it);
  const notes = await openNotes();
  expect(notes.current().seq).toBe(era);

  cluster.tamper = (it) => it;
  cluster.endAsAhead("notes");
  await world.run(1_000);
  notes.edit(APPEND);
  await world.run(1_000);

  expect(notes.current()).toMatchObject({ status: { kind: "live" }, seq: 1, pending: [] });
});

describe("after a reload, a board is never live without the edits that were confirmed before", () => {
  async function reopen() {
    const before = await openNotes();
    for (let n = 0; n < 3; n++) before.edit(APPEND);
    await world.run(100);
    before.close();
    // A replica that is behind answers every read that allows it to.
    const old = cluster.board("notes").snapshot(0);
    const mayBeOld = (ref: unknown) =>
      cluster.requests("read").findLast((it) => it.ref === ref)?.atLeast === 0;
    cluster.tamper = (it) => ("state" in it && mayBeOld(it.ref) ? { ...it, ...old } : it);
    const notes = (await world.connect("ines")).open("notes", json);
    const liveSeqs = new Set<number>();
    async function watchFor(millis: number) {
      for (const end = world.now + millis; world.now < end; await world.run(1)) {
        if (notes.current().status.kind === "live") liveSeqs.add(notes.current().seq);
      }
    }
    return { notes, liveSeqs, watchFor };
  }

  test("if its first server is cut off", async () => {
    const { liveSeqs, watchFor } = await reopen();
    cluster.set("s1", "cut off");
    await watchFor(1_000);

    expect([...liveSeqs]).toEqual([3]);
  });

  test("and shows what it can, as stalled, while all are", async () => {
    const { notes, liveSeqs, watchFor } = await reopen();
    setAll("cut off");
    await watchFor(4_000);
    expect(notes.current()).toMatchObject({ status: { kind: "stalled" }, seq: 0 });

    setAll("up");
    await watchFor(4_000);
    expect([...liveSeqs]).toEqual([3]);
  });

  test("if a server says that it is live again before it sends the missed edits", async () => {
    const { liveSeqs, watchFor } = await reopen();
    setAll("cut off");
    await watchFor(4_000);

    const { tamper } = cluster;
    cluster.tamper = (it) => (it.type === "edit" ? { type: "live", board: "notes" } : tamper(it));
    setAll("up");
    await watchFor(4_000);
    expect([...liveSeqs]).toEqual([3]);
  });

  test("if the board is in doubt, which a replica that is behind can say too", async () => {
    const { liveSeqs, watchFor } = await reopen();
    const { tamper } = cluster;
    const refusal = { status: "refused", reason: "in_doubt", message: "" };
    cluster.tamper = (it) => {
      const isDefault = "state" in it && cluster.requests("read").at(-1)?.atLeast === undefined;
      return isDefault ? { type: "answer", ref: it.ref, ...refusal } : tamper(it);
    };
    await watchFor(1_000);

    expect([...liveSeqs]).toEqual([3]);
  });
});

test("a board that is in doubt opens as live, though it refuses default reads", async () => {
  cluster.snapshotMillis = 500;
  const refusal = { status: "refused", reason: "in_doubt", message: "", retryAfterMs: 60_000 };
  cluster.tamper = (it) => {
    const isDefault = "state" in it && cluster.requests("read").at(-1)?.atLeast === undefined;
    return isDefault ? { type: "answer", ref: it.ref, ...refusal } : it;
  };
  const notes = await openNotes();
  await world.run(1_500);

  expect(notes.current().status.kind).toBe("live");
});

test("a malformed edit whose connection fails does not hold up the next", async () => {
  const notes = await openNotes();
  cluster.fate = ({ n }) => {
    if (n > 1) return "served";
    return cluster.requests("edit").length === 1 ? "lost" : "malformed";
  };
  const edits = [notes.edit(APPEND), notes.edit(APPEND)];
  await world.run(1_000);

  expect(edits.map((edit) => edit.state.status)).toEqual(["unknown", "confirmed"]);
});

test("a client that only watches learns of the server that replaces its own", async () => {
  cluster.tamper = (it) =>
    "servers" in it ? { ...it, servers: [{ name: "s1", url: "http://s1" }] } : it;
  const notes = await openNotes();
  cluster.tamper = (it) => (it.type === "snapshot" ? { ...it, type: "view", members: ["s2"] } : it);
  cluster.pushSnapshots("notes");
  await world.run(100);

  cluster.set("s1", "dead");
  await world.run(5_000);

  expect(notes.current().status).toEqual({ kind: "live" });
});
