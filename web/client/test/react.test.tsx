// @vitest-environment happy-dom
import { act, StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { Quay } from "../examples/ships.tsx";
import { type Board, type Edit, TesseraError } from "../src/index.ts";
import { berthPlan, book, type Plan, type PlanOp } from "../src/models/berth-plan/index.ts";
import { TesseraProvider, useBoard, useClient, useHistory, useView } from "../src/react.ts";
import { QUAY } from "./support/arbitraries.ts";
import { World } from "./support/world.ts";

Object.assign(globalThis, { IS_REACT_ACT_ENVIRONMENT: true });

const booking = (n: number) =>
  book({ id: `c${n}`, vessel: `V${n}`, berth: "B1", start: n, end: n + 1 });

function History({ board }: { board: Board<Plan, PlanOp> }) {
  return useHistory(board, 3)
    .map((edit) => edit.seq)
    .join();
}

async function setUp() {
  const world = new World();
  world.cluster.create("north", berthPlan, QUAY);
  const client = await world.connect("ines");
  const page = document.createElement("div");
  const run = (millis: number) => act(() => world.run(millis));
  return { world, client, page, root: createRoot(page), run };
}

test("the tutorial's component follows a board, edits it, and lets go of it", async () => {
  const { world, client, page, root, run } = await setUp();
  await act(async () =>
    root.render(
      <StrictMode>
        <TesseraProvider client={client}>
          <Quay id="north" />
        </TesseraProvider>
      </StrictMode>,
    ),
  );
  world.cluster.fate = () => "refused";
  act(() => void client.edit({ board: "north", ops: [booking(1)] }));
  await run(100);
  expect(page.textContent).toBe("V1 (pending)");

  world.cluster.fate = () => "served";
  await run(1_000);
  expect(page.textContent).toBe("V1");
  act(() => page.querySelector("button")?.click());
  await run(100);
  expect([page.textContent, world.cluster.board("north").seq]).toEqual(["", 2]);

  await act(async () => root.unmount());
  await run(100);
  expect(world.cluster.requests("unwatch")).toHaveLength(world.cluster.requests("watch").length);
});

test("one's own edits are rendered before the next frame, and a colleague's once a frame", async () => {
  const { world, client, page, root, run } = await setUp();
  const board = client.open("north", berthPlan);
  await run(100);
  let renders = 0;
  function Count() {
    renders++;
    return useView(board).state.calls.size;
  }
  await act(async () => root.render(<Count />));

  renders = 0;
  const edits: Edit[] = [];
  act(() => void edits.push(board.edit(booking(1)), client.edit(board.part(booking(2)))));
  expect([page.textContent, renders]).toEqual(["2", 1]);
  act(() => void client.undo(edits[1] as Edit));
  expect(page.textContent).toBe("1");

  await run(1_000);
  const omar = await world.connect("omar");
  omar.edit({ board: "north", ops: [booking(3)] });
  await act(async () => {
    while (board.current().state.calls.size < 2) await world.run(1);
  });
  expect(page.textContent).toBe("1");
  await run(16);
  expect(page.textContent).toBe("2");
});

test("a history joins what was fetched to what has come since", async () => {
  const { client, page, root, run } = await setUp();
  for (const n of [1, 2]) client.edit({ board: "north", ops: [booking(n)] });
  await run(100);
  const board = client.open("north", berthPlan);
  await run(100);
  await act(async () => root.render(<History board={board} />));

  for (const [n, text] of [
    [3, "3,2,1"],
    [4, "4,3,2"],
  ] as const) {
    act(() => void board.edit(booking(n)));
    await run(100);
    expect(page.textContent).toBe(text);
  }
});

describe("a history of edits from before the board was opened", () => {
  function Latest({ board }: { board: Board<Plan, PlanOp> }) {
    return useHistory(board, 6)
      .map((edit) => edit.seq)
      .join();
  }

  /** The model's pages hold two edits. `refusal` may give the reason for which a page is denied. */
  async function show(refusal: (after: number) => string | undefined) {
    const { world, client, page, root, run } = await setUp();
    for (let n = 1; n <= 8; n++) client.edit({ board: "north", ops: [booking(n)] });
    await run(1_000);
    const board = client.open("north", berthPlan);
    await run(100);
    world.cluster.tamper = (it) => {
      const request = world.cluster.requests("history").at(-1);
      const reason = "events" in it && request && refusal(request.after);
      return reason ? { type: "answer", ref: it.ref, status: "invalid", reason, message: "" } : it;
    };
    await act(async () => root.render(<Latest board={board} />));
    await run(1_000);
    return { page, run };
  }

  test("has no gap if they take several pages", async () => {
    expect((await show(() => undefined)).page.textContent).toBe("8,7,6,5,4,3");
  });

  test("has all that the servers still keep", async () => {
    const { page } = await show((after) => (after < 5 ? "gone" : undefined));
    expect(page.textContent).toBe("8,7,6");
  });

  test("reaches back across the jumps of accepted losses", async () => {
    const { world, client, page, root, run } = await setUp();
    const jumps: [number, number][] = [];
    for (const n of [1, 2, 3, 4, 5, 0, 6, 0, 0]) {
      const model = world.cluster.board("north");
      if (n > 0) client.edit({ board: "north", ops: [booking(n)] });
      else {
        jumps.push([model.seq, model.seq + 1_000]);
        model.jump(1_000);
      }
      await run(100);
    }
    const board = client.open("north", berthPlan);
    const history = async (after: number) => {
      const [from] = jumps.find(([from, to]) => from < after && after < to) ?? [];
      if (from === undefined) return board.history(after);
      throw new TesseraError({ reason: "gone", message: `seq jumped from ${from} at a loss` });
    };
    const view = { ...board.current(), seq: 3_006, recent: [] };
    const afterLosses = { ...board, history, current: () => view };

    await act(async () => root.render(<Latest board={afterLosses} />));
    await run(1_000);

    expect(page.textContent).toBe("1006,5,4,3,2,1");
  });

  test("is fetched again after a failure", async () => {
    vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
    onTestFinished(() => void vi.useRealTimers());
    let reason: string | undefined = "forbidden";
    const { page, run } = await show(() => reason);
    reason = undefined;
    vi.advanceTimersByTime(5_000);
    await run(1_000);
    expect(page.textContent).toBe("8,7,6,5,4,3");
  });
});

test("after a change of user, no render has the former user's board", async () => {
  const { world, client, root, run } = await setUp();
  const users = new Map<unknown, Set<string>>();
  function Probe() {
    const [{ subject }, board] = [useClient(), useBoard("north", berthPlan)];
    if (board) users.set(board, (users.get(board) ?? new Set<string>()).add(subject));
    return null;
  }

  for (const each of [client, await world.connect("omar")]) {
    await act(async () =>
      root.render(
        <TesseraProvider client={each}>
          <Probe />
        </TesseraProvider>,
      ),
    );
    await run(100);
  }

  expect([...users.values()]).toEqual([new Set(["ines"]), new Set(["omar"])]);
});
