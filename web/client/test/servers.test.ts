/** The client against real server processes. Boards are on s1 to s3, and s4 only forwards. */

import { readFile } from "node:fs/promises";
import fc from "fast-check";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { tutorial } from "../examples/tutorial.ts";
import {
  type Client,
  connect,
  type Edit,
  type Model,
  type Options,
  type Store,
} from "../src/index.ts";
import { amend, berthPlan, book, type Call } from "../src/models/berth-plan/index.ts";
import { json, type PatchOp } from "../src/models/json/index.ts";
import { DOCUMENT, patches, planOps, QUAY, renumberingOps } from "./support/arbitraries.ts";
import { Cluster, eventually } from "./support/cluster.ts";
import { SEEDS } from "./support/seeds.ts";

let cluster: Cluster;
const tokens = { ines: "", omar: "" };

beforeAll(async () => {
  cluster = await Cluster.found(4);
  tokens.ines = await cluster.token("ines", "--write=*");
  tokens.omar = await cluster.token("omar", "--write=*");
});
afterAll(() => cluster?.close());

async function user(name: "ines" | "omar", server: string, options?: Partial<Options>) {
  const client = await connect({ servers: [cluster.url(server)], token: tokens[name], ...options });
  onTestFinished(() => client.close());
  return client;
}

async function read(client: Client, board: string) {
  return eventually(async () => {
    const response = await client.fetch(`/v1/boards/${board}`);
    expect(response.status).toBe(200);
    return response.json();
  });
}

