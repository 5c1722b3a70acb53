import { beforeEach, describe, expect, test, vi } from "vitest";
import type { Board, Client, Edit } from "../src/index.ts";
import { authorOf } from "../src/index.ts";
import {
  amend,
  berthPlan,
  book,
  cancel,
  type Plan,
  type PlanOp,
} from "../src/models/berth-plan/index.ts";
import { json } from "../src/models/json/index.ts";
import { type Fate, type ModelCluster, SERVERS } from "./support/model-cluster.ts";
import { ModelDisk, World } from "./support/world.ts";

type Quay = Board<Plan, PlanOp>;

const AURORA = { id: "aurora", berth: "B1", cranes: ["C1"], start: 0, end: 10 };
const BOREAS = { id: "boreas", berth: "B2", cranes: ["C1"], start: 5, end: 15 };

let world: World;
let cluster: ModelCluster;
let ines: Client;
let north: Quay;

beforeEach(async () => {
  world = new World();
  cluster = world.cluster;
  for (const id of ["north", "south"]) {
    cluster.create(id, berthPlan, { berths: ["B1", "B2"], cranes: ["C1"], calls: {} });
  }
  ines = await world.connect("ines");
  north = await open(ines);
});

async function open(client: Client, id = "north"): Promise<Quay> {
  const board = client.open(id, berthPlan);
  await world.run(20);
  return board;
}

async function outcomeOf(edit: Edit) {
  await world.until(() => edit.state.status !== "pending");
  await world.run(20);
  return edit.state;
}

function shown(board: Quay, id = "aurora") {
  const call = board.current().state.calls.get(id);
  if (call === undefined) throw new Error(`${id} is not shown`);
  return call;
}

function script(...fates: Fate[]): void {
  cluster.fate = () => fates.shift() ?? "served";
}

function setAll(health: Parameters<ModelCluster["set"]>[1]): void {
  for (const server of SERVERS) cluster.set(server, health);
}

describe("an optimistic edit", () => {
  test("shows at once, and stays between its answer and its event", async () => {
    cluster.watchLagMillis = 1_000;
    const edit = north.edit(book(AURORA));
    expect(shown(north).version).toBe(-edit.id);
    expect(north.current().agreed.calls.size).toBe(0);

    expect(await outcomeOf(edit)).toEqual({ status: "confirmed", seqs: { north: 1 } });
    expect(north.current().seq).toBe(0);
    expect(shown(north).version).toBe(1);

    await world.run(1_000);
    expect(north.current()).toMatchObject({ seq: 1, pending: [] });
  });

  test("gives way to one that was ordered first, and says what it hit", async () => {
    const omar = await open(await world.connect("omar"));
    cluster.fate = ({ boards }) =>
      JSON.stringify(boards).includes("boreas") ? "refused" : "served";
    const loser = north.edit(book(BOREAS));
    await outcomeOf(omar.edit(book(AURORA)));

    const hit = [
      { kind: "call", id: "aurora" },
      { kind: "crane", id: "C1" },
    ];
    expect([...north.current().state.calls.keys()]).toEqual(["aurora"]);
    expect(north.current().pending).toMatchObject([{ conflict: { reason: "overlap", hit } }]);
    script();
    expect(await outcomeOf(loser)).toMatchObject({ status: "rejected", board: "north", hit });
  });

  test("may be guarded by the version of one that is still pending, or just was", async () => {
    north.edit(book(AURORA));
    north.edit(amend(shown(north), { end: 11 }));
    const grabbed = shown(north);
    await world.run(100);

    expect(north.check(amend(grabbed, { end: 12 }))).toBeUndefined();
    await outcomeOf(north.edit(amend(grabbed, { end: 12 })));
    expect(cluster.board("north").events).toMatchObject([
      { seq: 1 },
      { ops: [{ ifVersion: 1 }] },
      { ops: [{ ifVersion: 2 }] },
    ]);
  });

  test("is rejected, and not resent, if the one that it builds on was", async () => {
    const omar = await open(await world.connect("omar"));
    cluster.watchLagMillis = 1_000;
    await outcomeOf(omar.edit(book({ ...AURORA, vessel: "Omar's" })));
    north.edit(book(AURORA));
    const follower = north.edit(cancel(shown(north)));

    expect(await outcomeOf(follower)).toMatchObject({ status: "rejected", reason: "changed" });
    await world.run(1_000);
    expect(cluster.requests("edit").map((it) => it.follows)).toEqual([undefined, undefined, 1]);
    expect(cluster.board("north").seq).toBe(1);
  });

  test("that is malformed is left out, and harms no other", async () => {
    north.edit(book({ ...BOREAS, start: 0.5 }));
    north.edit(book(AURORA));
    expect([...north.current().state.calls.keys()]).toEqual(["aurora"]);
    expect(north.current().pending[0]?.conflict?.reason).toBe("malformed");
  });

  test("is undone and redone, in a row and across boards, around another's change", async () => {
    const south = await open(ines, "south");
    const omar = await open(await world.connect("omar"));
    const booking = north.edit(book(AURORA));
    const drag = north.edit(amend(shown(north), { start: 2 }));
    await world.run(100);
    await outcomeOf(omar.edit(amend(shown(omar), { note: "Omar's" })));
    const move = ines.edit(north.part(cancel(shown(north))), south.part(book(shown(north))));

    ines.undo(move);
    const undone = ines.undo(drag);
    expect(await outcomeOf(undone)).toMatchObject({ status: "confirmed" });
    expect(shown(omar)).toMatchObject({ start: 0, note: "Omar's" });
    expect(south.current().state.calls.size).toBe(0);
    await outcomeOf(ines.undo(undone));
    expect(shown(omar).start).toBe(2);
    expect(ines.undo(booking).state).toMatchObject({ status: "rejected", reason: "changed" });
  });
});

