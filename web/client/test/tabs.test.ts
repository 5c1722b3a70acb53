import { forceCloseDatabase } from "fake-indexeddb";
import fc from "fast-check";
import { deleteDB } from "idb";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import type { Client, Edit } from "../src/index.ts";
import { json } from "../src/models/json/index.ts";
import { BROWSER_LIVENESS } from "../src/platform/liveness.ts";
import { Browser } from "./support/browser.ts";
import { SERVERS } from "./support/model-cluster.ts";
import { assertProperty } from "./support/seeds.ts";
import { World } from "./support/world.ts";

let world: World;
let browser: Browser;
let wallMillis = 0;

function begin(seed = 1): void {
  world = new World(seed);
  world.cluster.create("notes", json, []);
  browser = new Browser(world);
}

beforeEach(() => {
  vi.spyOn(Date, "now").mockImplementation(() => 1_800_000_000_000 + ++wallMillis);
  begin();
});
afterEach(() => void vi.restoreAllMocks());

const append = (client: Client, value: unknown) =>
  client.edit({ board: "notes", ops: [{ op: "add", path: "/-", value }] });
const applied = () => world.cluster.board("notes").snapshot().state as unknown[];

function setNetwork(isUp: boolean): void {
  for (const server of SERVERS) world.cluster.set(server, isUp ? "up" : "dead");
}

/** The client makes an edit that does not arrive, and is closed. */
async function leave(client: Client, value: unknown): Promise<void> {
  world.cluster.fate = () => "lost";
  client.open("notes", json);
  await browser.run(200);
  append(client, value);
  await browser.run(200);
  client.close();
  await browser.run(200);
  world.cluster.fate = () => "served";
}

describe("the edit of a closed client", () => {
  test("is resumed by the next one, although its tab is still open", async () => {
    await leave(await browser.connect("ines"), "old");
    await browser.connect("ines");
    await browser.run(1_000);
    expect(applied()).toEqual(["old"]);
  });

  test("goes before the next edit of a tab that was already open", async () => {
    const other = await browser.connect("ines");
    other.open("notes", json);
    await leave(await browser.connect("ines"), "old");

    append(other, "new");
    await browser.run(1_000);
    await browser.connect("ines");
    await browser.run(1_000);

    expect(applied()).toEqual(["old", "new"]);
  });

  test("goes before the next edit of a tab whose earlier one is under way", async () => {
    const [busy, closed] = [await browser.connect("ines"), await browser.connect("ines")];
    world.cluster.orderMillis = () => 1_500;
    world.cluster.fate = ({ boards }) =>
      JSON.stringify(boards).includes("old") ? "refused" : "served";
    append(busy, "first");
    append(closed, "old");
    await browser.run(200);
    closed.close();
    await browser.run(200);

    world.cluster.fate = () => "served";
    append(busy, "new");
    await browser.run(6_000);

    expect(applied()).toEqual(["first", "old", "new"]);
  });

  test("goes before the next edit of a tab whose connection the browser has closed", async () => {
    const opened = vi.spyOn(indexedDB, "open");
    const other = await browser.connect("ines");
    other.open("notes", json);
    await leave(await browser.connect("ines"), "old");

    forceCloseDatabase(opened.mock.results[0]?.value.result);
    append(other, "new");
    await browser.run(1_000);

    expect(applied()).toEqual(["old", "new"]);
  });

  test("goes before the first edit of a client that has another seed", async () => {
    await leave(await browser.connect("ines", browser.tab(), { servers: ["http://s1"] }), "old");
    world.cluster.dialMillis = 300;

    append(await browser.connect("ines", browser.tab(), { servers: ["http://s2"] }), "new");
    await browser.run(1_000);

    expect(applied()).toEqual(["old", "new"]);
  });

  test("goes before an edit that is made offline, although a third tab opens then", async () => {
    const other = await browser.connect("ines");
    await leave(await browser.connect("ines"), "old");
    setNetwork(false);
    append(other, "new");
    await browser.run(200);
    await browser.connect("ines");

    world.cluster.fate = ({ boards }) =>
      JSON.stringify(boards).includes("old") && world.now < 5_000 ? "refused" : "served";
    setNetwork(true);
    await browser.run(10_000);

    expect(applied()).toEqual(["old", "new"]);
  });

  test("is kept whatever the browser's clock says", async () => {
    await leave(await browser.connect("ines"), "old");
    wallMillis += 400 * 86_400_000;
    await browser.connect("ines");
    await browser.run(1_000);
    expect(applied()).toEqual(["old"]);
  });

  test("is not sent by the next user of the same store", async () => {
    const store = browser.tab();
    await leave(await browser.connect("ines", store), "hers");
    await leave(await browser.connect("omar", store), "his");
    for (const subject of ["omar", "ines"]) {
      await browser.connect(subject, store);
      await browser.run(1_000);
    }

    expect(applied()).toEqual(["his", "hers"]);
    expect(world.cluster.board("notes").events.map((it) => it.subject)).toEqual(["omar", "ines"]);
  });

  test.each(["http://s1", "http://s2"])(
    "is not sent to another cluster at %s, and waits for its own",
    async (url) => {
      await leave(await browser.connect("ines"), "old");
      const own = world.cluster.id;
      world.cluster.id = "7777777700000001";
      const stranger = await browser.connect("ines", browser.tab(), { servers: [url] });
      stranger.open("notes", json);
      await browser.run(1_000);
      stranger.close();
      expect(applied()).toEqual([]);

      // Its own has been restored from a backup meanwhile, and has another address.
      world.cluster.id = `${own.slice(0, -8)}00000002`;
      (await browser.connect("ines", browser.tab(), { servers: ["http://s3"] })).open(
        "notes",
        json,
      );
      await browser.run(1_000);
      expect(applied()).toEqual(["old"]);
    },
  );
});

