import { expect, test } from "vitest";
import type { FleetStatus } from "./reports.ts";
import { extended, rowsOf, type Sample } from "./trend.ts";

function status(viewChanges: number | null): FleetStatus {
  const vitals = viewChanges === null ? null : { viewChanges, editsPerSecond: 0, p99Micros: 0 };
  return { servers: [{ name: "s1", vitals }] } as unknown as FleetStatus;
}

test("view changes are those of the last minute, across a silence and a restart", () => {
  const heard = [
    [0, 500],
    [10, 503],
    [40, null],
    [50, 505],
    [80, 4],
  ] as const;
  let trend: readonly Sample[] = [];
  const shown = heard.map(([second, counter]) => {
    trend = extended(trend, status(counter), second * 1000);
    return rowsOf(status(counter), trend)[0]?.views;
  });
  expect(shown).toEqual([0, 3, undefined, 5, 6]);
});