describe("resending", () => {
  test("keeps the name while in doubt, and takes a new one after `held`", async () => {
    script("lost", "refused", "held", "served");
    await outcomeOf(north.edit(book(AURORA)));
    const attempts = cluster.requests("edit").map(({ n, settled }) => [n, settled]);
    expect(attempts).toEqual([
      [1, 0],
      [1, 0],
      [1, 0],
      [2, 0],
    ]);
    expect(cluster.requests("edit").at(-1)?.retries).toMatchObject([{ n: 1 }]);
  });

  // The lost connection must carry only the second edit, or the first would be in doubt too.
  test.each([
    ["lost", 100],
    ["late", 0],
  ] as const)(
    "gives up on an edit that was only refused, but never on one that was %s",
    async (fate, gapMillis) => {
      cluster.fate = ({ n }) =>
        n === 2 && cluster.requests("edit").filter((it) => it.n === 2).length === 1
          ? fate
          : "refused";
      const refused = north.edit(book(AURORA));
      await world.run(gapMillis);
      const doubtful = north.edit(book(BOREAS));
      await world.run(200_000);
      expect([refused.state.status, doubtful.state.status]).toEqual(["failed", "pending"]);
    },
  );

  test.each([
    ["unanswered", { status: "confirmed", seqs: { south: 4 } }],
    ["lost", { status: "failed", reason: "expired" }],
  ] as const)("an edit that was %s, and has expired, is looked up", async (fate, outcome) => {
    const omar = await world.connect("omar");
    for (const id of ["B3", "B4", "B5"]) {
      await outcomeOf(omar.edit({ board: "south", ops: [{ op: "equip", addBerths: [id] }] }));
    }
    cluster.fate = () => {
      setAll("dead");
      return fate;
    };
    const edit = ines.edit({ board: "south", ops: [book(AURORA)] });
    await world.run(400_000);
    script();
    setAll("up");
    expect(await outcomeOf(edit)).toMatchObject(outcome);
  });

  test.each([0, 1])("an expired edit is unknown after a loss and %d more edits", async (later) => {
    cluster.fate = () => {
      setAll("dead");
      return "lost";
    };
    const edit = ines.edit({ board: "south", ops: [book(AURORA)] });
    await world.run(400_000);
    const south = cluster.board("south");
    south.jump(2 ** 40);
    if (later > 0) {
      const ops = [{ op: "equip", addBerths: ["B9"] }];
      south.apply({ subject: "omar", client: "tab", n: 1, ops, board: "south", with: [] });
    }
    script();
    setAll("up");
    expect(await outcomeOf(edit)).toMatchObject({ status: "unknown" });
  });

  test.each([600_000, -600_000])("stamps an edit again if clocks were set by %d ms", async (ms) => {
    await outcomeOf(north.edit({ op: "equip", addBerths: ["B8"] }));
    cluster.clockErrorMillis = ms;
    expect(await outcomeOf(north.edit(book(AURORA)))).toMatchObject({ status: "confirmed" });
  });

  test("goes on after a reload, with the versions that later edits wait for", async () => {
    const disk = new ModelDisk(world);
    const before = await world.connect("ines", { store: disk.open() });
    const board = await open(before);
    cluster.watchLagMillis = 1_000;
    cluster.fate = () => {
      world.after(0, () => before.close());
      return "unanswered";
    };
    board.edit(book(AURORA));
    board.edit(amend(shown(board), { end: 11 }));
    await world.run(100);

    script();
    const after = await world.connect("ines", { store: disk.open() });
    const restored = after.unanswered.current();
    await world.run(2_000);
    expect(restored.map((edit) => edit.state.status)).toEqual(["confirmed", "confirmed"]);
    expect(shown(north)).toMatchObject({ end: 11, version: 2 });
  });

  test.each(["unanswered", "lost"] as const)(
    "an edit that was %s before its tab was closed for an hour is applied once",
    async (fate) => {
      const disk = new ModelDisk(world);
      const before = await world.connect("ines", { store: disk.open() });
      cluster.fate = () => {
        world.after(0, () => before.close());
        return fate;
      };
      before.edit({ board: "south", ops: [{ op: "equip", addBerths: ["B9"] }] });
      await world.run(100);
      ines.close();
      await world.run(3_600_000);

      script();
      const after = await world.connect("ines", { store: disk.open() });
      const outcomes = after.unanswered.current().map(outcomeOf);

      expect(await Promise.all(outcomes)).toEqual([{ status: "confirmed", seqs: { south: 1 } }]);
      expect(disk.edits.size).toBe(0);
    },
  );

  test("an edit that was shown as rejected is not applied by a later tab", async () => {
    const disk = new ModelDisk(world);
    const store = disk.open();
    // The tab is closed before it has removed the edit from the store.
    const write: typeof store.write = (put, remove) =>
      remove.length > 0 ? new Promise(() => {}) : store.write(put, remove);
    const before = await world.connect("ines", { store: { ...store, write } });
    await outcomeOf(north.edit(book(AURORA)));
    const edit = before.edit(north.part(book(BOREAS)));
    await world.run(100);
    const shownBefore = edit.state.status;
    before.close();
    await outcomeOf(north.edit(cancel(shown(north))));
    ines.close();
    await world.run(3_600_000);

    const after = await world.connect("ines", { store: disk.open() });
    const [outcome] = await Promise.all(after.unanswered.current().map(outcomeOf));

    expect([shownBefore, outcome?.status]).toEqual(["pending", "confirmed"]);
  });

  test("does not take another user's edit of the same name for its own", async () => {
    const disk = new ModelDisk(world);
    const omar = await world.connect("omar", { store: disk.open() });
    await outcomeOf(north.edit(book(AURORA)));
    await world.run(1_000);
    const { client = "", n = 0 } = north.current().recent[0] ?? {};
    omar.close();
    disk.edits.set(1, {
      id: 1,
      parts: [{ board: "north", ops: [{ op: "equip", addBerths: ["B9"] }] }],
      cluster: cluster.id.slice(0, -8),
      name: { client, n, at: cluster.time(), after: [0] },
    });
    ines.close();
    await world.run(3_600_000);

    const after = await world.connect("omar", { store: disk.open() });
    const outcomes = after.unanswered.current().map(outcomeOf);

    expect(await Promise.all(outcomes)).toEqual([{ status: "confirmed", seqs: { north: 2 } }]);
  });

  test("does not resend an expired edit to a board whose `seq` has gone back", async () => {
    const disk = new ModelDisk(world);
    const before = await world.connect("ines", { store: disk.open() });
    cluster.fate = () => {
      world.after(0, () => before.close());
      return "unanswered";
    };
    before.edit({ board: "south", ops: [{ op: "equip", addBerths: ["B9"] }] });
    await world.run(100);
    script();
    // The client had seen `seq` 100 before an operator accepted the loss of those edits.
    for (const edit of disk.edits.values()) Object.assign(edit.name ?? {}, { after: [100] });
    ines.close();
    await world.run(3_600_000);

    const after = await world.connect("ines", { store: disk.open() });
    const outcomes = after.unanswered.current().map(outcomeOf);

    expect(await Promise.all(outcomes)).toMatchObject([{ status: "unknown" }]);
  });

  test("states the name in the current token, cut to fit", async () => {
    let name = "Omar";
    const omar = await world.connect("u7", { token: () => world.token("u7", 8_000, name) });
    const equip = (id: string) =>
      outcomeOf(omar.edit(north.part({ op: "equip", addBerths: [id] })));
    await equip("B8");
    name = "🚢".repeat(40);
    await world.run(8_000);
    await equip("B9");
    await world.run(1_000);

    expect(north.current().recent.map(authorOf)).toEqual(["Omar", "🚢".repeat(34)]);
  });

  describe("whose user is renamed while an edit is unanswered", () => {
    /** Every attempt under the former name has this fate, until the gateway refuses that name. */
    async function editWhileRenamed(fate: Fate, untilMillis = 120_000) {
      let name = "Omar";
      const omar = await world.connect("u7", { token: () => world.token("u7", 8_000, name) });
      cluster.fate = ({ client }) => (client.endsWith("Omar") ? fate : "served");
      const edit = omar.edit({ board: "south", ops: [{ op: "equip", addBerths: ["B9"] }] });
      name = "Umar";
      await world.until(() => edit.state.status !== "pending" || world.now > untilMillis, 500_000);
      return { ...edit.state, applied: cluster.board("south").seq };
    }

    test("sends it under the new name if it has had no effect", async () => {
      expect(await editWhileRenamed("refused")).toMatchObject({ status: "confirmed", applied: 1 });
    });

    test("finds it in the history if it was applied", async () => {
      const outcome = await editWhileRenamed("unanswered");
      expect(outcome).toMatchObject({ status: "confirmed", applied: 1 });
    });

    test("never says that it failed if it may yet be applied", async () => {
      expect((await editWhileRenamed("lost", 300_000)).status).not.toBe("failed");
    });

    test("learns its outcome once it has expired, if it was lost on the way", async () => {
      expect(await editWhileRenamed("lost", 400_000)).toMatchObject({
        status: "failed",
        applied: 0,
      });
      expect(world.now).toBeGreaterThan(300_000);
    });
  });

  test("follows the views of a restored board, which are numbered anew", async () => {
    const tell = async (event: object) => {
      cluster.tamper = (it) => (it.type === "snapshot" ? { ...it, ...event } : it);
      cluster.pushSnapshots("north");
      await world.run(50);
    };
    await tell({ type: "view", view: 9, members: ["old"] });

    await tell({ seq: 1_800_000_000_000_000, view: 1 });
    expect(north.current()).toMatchObject({ view: 1, members: [] });

    await tell({ type: "view", view: 2, members: ["new"] });
    expect(north.current()).toMatchObject({ view: 2, members: ["new"] });
  });

  test("renews its token in time even with no board open", async () => {
    const askedAt: number[] = [];
    const token = () => {
      askedAt.push(world.now);
      return world.token("omar", 100_000);
    };
    await world.connect("omar", { token });

    await world.run(250_000);

    const gaps = askedAt.slice(1).map((time, index) => time - (askedAt[index] ?? 0));
    expect(gaps.map((gap) => Math.round(gap / 1_000))).toEqual([75, 75, 75]);
  });

  test("keeps an edit for as long as its user takes to sign in again", async () => {
    let token = world.token("omar", -1_000);
    const omar = await world.connect("omar", { token: () => token });
    const edit = omar.edit(north.part(book(AURORA)));

    await world.run(120_000);
    expect(edit.state.status).toBe("pending");
    token = world.token("omar");

    expect(await outcomeOf(edit)).toMatchObject({ status: "confirmed" });
  });

  test("follows `try`, unless that server can't be reached", async () => {
    const servers = async (sequencer: "s2" | "s3") => {
      cluster.sequencer = sequencer;
      cluster.received.length = 0;
      for (const id of [1, 2, 3])
        await outcomeOf(north.edit({ op: "equip", addBerths: [sequencer + id] }));
      return cluster.requests("edit").map((request) => request.server);
    };
    cluster.set("s3", "dead");
    expect(await servers("s3")).toEqual(["s1", "s1", "s1"]);
    expect(await servers("s2")).toEqual(["s1", "s2", "s2"]);
  });
});

