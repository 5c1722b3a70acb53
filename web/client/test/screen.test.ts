import fc from "fast-check";
import { expect, test } from "vitest";
import type { Board, Client, Edit } from "../src/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { SERVERS, urlOf } from "./support/model-cluster.ts";
import { assertProperty } from "./support/seeds.ts";
import { ModelDisk, World } from "./support/world.ts";

type Page = { items: number[]; text: string; x: number; y: number };

/**
 * A user who edits her own part of a document by what she sees: by index and without any `test`.
 * Nobody else touches that part, so each edit must do just what she meant, and none may fail.
 */
class User {
  client!: Client;
  board!: Board<Json, PatchOp>;
  /** What she has meant so far. It is worked out without the client. */
  meant: Page = { items: [1, 2, 3], text: "", x: 0, y: 0 };
  readonly troubles: unknown[] = [];
  readonly disk: ModelDisk;
  readonly #world: World;
  #last: { edit: Edit; before: Page } | undefined;
  #count = 3;

  constructor(world: World) {
    this.#world = world;
    this.disk = new ModelDisk(world);
  }

  async reload(): Promise<void> {
    this.client?.close();
    this.client = await this.#world.connect("ines", {
      servers: SERVERS.map(urlOf),
      store: this.disk.open(),
    });
    this.client.onOutcome((_, outcome) => {
      if ("reason" in outcome && !["replaced", "closed"].includes(outcome.reason))
        this.troubles.push(outcome);
    });
    this.reopen();
  }

  reopen(): void {
    this.board?.close();
    this.board = this.client.open("notes", json);
    this.#last = undefined;
  }

  act(kind: string, choice: number): void {
    if (this.board.current().readOnly) return;
    const before = this.meant;
    this.meant = structuredClone(before);
    const edit = this.#edit(kind, choice);
    this.#last = edit && { edit, before };
  }

  checkScreen(): void {
    if (!this.board.current().readOnly) expect(this.#shown()).toEqual(this.meant);
  }

  /** Returns the edit if undoing it would bring back what she saw before. */
  #edit(kind: string, choice: number): Edit | undefined {
    const { board, client, meant } = this;
    const item = meant.items[choice % meant.items.length];
    const path = () => `/mine/items/${this.#shown().items.indexOf(item ?? 0)}`;
    const value = ++this.#count;
    if (kind === "type") {
      meant.text += choice;
      return board.edit({ op: "replace", path: "/mine/text", value: this.#shown().text + choice });
    }
    if (kind === "undo" && this.#last) {
      this.meant = this.#last.before;
      return client.undo(this.#last.edit);
    }
    if (kind === "slide") {
      const key = choice % 2 ? "x" : "y";
      meant[key] = value;
      client.editLatest(key, () => board.part({ op: "replace", path: `/mine/${key}`, value }));
      return undefined;
    }
    if (kind === "add" || item === undefined) {
      meant.items.unshift(value);
      return board.edit({ op: "add", path: "/mine/items/0", value });
    }
    meant.items = meant.items.filter((it) => it !== item);
    if (kind === "drag") {
      meant.items.push(item);
      client.editLatest(`${item}`, () =>
        board.part({ op: "move", from: path(), path: "/mine/items/-" }),
      );
    } else if (kind === "archive") {
      const ops = [{ op: "add", path: "/-", value: item }];
      client.edit(board.part({ op: "remove", path: path() }), { board: "archive", ops });
    } else {
      return board.edit({ op: "remove", path: path() });
    }
    return undefined;
  }

  #shown(): Page {
    return (this.board.current().state as { mine: Page }).mine;
  }
}

const EDITS = ["type", "slide", "slide", "drag", "drag", "add", "remove", "archive"];
const EVENTS = ["wait", "wait", "wait", "colleague", "fault"];

// The undo of a pending edit may rightly be rejected if a snapshot hides what that edit overwrote.
test.each([
  ["snapshots and reloads", ["snapshot", "snapshot", "reopen", "reload"]],
  ["undos", ["undo", "undo"]],
])(
  "through faults, a failing store and %s, edits do what they did on the screen",
  async (_, more) => {
    const story = fc.record({
      seed: fc.integer(),
      fates: fc.subarray(["refused", "held", "late", "doubled", "lost", "unanswered"] as const),
      watchLagMillis: fc.constantFrom(1, 20, 1_000),
      failingWrites: fc.constantFrom(0, 0.3),
      steps: fc.array(fc.tuple(fc.constantFrom(...EDITS, ...EVENTS, ...more), fc.nat(5)), {
        maxLength: 120,
        size: "max",
      }),
    });
    const property = fc.asyncProperty(
      story,
      async ({ seed, fates, watchLagMillis, failingWrites, steps }) => {
        const world = new World(seed);
        const { cluster } = world;
        const user = new User(world);
        cluster.create("notes", json, { mine: structuredClone(user.meant) });
        cluster.create("archive", json, []);
        cluster.fate = () => fates[Math.floor(world.random() * 15)] ?? "served";
        cluster.watchLagMillis = watchLagMillis;
        const mayFail = () => world.random() < failingWrites;
        user.disk.fails = mayFail;
        const omar = await world.connect("omar");
        await user.reload();
        await world.run(20);

        for (const [kind, choice] of steps) {
          if (kind === "wait") await world.run(3 ** choice);
          else if (kind === "snapshot") cluster.pushSnapshots("notes");
          else if (kind === "reopen") user.reopen();
          else if (kind === "colleague")
            omar.edit({ board: "notes", ops: [{ op: "add", path: "/his", value: choice }] });
          else if (kind === "fault") {
            for (const [index, server] of SERVERS.entries())
              cluster.set(server, index === choice ? "dead" : "up");
          } else if (kind === "reload") {
            // She heeds the page's warning, and reloads only once the store has caught up.
            user.disk.fails = () => false;
            await world.run(failingWrites > 0 ? 500 : 3);
            await user.reload();
          } else user.act(kind, choice);
          user.checkScreen();
        }
        await world.until(() => user.client.unanswered.current().length === 0);
        await world.run(8_000); // For the late copies.

        expect(user.troubles).toEqual([]);
        expect((cluster.board("notes").snapshot().state as { mine: Page }).mine).toEqual(
          user.meant,
        );
        expect(user.board.current()).toMatchObject({ readOnly: false, pending: [], mismatches: 0 });
        user.checkScreen();
        expect(user.disk.edits.size).toBe(0);
      },
    );
    await assertProperty(property, { numRuns: Number(process.env.RUNS ?? 150) });
  },
);
