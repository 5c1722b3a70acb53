/** The servers report only current values, so the page keeps the last few minutes itself. */

import type { FleetStatus, ServerStatus } from "./reports.ts";

const MAX_SAMPLES = 120;
const RECENT_MS = 60_000;

export interface Sample {
  readonly at: number;
  readonly editsPerSecond: number;
  readonly worstP99Micros: number;
  /** Each server's counter, as last heard. */
  readonly counters: ReadonlyMap<string, number>;
  /** The views that each server has installed since the sample before, if any. */
  readonly installed: ReadonlyMap<string, number>;
}

export function extended(
  trend: readonly Sample[],
  status: FleetStatus,
  at: number,
): readonly Sample[] {
  const counters = new Map(trend.at(-1)?.counters);
  const installed = new Map<string, number>();
  let [editsPerSecond, worstP99Micros] = [0, 0];
  for (const { name, vitals } of status.servers) {
    if (!vitals) continue;
    editsPerSecond += vitals.editsPerSecond;
    worstP99Micros = Math.max(worstP99Micros, vitals.p99Micros);
    const before = counters.get(name) ?? vitals.viewChanges;
    // A counter that has gone down belongs to a server that has restarted.
    const growth = vitals.viewChanges - (vitals.viewChanges < before ? 0 : before);
    if (growth > 0) installed.set(name, growth);
    counters.set(name, vitals.viewChanges);
  }
  return [...trend, { at, editsPerSecond, worstP99Micros, counters, installed }].slice(
    -MAX_SAMPLES,
  );
}

export const sum = (numbers: Iterable<number>) => [...numbers].reduce((a, b) => a + b, 0);

/** A server with the figures that the page shows. They are undefined if it did not answer. */
export interface Row extends Omit<ServerStatus, "replicas"> {
  readonly replicas?: number;
  readonly isSlow?: boolean;
  readonly load?: number | undefined;
  readonly p99?: number | undefined;
  /** In the last minute. */
  readonly views?: number | undefined;
}

export function rowsOf(status: FleetStatus, trend: readonly Sample[]): Row[] {
  const recent = trend.filter(({ at }) => at > (trend.at(-1)?.at ?? 0) - RECENT_MS);
  return status.servers.map((server) => ({
    ...server,
    isSlow: status.slow?.includes(server.name) ?? false,
    load: server.vitals?.editsPerSecond,
    p99: server.vitals?.p99Micros,
    views: server.vitals
      ? sum(recent.map(({ installed }) => installed.get(server.name) ?? 0))
      : undefined,
  }));
}

export function unheardOf(name: string): Row {
  return {
    name,
    address: "",
    zone: "",
    state: "active",
    health: "silent",

    vitals: null,
  };
}

export const whole = (n: number) => n.toLocaleString("en");

/** The servers round the rate, but a non-zero latency shows that there were edits. */
export const rate = (perSecond: number, p99Micros = 0) =>
  perSecond === 0 && p99Micros > 0 ? "< 1" : whole(perSecond);

/** Zero means that there was no edit to time. */
export const millis = (micros: number) =>
  micros === 0 ? "–" : `${(micros / 1000).toFixed(micros < 99_950 ? 1 : 0)} ms`;

export type Metric = "load" | "p99" | "views";

export const METRICS: Record<Metric, { label: string; show(value: number): string }> = {
  load: { label: "Edits/s", show: whole },
  p99: { label: "p99", show: millis },
  views: { label: "View changes", show: whole },
};