test("an edit that was stored without its cluster is reported once, and is not sent", async () => {
  const opening = indexedDB.open("tessera", 1);
  opening.onupgradeneeded = () => {
    const edits = opening.result.createObjectStore("edits", { keyPath: ["shelf", "id"] });
    edits.createIndex("savedAt", "savedAt");
    const parts = [{ board: "notes", ops: [{ op: "add", path: "/-", value: "old" }] }];
    const name = { client: "former", n: 3, at: world.cluster.time(), after: [0] };
    edits.put({ id: 3, parts, name, shelf: "5f2c", subject: "ines", savedAt: Date.now() });
  };

  const [edit] = (await browser.connect("ines")).unanswered.current();
  await browser.run(1_000);

  expect(edit?.state).toMatchObject({ status: "unknown", reason: "other_cluster" });
  expect(applied()).toEqual([]);
  expect(
    (await browser.connect("ines", browser.tab({ blind: true }))).unanswered.current(),
  ).toEqual([]);
});

test("a stored edit is not sent while the servers cannot tell their cluster", async () => {
  await leave(await browser.connect("ines"), "old");
  const refusal = { status: "refused", reason: "catching_up" };
  world.cluster.tamper = (it) => ("servers" in it ? { ...it, ...refusal } : it);
  await browser.connect("ines");
  await browser.run(2_000);
  expect(applied()).toEqual([]);

  world.cluster.tamper = (it) => it;
  await browser.run(5_000);

  expect(applied()).toEqual(["old"]);
});

test("a tab with a narrower token leaves stored edits, and those behind them, to a wider one", async () => {
  world.cluster.create("secret", json, []);
  const [wide, closed] = [await browser.connect("ines"), await browser.connect("ines")];
  await browser.run(200);
  setNetwork(false);
  closed.edit(
    { board: "secret", ops: [] },
    { board: "notes", ops: [{ op: "add", path: "/-", value: 1 }] },
  );
  append(closed, 2);
  await browser.run(200);
  closed.close();
  setNetwork(true);
  world.cluster.fate = ({ boards }) => ("secret" in boards ? "malformed" : "served");
  world.cluster.tamper = (it) => (it.reason === "malformed" ? { ...it, reason: "forbidden" } : it);

  const narrow = await browser.connect("ines");
  const taken = narrow.unanswered.current();
  await browser.run(40_000);
  expect(taken.map((it) => it.state)).toMatchObject(
    Array(2).fill({ status: "unknown", reason: "forbidden" }),
  );
  narrow.edit({ board: "notes", ops: [] });
  await browser.run(1_000);
  expect(world.cluster.board("notes").events).toHaveLength(1);

  world.cluster.fate = () => "served";
  append(wide, 3);
  await browser.run(5_000);

  expect(applied()).toEqual([1, 2, 3]);
});