test("the tutorial prints what its comments say, and is the one in docs/typescript.md", async () => {
  const text = (path: string) => readFile(new URL(path, import.meta.url), "utf8");
  const source = await text("../examples/tutorial.ts");
  const printed: string[] = [];
  await tutorial(cluster.url("s1"), cluster.adminToken, (...words) =>
    printed.push(words.join(" ")),
  );

  expect(printed).toEqual([...source.matchAll(/print\(.*\/\/ (.*)/g)].map((match) => match[1]));
  const page = await text("../../../docs/typescript.md");
  expect(page).toContain(source);
  expect(page).toContain(await text("../examples/ships.tsx"));
});

async function agree<State, Op>(
  app: string,
  model: Model<State, Op>,
  init: unknown,
  edits: fc.Arbitrary<Op[]>,
  name = app,
) {
  await cluster.create(name, app, init);
  const client = await user("ines", "s4");
  const board = client.open(name, model);
  await board.ready();
  for (const ops of SEEDS.flatMap((seed) => fc.sample(edits, { numRuns: 400, seed }))) {
    const conflict = board.check(...ops);
    const expected = conflict ? { status: "rejected", ...conflict } : { status: "confirmed" };
    expect(await board.edit(...ops).outcome, `seeds ${SEEDS}`).toMatchObject(expected);
  }
  const { seq, hash } = await read(client, name);
  expect(seq).toBeGreaterThan(0);
  await eventually(() => expect(board.current()).toMatchObject({ seq, hash }));
  expect(board.current().mismatches, `seeds ${SEEDS}`).toBe(0);
  expect((await board.history(0)).at(-1)).toMatchObject({ seq, hash, subject: "ines" });
  expect((await board.history(0, 1))[0]?.time).toBeGreaterThan(0);
  expect(await board.retention()).toEqual({ retainDays: 7, oldestSeq: 1, oldestStateSeq: 0 });
}

test("a berth plan's copy gives the server's verdict on each edit, and its hash", () =>
  agree("berth-plan", berthPlan, QUAY, planOps));

test("so it does while names pass from one berth or crane to another", () =>
  agree("berth-plan", berthPlan, QUAY, renumberingOps, "renumbered"));

test("a JSON document's copy gives the server's verdict on each edit, and its hash", () =>
  agree("json", json, DOCUMENT, patches(["a", "0", "1", "01", "-", "~/", "__proto__", "length"])));

test("a token is renewed without a break in the watch", async () => {
  await cluster.create("brief", "json", {});
  // The renewal has a quarter of the token's lifetime, which must be enough on a busy machine.
  const brief = await cluster.token("ines", "--write=*", "--ttl=12");
  const expiry = Date.now() + 12_000;
  const token = vi.fn(() => tokens.ines).mockReturnValueOnce(brief);
  const client = await user("ines", "s2", { token, discover: false, silenceMs: 30_000 });
  const board = client.open("brief", json);
  await eventually(() => expect(board.current().server).toBeDefined());
  const servers = new Set<string | undefined>();
  board.subscribe(() => servers.add(board.current().server?.url));

  await new Promise((resolve) => setTimeout(resolve, expiry + 500 - Date.now()));
  const edit = board.edit({ op: "add", path: "/a", value: 1 });
  expect(await edit.outcome).toMatchObject({ status: "confirmed" });
  await eventually(() => expect(board.current().agreed).toEqual({ a: 1 }));
  await eventually(() => expect(servers).toEqual(new Set([cluster.url("s2")])));
  expect(token).toHaveBeenCalledTimes(2);
});

test("presence crosses servers, outlives its relay, and leaves no trace", async () => {
  await cluster.create("lobby", "json", {});
  const here = (await user("ines", "s4", { discover: false })).open("lobby", json);
  const omar = await user("omar", "s1", { discover: false });
  const there = omar.open("lobby", json);
  const hears = (board: typeof here, peers: object[]) =>
    eventually(() => expect(board.peers.current()).toMatchObject(peers));

  here.announce({ x: 1, subject: "mallory" });
  there.announce({ x: 2 });
  await hears(there, [{ subject: "ines", data: { x: 1 } }]);
  await hears(here, [{ subject: "omar", data: { x: 2 } }]);

  await cluster.kill("s3");
  here.announce({ x: 3 });
  await hears(there, [{ data: { x: 3 } }]);
  here.close();
  await hears(there, []);
  await cluster.start("s3");
  expect(await read(omar, "lobby")).toMatchObject({ seq: 0 });
});

test("servers that die or freeze in mid-edit lose and double nothing", async () => {
  const ids = ["left", "right"];
  await cluster.create("left", "json", { ines: [], omar: [] });
  await cluster.create("right", "json", { ines: [], omar: [] }, ["s2", "s3", "s4"]);
  const clients = [await user("ines", "s1"), await user("omar", "s2")];
  const boards = clients.flatMap((client) => ids.map((id) => client.open(id, json)));
  await Promise.all(boards.map((board) => board.ready()));

  // Each user always has edits in flight, and every third is on both boards.
  let stopping = false;
  let confirmed = 0;
  const work = clients.map(async (client) => {
    const applied: Record<string, number[]> = { left: [], right: [] };
    const window: Edit[] = [];
    for (let value = 0; !stopping || window.length > 0; value++) {
      const ops: PatchOp[] = [{ op: "add", path: `/${client.subject}/-`, value }];
      const on = value % 3 === 2 ? ids : ids.slice(value % 3, (value % 3) + 1);
      if (!stopping) window.push(client.edit(...on.map((board) => ({ board, ops }))));
      const oldest = stopping || window.length > 3 ? window.shift() : undefined;
      const outcome = await oldest?.outcome;
      if (outcome?.status === "confirmed") {
        confirmed++;
        for (const { board, ops } of oldest?.parts ?? []) {
          applied[board]?.push((ops[0] as { value: number }).value);
        }
      } else if (outcome) {
        // A slow machine may take long enough over a failover for a board to say that it is stalled.
        expect(outcome).toMatchObject({ status: "failed", reason: "read_only" });
        await new Promise((wake) => setTimeout(wake, 20));
      }
    }
    return applied;
  });
  const progress = () => {
    const goal = confirmed + 60;
    return eventually(() => expect(confirmed).toBeGreaterThan(goal));
  };

  await progress();
  await cluster.kill("s1");
  await progress();
  await cluster.start("s1");
  cluster.signal("s2", "SIGSTOP");
  await progress();
  cluster.signal("s2", "SIGCONT");
  await progress();
  stopping = true;
  const [ines, omar] = await Promise.all(work);

  for (const board of boards) {
    const { state, seq, hash } = await read(clients[0] as Client, board.id);
    expect(state).toEqual({ ines: ines?.[board.id], omar: omar?.[board.id] });
    await eventually(() =>
      expect(board.current()).toMatchObject({ state, seq, hash, pending: [] }),
    );
    expect(board.current().mismatches).toBe(0);
  }
});

test("a drag through a forwarder keeps every step while its sequencer dies and freezes", async () => {
  await cluster.create("dragged", "berth-plan", { berths: ["B1"] });
  const client = await user("ines", "s4", { discover: false });
  const board = client.open("dragged", berthPlan);
  await board.ready();
  const steps = [board.edit(book({ id: "c", berth: "B1", start: 0, end: 1e9 }))];
  const dragging = setInterval(() => {
    for (
      let i = 0;
      i < 5 && !board.current().readOnly && board.current().pending.length < 200;
      i++
    ) {
      const ship = board.current().state.calls.get("c") as Call;
      steps.push(board.edit(amend(ship, { start: steps.length })));
    }
  }, 1);
  onTestFinished(() => clearInterval(dragging));
  const progress = () => {
    const goal = steps.length + 500;
    return eventually(() => expect(board.current().seq).toBeGreaterThan(goal));
  };

  await progress();
  await cluster.kill("s1");
  await progress();
  await cluster.start("s1");
  cluster.signal("s2", "SIGSTOP");
  await progress();
  cluster.signal("s2", "SIGCONT");
  await progress();
  clearInterval(dragging);

  expect(await Promise.all(steps.map((step) => step.outcome))).toEqual(
    steps.map((_, i) => ({ status: "confirmed", seqs: { dragged: i + 1 } })),
  );
  const { seq, hash } = await read(client, "dragged");
  await eventually(() => expect(board.current()).toMatchObject({ seq, hash, mismatches: 0 }));
});

test("a board without a majority is read-only, until it has one again", async () => {
  await cluster.create("lonely", "json", {});
  const board = (await user("ines", "s1")).open("lonely", json);
  await board.ready();

  for (const name of ["s2", "s3"]) cluster.signal(name, "SIGSTOP");
  await eventually(() => expect(board.current().status.kind).toBe("stalled"));
  for (const name of ["s2", "s3"]) cluster.signal(name, "SIGCONT");
  await eventually(() => expect(board.current().readOnly).toBe(false));
  const edit = board.edit({ op: "add", path: "/a", value: 1 });
  expect(await edit.outcome).toMatchObject({ status: "confirmed" });
});

test("a server tells its client the cluster for which its edits are stored", async () => {
  const load = vi.fn<Store["load"]>(async () => []);
  const client = await user("ines", "s4", { store: { load, write: async () => {} } });
  client.open("any", json);

  await eventually(async () => {
    const { id } = await (await client.fetch("/v1/cluster")).json();
    expect(load.mock.calls[0]?.[1]?.cluster).toBe(id.slice(0, -8));
  });
});