describe("retries", () => {
  test("wait for `retryAfterMs`, whatever the reason", async () => {
    script("refused", "served");
    cluster.tamper = (it) => (it.status === "refused" ? { ...it, retryAfterMs: 700 } : it);
    const edit = north.edit(book(AURORA));
    await world.run(690);
    expect(cluster.requests("edit")).toHaveLength(1);
    await world.run(100);
    expect(edit.state.status).toBe("confirmed");
  });

  test("stay within half a second of each other for ten seconds", async () => {
    cluster.fate = () => "refused";
    north.edit(book(AURORA));
    for (let round = 0; round < 19; round++) {
      cluster.received.length = 0;
      await world.run(520);
      expect(cluster.requests("edit")).not.toHaveLength(0);
    }
  });

  test("back off to seconds", async () => {
    cluster.fate = () => "refused";
    north.edit(book(AURORA));
    await world.run(60_000);
    cluster.received.length = 0;
    await world.run(15_000);
    expect(cluster.requests("edit").length).toBeLessThanOrEqual(10);
  });

  test("that fail are held to a budget, and those that succeed are not", async () => {
    cluster.fate = () => "refused";
    const edits = Array.from({ length: 100 }, (_, i) => {
      cluster.create(`b${i}`, berthPlan, { berths: ["B1"], cranes: ["C1"], calls: {} });
      return ines.edit({ board: `b${i}`, ops: [book(AURORA)] });
    });
    await world.run(10_000);
    expect(cluster.requests("edit").length).toBeLessThanOrEqual(100 + 50 + 5 * 10);

    script();
    await world.run(3_500);
    expect(new Set(edits.map((edit) => edit.state.status))).toEqual(new Set(["confirmed"]));
  });

  test("share one backoff for reconnecting", async () => {
    for (let i = 0; i < 30; i++) {
      cluster.create(`b${i}`, berthPlan, { berths: [], cranes: [], calls: {} });
      await open(ines, `b${i}`);
    }
    setAll("dead");
    await world.run(20_000);
    const dial = vi.spyOn(cluster, "accept");
    await world.run(60_000);
    expect(dial.mock.calls.length).toBeLessThan(130);
  });

  test("leave a server that stays overloaded", async () => {
    cluster.sequencer = "s1";
    cluster.fate = ({ server }) => (server === "s1" ? "refused" : "served");
    cluster.tamper = (it) => (it.status === "refused" ? { ...it, reason: "overloaded" } : it);
    await outcomeOf(north.edit(book(AURORA)));
    await outcomeOf(north.edit(cancel(shown(north))));
    const atFirst = cluster.requests("edit").map((edit) => edit.server === "s1");
    expect(atFirst).toEqual([true, true, false, false]);
  });
});

