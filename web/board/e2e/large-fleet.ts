import type { Page } from "@playwright/test";
import type { FleetStatus, ServerStatus } from "../src/fleet/reports.ts";

const nameOf = (i: number) => `s${i + 1}`;
const DOWN = [211, 212, 213, 214, 655];
const DRAINING = [40, 41];
const SLOW = 517;

/**
 * A synthetic report of 800 servers, of which one rack is down, two are draining and one is slow.
 */
export function report(poll: number): FleetStatus {
  const noise = (seed: number) => Math.abs(Math.sin(seed * 12.9898) * 43_758.5453) % 1;
  const servers = Array.from({ length: 800 }, (_, i): ServerStatus => {
    const vitals = {
      tokens: 20 + Math.floor(noise(i) * 10),
      editsPerSecond: Math.round((90 + 390 * noise(i + 0.5) ** 3) * (0.95 + 0.1 * noise(poll))),
      p99Micros: (i === SLOW ? 41_000 : 4000) * (1 + noise(i + poll / 7)),
      viewChanges: i > 195 && i < 230 ? Math.floor(poll / 2) * (i % 3) : 0,
    };
    return {
      name: nameOf(i),
      address: `10.0.${i >> 8}.${i & 255}:7400`,
      zone: `zone-${"abcd"[Math.floor(i / 200)]}`,
      state: DRAINING.includes(i) ? "draining" : "active",
      health: DOWN.includes(i) ? "down" : "up",
      replicas: 100 + Math.floor(noise(i + 0.25) * 20),
      vitals: DOWN.includes(i) ? null : vitals,
    };
  });
  return {
    gatheredBy: "s1",
    boards: 20_000,
    servers,
    silent: DOWN.map(nameOf),
    troubles: [
      { board: "gdansk-deepwater", problem: "no_majority", waitingFor: ["s212", "s656"] },
      { board: "gdynia-baltic", problem: "in_doubt", waitingFor: ["gdansk-deepwater"] },
    ],
    changes: [
      ...DOWN.map((i) => ({ kind: "replace", subject: nameOf(i), replicasLeft: 60 + (i % 17) })),
      ...DRAINING.map((i) => ({ kind: "drain", subject: nameOf(i), replicasLeft: i })),
    ],
    repairPaused: false,
    moving: 64,
    keptCopies: [
      { board: "recovered-033417802704174611.riga", original: "riga", server: "s90", seq: 41 },
    ],
  };
}

/** Has the page see that fleet, and no dev controls. */
export async function largeFleet(page: Page): Promise<void> {
  let polls = 0;
  await page.context().route("**/v1/status*", (route) => route.fulfill({ json: report(polls++) }));
  await page.context().route("**/dev", (route) => route.abort());
}