test.each([false, true])(
  "a tab whose edit was taken over sends its next after it, if the taker closes: %s",
  async (closes) => {
    world.cluster.knowsFollows = false;
    const first = await browser.connect("ines");
    setNetwork(false);
    append(first, "old");
    await browser.run(200);
    const taker = await browser.connect("ines", browser.tab({ blind: true }));
    append(first, "new");
    world.cluster.fate = ({ boards }) =>
      JSON.stringify(boards).includes("old") ? "refused" : "served";
    setNetwork(true);
    await browser.run(2_000);

    if (closes) taker.close();
    world.cluster.fate = () => "served";
    await browser.run(20_000);

    expect(applied()).toEqual(["old", "new"]);
  },
);

test("a tab that has lost an adopted edit to another can adopt it again", async () => {
  const adopter = await browser.connect("ines");
  await browser.run(200);
  setNetwork(false);
  await leave(await browser.connect("ines"), "old");
  append(adopter, "new");
  await browser.run(200);
  (await browser.connect("ines", browser.tab({ blind: true }))).close();

  setNetwork(true);
  await browser.run(20_000);

  expect(applied()).toEqual(["old", "new"]);
});

test("an edit that a tab adopts goes after those that it has loaded", async () => {
  world.cluster.create("other", json, []);
  const maker = await browser.connect("ines");
  setNetwork(false);
  append(maker, "old");
  await browser.run(200);
  const taker = await browser.connect("ines", browser.tab({ blind: true }));
  append(maker, "new");
  await browser.run(200);
  maker.close();

  taker.edit({ board: "other", ops: [] });
  world.cluster.fate = ({ boards }) =>
    JSON.stringify(boards).includes("old") ? "refused" : "served";
  setNetwork(true);
  await browser.run(2_000);
  world.cluster.fate = () => "served";
  await browser.run(5_000);

  expect(applied()).toEqual(["old", "new"]);
});

test.each([1, 2])(
  "a tab shows an edit once, although it was sent after %s takeovers",
  async (takers) => {
    const first = await browser.connect("ines");
    const notes = first.open("notes", json);
    world.cluster.create("other", json, []);
    await browser.run(200);
    let longest = 0;
    notes.subscribe(() => {
      longest = Math.max(longest, (notes.current().state as unknown[]).length);
    });
    world.cluster.fate = () => "held";
    world.cluster.tamper = (it) => (it.reason === "held" ? { ...it, retryAfterMs: 3_000 } : it);
    first.edit(notes.part(), { board: "other", ops: [] });
    append(first, "taken");
    await browser.run(200);
    if (takers > 1) {
      const between = await browser.connect("ines", browser.tab({ blind: true }));
      await browser.run(200);
      between.close();
    }

    world.cluster.fate = () => "served";
    world.cluster.tamper = (it) => it;
    await browser.connect("ines", browser.tab({ blind: true }));
    await browser.run(2_000);

    expect(longest).toBeLessThan(2);
  },
);

test("an edit that was taken over is applied once, although the database is then deleted", async () => {
  const opened = vi.spyOn(indexedDB, "open");
  setNetwork(false);
  append(await browser.connect("ines"), "taken");
  await browser.run(200);
  await browser.connect("ines", browser.tab({ blind: true }));
  await browser.run(200);

  for (const { value } of opened.mock.results) forceCloseDatabase(value.result);
  await deleteDB("tessera");
  setNetwork(true);
  await browser.run(5_000);

  expect(applied()).toEqual(["taken"]);
});

test("a loop of edits is stored in one transaction", async () => {
  setNetwork(false);
  const client = await browser.connect("ines");
  const transactions = vi.spyOn(IDBDatabase.prototype, "transaction");

  const edits = Array.from({ length: 1_000 }, (_, n) => append(client, n));
  await world.until(() => edits.every((edit) => edit.isStored));

  expect(transactions.mock.calls.filter(([, mode]) => mode === "readwrite")).toHaveLength(1);
});