describe("a server that is about to stop", () => {
  test("answers what it has, while watches and later edits go elsewhere", async () => {
    cluster.fate = () => {
      cluster.giveNotice("s1");
      return "served";
    };
    expect(await outcomeOf(north.edit(book(AURORA)))).toMatchObject({ status: "confirmed" });
    await world.run(100);
    expect(north.current().server?.name).toMatch(/s2|s3/);
    expect(await outcomeOf(north.edit(cancel(shown(north))))).toMatchObject({
      status: "confirmed",
    });
    const servers = cluster.requests("edit").map((edit) => edit.server);
    expect(servers).toEqual(["s1", north.current().server?.name]);
  });
});

describe("a live copy", () => {
  test("pings a late server only twice a second", async () => {
    cluster.watchLagMillis = 10_000;
    cluster.tamper = (message) =>
      message.status === "confirmed" ? { ...message, ref: 0 } : message;
    north.edit(book(AURORA));
    await world.run(1_000);
    const before = cluster.requests("ping").length;
    await world.run(2_000);
    expect(cluster.requests("ping").length - before).toBe(4);
  });

  test("resends an edit within half a second if a prompt server falls silent", async () => {
    cluster.set("s1", "paused");
    const edit = north.edit(book(AURORA));
    await world.run(500);
    expect(edit.state).toMatchObject({ status: "confirmed" });
  });

  test("leaves a silent server without ever going read-only", async () => {
    const readOnly: boolean[] = [];
    north.subscribe(() => readOnly.push(north.current().readOnly));
    expect(north.current().server?.name).toBe("s1");
    cluster.set("s1", "paused");
    await world.run(2_000);
    expect(north.current().server?.name).toMatch(/s2|s3/);
    expect(new Set(readOnly)).toEqual(new Set([false]));
  });

  test.each([
    ["cut off", "no_majority"],
    ["dead", "unreachable"],
  ] as const)(
    "is read-only while all servers are %s, and finds one that is not",
    async (how, reason) => {
      setAll(how);
      await world.run(3_000);
      expect(north.current()).toMatchObject({
        readOnly: true,
        status: { kind: "stalled", reason },
      });
      expect(north.edit(book(AURORA)).state).toMatchObject({
        status: "failed",
        reason: "read_only",
      });

      cluster.set("s3", "up");
      await world.run(10_000);
      expect(north.current()).toMatchObject({ readOnly: false, server: { name: "s3" } });
    },
  );

  test("shows no hold that has ended between its snapshot and its watch", async () => {
    const omar = await world.connect("omar");
    const pending = [{ client: "other", n: 1, subject: "ben", ops: [book(AURORA)] }];
    cluster.tamper = (message) => ("state" in message ? { ...message, pending } : message);

    const board = await open(omar);
    await world.run(100);

    expect(board.current().held).toEqual([]);
  });

  test("says so when its hash is not the server's, and takes a fresh snapshot", async () => {
    const omar = await world.connect("omar");
    cluster.tamper = (message) => {
      if (message.type !== "edit") return message;
      return { ...message, ops: [book({ ...AURORA, note: "a flipped bit" })] };
    };
    omar.edit({ board: "north", ops: [book(AURORA)] });
    while (north.current().seq < 1) await world.run(0.5);
    expect(north.current()).toMatchObject({ readOnly: true, status: { kind: "diverged", seq: 1 } });

    await world.run(100);
    const { hash } = cluster.board("north").snapshot();
    expect(north.current()).toMatchObject({ readOnly: false, mismatches: 1, hash });
    expect(shown(north).note).toBe("");
  });

  test("does not flood the servers if no snapshot ever has its hash", async () => {
    ines.open("south", json);
    await world.run(60_000);
    expect(cluster.requests("read").length).toBeLessThan(15);
  });

  test("fails for good on a board that does not exist, or is of another app", async () => {
    cluster.create("notes", json, {});
    const reasons = ["west", "notes"].map((id) =>
      ines
        .open(id, berthPlan)
        .ready()
        .catch((error) => error.reason),
    );
    await world.run(100);
    expect(await Promise.all(reasons)).toEqual(["no_such_board", "wrong_model"]);
  });

  test("tells of a burst once a frame, and keeps what did not change", async () => {
    await outcomeOf(north.edit(book(AURORA)));
    const [before, listener] = [north.current(), vi.fn()];
    north.subscribe(listener);
    for (let n = 1; n <= 250; n++) {
      const ops = [book({ id: `c${n}`, berth: "B2", start: n, end: n + 1 })];
      cluster
        .board("north")
        .apply({ board: "north", subject: "omar", client: "o", n, ops, with: [] });
    }
    cluster.set("s1", "up");
    await world.run(100);

    expect(listener).toHaveBeenCalledOnce();
    expect([before.state.calls.size, north.current().state.calls.size]).toEqual([1, 251]);
    expect(shown(north)).toBe(before.state.calls.get("aurora"));
    expect(north.current().recent).toHaveLength(200);
  });

  test("is shared until its last user has closed it", async () => {
    const second = await open(ines);
    north.close();
    north.close();
    expect(second.current().status.kind).toBe("live");
    second.close();
    await world.run(20);
    expect([cluster.requests("watch").length, cluster.requests("unwatch").length]).toEqual([1, 1]);
  });
});

