import fc from "fast-check";
import { expect, test } from "vitest";
import type { Board, Client, Edit } from "../src/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { type Fate, SERVERS } from "./support/model-cluster.ts";
import { assertProperty } from "./support/seeds.ts";
import { ModelDisk, World } from "./support/world.ts";

const BOARDS = ["north", "south"] as const;
const FATES: Fate[] = ["served", "refused", "held", "late", "doubled", "lost", "unanswered"];

const user = fc.integer({ min: 0, max: 1 });
const step = fc.oneof(
  {
    weight: 8,
    arbitrary: fc.record({
      kind: fc.constant("edit"),
      user,
      boards: fc.shuffledSubarray([...BOARDS], { minLength: 1 }),
      doomed: fc.constantFrom(false, false, false, true),
    }),
  },
  {
    weight: 8,
    arbitrary: fc.record({
      kind: fc.constant("wait"),
      millis: fc.constantFrom(1, 2, 4, 8, 30, 200, 3_000),
    }),
  },
  {
    weight: 3,
    arbitrary: fc.record({
      kind: fc.constant("fault"),
      server: fc.constantFrom(...SERVERS),
      health: fc.constantFrom("up", "dead", "paused", "cut off"),
    }),
  },
  { weight: 2, arbitrary: fc.record({ kind: fc.constant("reload"), user }) },
  {
    weight: 2,
    arbitrary: fc.record({ kind: fc.constant("snapshot"), board: fc.constantFrom(...BOARDS) }),
  },
);

/** Appends increasing numbers to lists, so that lost, duplicated or reordered edits are visible. */
class User {
  readonly name: string;
  readonly made: { value: number; boards: string[]; edit: Edit; by: Client }[] = [];
  client!: Client;
  boards: Board<Json, PatchOp>[] = [];
  readonly #world: World;
  readonly #disk: ModelDisk;

  constructor(world: World, name: string) {
    this.#world = world;
    this.name = name;
    this.#disk = new ModelDisk(world);
  }

  async reload(): Promise<void> {
    this.client?.close();
    this.client = await this.#world.connect(this.name, { store: this.#disk.open() });
    for (const restored of this.client.unanswered.current()) {
      const [{ value }] = restored.parts.flatMap((part) => part.ops) as [{ value: number }];
      Object.assign(this.made[value] ?? {}, { edit: restored, by: this.client });
    }
    this.boards = BOARDS.map((id) => this.client.open(id, json));
    for (const board of this.boards) board.subscribe(() => this.checkView(board));
  }

  edit(boards: string[], doomed: boolean): void {
    const value = this.made.length;
    const ops: PatchOp[] = [{ op: "add", path: `/${this.name}/-`, value }];
    if (doomed) ops.push({ op: "test", path: "", value: null });
    const edit = this.client.edit(...boards.map((board) => ({ board, ops })));
    this.made.push({ value, boards, edit, by: this.client });
  }

  checkView(board: Board<Json, PatchOp>): void {
    const { state, seq, mismatches, status } = board.current();
    if (seq < 0 || status.kind === "failed") return;
    const shown = this.#list(state);
    expect(mismatches).toBe(0);
    expect(shown, "shown once, and in order").toEqual(rising(shown));
    for (const { value, boards, edit, by } of this.made) {
      const isOwed = edit.state.status === "confirmed" && by === this.client;
      if (isOwed && boards.includes(board.id)) expect(shown, "sees its own").toContain(value);
    }
  }

  checkEnd(): void {
    const truth = (id: string) => this.#world.cluster.board(id).snapshot();
    for (const board of this.boards) {
      const { state, hash, seq } = truth(board.id);
      expect(board.current()).toMatchObject({ state, hash, seq, pending: [], readOnly: false });
      expect(this.#list(state), "applied once, in order").toEqual(rising(this.#list(state)));
    }
    for (const { value, boards, edit, by } of this.made) {
      const on = boards.filter((id) => this.#list(truth(id).state).includes(value));
      const outcome = edit.state;
      if (outcome.status === "confirmed") {
        for (const id of boards) {
          const event = this.#world.cluster.board(id).events[(outcome.seqs[id] ?? 0) - 1];
          expect(event).toMatchObject({ subject: this.name, ops: [{ value }] });
        }
      } else {
        // Only a reload that came before the store's write leaves an edit without an outcome.
        if (outcome.status === "unknown") expect(by).not.toBe(this.client);
        expect(on, `${outcome.status}, so applied nowhere`).toEqual([]);
      }
    }
    expect(this.#disk.edits.size).toBe(0);
  }

  #list(state: unknown): number[] {
    return (state as Record<string, number[]>)[this.name] ?? [];
  }
}

function rising(values: number[]): number[] {
  return [...new Set(values)].sort((a, b) => a - b);
}

test("whatever is dropped, doubled, delayed or reloaded, edits apply once and in order", async () => {
  const story = fc.record({
    seed: fc.integer(),
    fates: fc.subarray(FATES, { minLength: 1 }),
    watchLagMillis: fc.constantFrom(1, 20, 1_000),
    steps: fc.array(step, { minLength: 10, maxLength: 80, size: "max" }),
  });
  const property = fc.asyncProperty(story, async ({ seed, fates, watchLagMillis, steps }) => {
    const world = new World(seed);
    const { cluster } = world;
    for (const id of BOARDS) cluster.create(id, json, { ines: [], omar: [] });
    const odds = [...fates, "served", "served"] as const;
    cluster.fate = () => odds[Math.floor(world.random() * odds.length)] ?? "served";
    cluster.watchLagMillis = watchLagMillis;
    cluster.sequencer = "s2";
    const users = [new User(world, "ines"), new User(world, "omar")];
    for (const user of users) await user.reload();
    await world.run(20);

    for (const step of steps) {
      if (step.kind === "edit") users[step.user]?.edit(step.boards, step.doomed);
      else if (step.kind === "wait") await world.run(step.millis);
      else if (step.kind === "fault") cluster.set(step.server, step.health);
      else if (step.kind === "reload") await users[step.user]?.reload();
      else cluster.pushSnapshots(step.board);
      for (const user of users) for (const board of user.boards) user.checkView(board);
    }

    for (const server of SERVERS) cluster.set(server, "up");
    await world.until(() => users.every((user) => user.client.unanswered.current().length === 0));
    await world.run(8_000); // For the late copies.
    for (const user of users) user.checkEnd();
  });
  await assertProperty(property, { numRuns: Number(process.env.RUNS ?? 150) });
});