test.each(["closed", "deleted"])(
  "edits go on after the browser has %s the database",
  async (how) => {
    const opened = vi.spyOn(indexedDB, "open");
    const client = await browser.connect("ines");
    setNetwork(false);
    const before = append(client, "before");
    await browser.run(200);

    forceCloseDatabase(opened.mock.results[0]?.value.result);
    if (how === "deleted") await deleteDB("tessera");
    const after = append(client, "after");
    setNetwork(true);
    await browser.run(2_000);

    expect([before.state.status, after.state.status]).toEqual(["confirmed", "confirmed"]);
    expect(applied()).toEqual(["before", "after"]);
  },
);

test("a running client answers a roll call, which needs no Web Locks, and a closed one does not", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  await BROWSER_LIVENESS.register("shelf");
  const whileRunning = await BROWSER_LIVENESS.rollCall?.(["shelf"]);
  await BROWSER_LIVENESS.release?.("shelf");
  vi.useRealTimers();

  expect(whileRunning).toEqual(new Set(["shelf"]));
  expect(await BROWSER_LIVENESS.rollCall?.(["shelf"])).toEqual(new Set());
});

test("a running client hears of a takeover", async () => {
  const takeover = { from: ["shelf", 1], name: undefined } as const;
  const heard = vi.fn();
  await BROWSER_LIVENESS.register("shelf", heard);

  await new Promise((resolve) => {
    heard.mockImplementation(resolve);
    BROWSER_LIVENESS.announce?.([takeover]);
  });
  await BROWSER_LIVENESS.release?.("shelf");

  expect(heard).toHaveBeenCalledWith(takeover);
});

test("whoever signs in and out of whichever tab, edits apply once, as their user's and in order", async () => {
  const SUBJECTS = ["ines", "omar"];
  const step = fc.record({
    kind: fc.constantFrom("edit", "edit", "edit", "sign in", "sign out", "wait", "up", "down"),
    tab: fc.nat(2),
    subject: fc.constantFrom("ines", ...SUBJECTS),
  });
  const fates = fc.subarray(["refused", "held", "doubled", "lost", "unanswered"] as const);
  const story = [
    fc.integer(),
    fc.boolean(),
    fates,
    fc.array(step, { maxLength: 50, size: "max" }),
  ] as const;
  const property = fc.asyncProperty(...story, async (seed, blind, faults, steps) => {
    begin(seed);
    world.cluster.fate = () => faults[Math.floor(world.random() * 12)] ?? "served";
    const stores = [browser.tab(), browser.tab(), browser.tab({ blind })];
    const clients: (Client | undefined)[] = [await browser.connect("ines", stores[0])];
    const made: { edit: Edit; by: Client; after: number[] }[] = [];

    for (const { kind, tab, subject } of steps) {
      const client = clients[tab];
      if (kind === "edit" && client) {
        // An edit goes after its client's own. If none of those waits, it goes after its user's too,
        // unless their client still runs.
        const isIdle = clients.every((it) => !it?.unanswered.current().length) && !blind;
        const isAlone = clients.filter((it) => it?.subject === client.subject).length === 1;
        const precedes = (by: Client) =>
          by === client || (isIdle && isAlone && by.subject === client.subject);
        const after = made.flatMap(({ by }, value) => (precedes(by) ? value : []));
        made.push({ edit: append(client, made.length), by: client, after });
      } else if (kind === "sign in" || kind === "sign out") {
        client?.close();
        clients[tab] = kind === "sign in" ? await browser.connect(subject, stores[tab]) : undefined;
        await browser.run(1);
      } else if (kind === "wait") await browser.run(100);
      else if (kind !== "edit") setNetwork(kind === "up");
    }
    setNetwork(true);
    for (const subject of SUBJECTS) clients.push(await browser.connect(subject));
    await world.until(() => clients.every((it) => !it?.unanswered.current().length));
    await world.until(() => applied().length >= made.length);
    await browser.run(6_000); // For the late copies.
    for (const client of clients) client?.close();

    const order = applied() as number[];
    expect(order.toSorted((a, b) => a - b)).toEqual(made.map((_, value) => value));
    for (const [value, { edit, by, after }] of made.entries()) {
      const place = order.indexOf(value);
      expect(["confirmed", "unknown"]).toContain(edit.state.status);
      expect(world.cluster.board("notes").events[place]?.subject).toBe(by.subject);
      expect(order.slice(0, place)).toEqual(expect.arrayContaining(after));
    }
  });
  await assertProperty(property, { numRuns: Number(process.env.RUNS ?? 150) });
});
