/**
 * Measures and prints frame times with 2,000 calls and 2,000 edits a second. It asserts nothing.
 */

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { availableParallelism, loadavg } from "node:os";
import type { Page } from "@playwright/test";
import WebSocket from "ws";
import { createBoard, hour, tokenOf, urlOf } from "../e2e/cluster.ts";
import { type Planner, test } from "../e2e/planner.ts";

const BERTHS = 20;
const CALLS = 2000;
const EDITS_PER_SECOND = 2000;
const SECONDS = Number(process.env.SECONDS_EACH ?? 10);
const SLOT_HOURS = 16;

/** Call `i` somewhere within a slot of its own, so that every edit is applied. */
function stayOf(i: number) {
  const start =
    hour((Math.floor(i / BERTHS) - 10) * SLOT_HOURS) + 900 * Math.floor(Math.random() * 12);
  return { start, end: start + 900 * (36 + Math.floor(Math.random() * 16)) };
}

function createBusyBoard(): Promise<string> {
  const names = (prefix: string, length: number) =>
    Array.from({ length }, (_, i) => `${prefix}${i + 1}`);
  const [berths, cranes] = [names("B", BERTHS), names("QC", 2 * BERTHS)];
  const lines = ["Nordic", "Atlantic", "Baltic", "Pacific", "Iberian", "Hanse", "Coral"];
  const calls = Array.from({ length: CALLS }, (_, i) => ({
    id: `c${i}`,
    vessel: `${lines[i % lines.length]} Trader ${i}`,
    berth: berths[i % BERTHS] as string,
    cranes: cranes.slice(2 * (i % BERTHS), 2 * (i % BERTHS) + 2),
    ...stayOf(i),
  }));
  return createBoard("busy", calls, { replicas: 3, init: { berths, cranes } });
}

/** Starts an open-loop stream of edits, and returns a function that stops it. */
async function startEdits(board: string): Promise<() => void> {
  const socket = new WebSocket(`${urlOf("s2").replace("http", "ws")}/v1/ws`);
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello", ref: 0, token: tokenOf("ben") }));
  const [client, began] = [randomUUID(), performance.now()];
  let n = 0;
  const timer = setInterval(() => {
    while (n < ((performance.now() - began) / 1000) * EDITS_PER_SECOND) {
      const i = Math.floor(Math.random() * CALLS);
      const boards = { [board]: [{ op: "amend", id: `c${i}`, set: stayOf(i) }] };
      socket.send(JSON.stringify({ type: "edit", ref: ++n, client, n, at: Date.now(), boards }));
    }
  }, 1);
  return () => {
    clearInterval(timer);
    socket.close();
  };
}

/** The gaps between frames. `scroll` turns the wheel in every one of them. */
function frameGaps(page: Page, scroll: boolean): Promise<number[]> {
  return page.evaluate(
    async ({ ms, scroll }) => {
      const frame = () => new Promise<number>(requestAnimationFrame);
      const gaps: number[] = [];
      const began = await frame();
      for (let last = began; last < began + ms; ) {
        const deltaX = gaps.length % 120 < 60 ? 6 : -6;
        if (scroll)
          document.querySelector(".water")?.dispatchEvent(new WheelEvent("wheel", { deltaX }));
        const now = await frame();
        gaps.push(now - last);
        last = now;
      }
      return gaps;
    },
    { ms: SECONDS * 1000, scroll },
  );
}

async function measure(planner: Planner, scroll: boolean) {
  const { page } = planner;
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Performance.enable");
  const sample = async () => {
    const seq = Number((await page.getByTestId("seq").innerText()).replaceAll(",", ""));
    const { metrics } = await devtools.send("Performance.getMetrics");
    const metric = (name: string) => metrics.find((each) => each.name === name)?.value ?? 0;
    return { seq, busy: metric("TaskDuration"), time: metric("Timestamp") };
  };
  const before = await sample();
  const gaps = (await frameGaps(page, scroll)).sort((a, b) => a - b);
  const after = await sample();
  const round = (n: number) => Number(n.toFixed(1));
  const at = (share: number) => round(gaps[Math.ceil(share * gaps.length) - 1] ?? 0);
  return {
    "edits/s": Math.round((after.seq - before.seq) / (after.time - before.time)),
    "frames/s": round(gaps.length / SECONDS),
    "p50 ms": at(0.5),
    "p99 ms": at(0.99),
    "max ms": at(1),
    "busy ms/frame": round(((after.busy - before.busy) * 1000) / gaps.length),
    load: round(loadavg()[0] ?? 0),
  };
}

test("frame times", async ({ open }) => {
  test.setTimeout(600_000);
  const board = await createBusyBoard();
  const ada = await open("ada", [board]);
  const stop = await startEdits(board);
  await ada.page.waitForTimeout(5000); // For the servers' compilers, and the browser's.

  const rows: Record<string, object> = {};
  const zooms = { "4 days": 0, "6 days": 1, "3 weeks": 3, "all 2,000": 5 };
  for (const [inSight, steps] of Object.entries(zooms)) {
    for (let i = 0; i < steps; i++) await ada.page.keyboard.press("-");
    await ada.page.keyboard.press("t");
    rows[inSight] = await measure(ada, false);
    rows[`${inSight}, scrolling`] = await measure(ada, true);
    await ada.page.screenshot({ path: `screenshots/busy-${steps}.png` });
  }
  stop();
  console.log(
    `${availableParallelism()} cores, Chromium ${ada.page.context().browser()?.version()}`,
  );
  console.table(rows);
});