describe("presence", () => {
  test("sends nothing until used, and then only the latest of a burst", async () => {
    const omar = await open(await world.connect("omar"));
    await world.run(10_000);
    expect(cluster.requests("presence")).toEqual([]);

    for (let x = 1; x <= 1_000; x++) {
      north.announce({ x });
      await world.run(1);
    }
    await world.run(100);
    expect(cluster.requests("presence").length).toBeLessThanOrEqual(22);
    expect(omar.peers.current()).toMatchObject([{ subject: "ines", data: { x: 1_000 } }]);
  });

  test("outlasts a failover, and expires if a leave is lost", async () => {
    const omar = await open(await world.connect("omar"));
    omar.peers.subscribe(() => {});
    north.announce("here");
    cluster.set("s1", "dead");
    await world.run(20_000);
    expect(omar.peers.current()).toHaveLength(1);
    ines.close();
    await world.run(8_100);
    expect(omar.peers.current()).toEqual([]);
  });
});

test("a deleted board fails", async () => {
  await outcomeOf(north.edit(book(AURORA)));
  cluster.delete("north");
  await world.run(20);
  expect(north.current()).toMatchObject({ readOnly: true, status: { reason: "no_such_board" } });
});

describe("a token", () => {
  test("is renewed before it expires, on the same connection, through a failure of its source", async () => {
    const token = vi.fn(async () => world.token("omar", 60_000));
    const omar = await world.connect("omar", { token });
    await open(omar);
    token.mockRejectedValueOnce(new Error("offline"));
    cluster.received.length = 0;
    await world.run(100_000);

    expect(token).toHaveBeenCalledTimes(4);
    expect(cluster.requests("hello")).toHaveLength(2);
    expect(cluster.requests("watch")).toEqual([]);
    expect(omar.connection.current().unauthorized).toBeUndefined();
  });

  test("never leaves TLS, whatever URLs the servers give", async () => {
    ines.close();
    const accept = vi.spyOn(cluster, "accept");
    const omar = await world.connect("omar", { servers: ["https://s1"] });
    await open(omar);
    cluster.set("s1", "dead");
    const edit = omar.edit({ board: "north", ops: [book(AURORA)] });

    expect(await outcomeOf(edit)).toMatchObject({ status: "confirmed" });
    const dialled = new Set(accept.mock.calls.map(([url]) => url));
    expect(dialled.size).toBeGreaterThan(1);
    for (const url of dialled) expect(url).toMatch(/^wss:/);
  });

  test("that is turned down is replaced, but never by another user's", async () => {
    let next = world.token("omar", -1);
    const omar = await world.connect("omar", { token: () => next });
    next = world.token("mallory");
    const edit = omar.edit({ board: "north", ops: [book(AURORA)] });
    await world.run(5_000);
    expect(omar.connection.current().unauthorized).toBeDefined();
    expect(cluster.requests("edit")).toEqual([]);

    next = world.token("omar");
    expect(await outcomeOf(edit)).toMatchObject({ status: "confirmed" });
  });
});
