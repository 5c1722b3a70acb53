/** The layout of a chart. Both drawing and hit testing use it, and neither measures the DOM. */

import type { Call, Plan } from "@tessera/client/berth-plan";
import { HOUR } from "./time.ts";

/** The visible time range. */
export interface Viewport {
  /** At the left edge. */
  readonly start: number;
  readonly pxPerHour: number;
}

export const xOf = (view: Viewport, time: number) => ((time - view.start) * view.pxPerHour) / HOUR;
export const timeAt = (view: Viewport, x: number) => view.start + (x * HOUR) / view.pxPerHour;
export const clamp = (n: number, min: number, max: number) => Math.max(min, Math.min(max, n));

export function panned(view: Viewport, px: number): Viewport {
  return { ...view, start: timeAt(view, px) };
}

/** Keeps the time at `x` where it is. */
export function zoomed(view: Viewport, factor: number, x: number): Viewport {
  const pxPerHour = clamp(view.pxPerHour * factor, 0.4, 160);
  return { pxPerHour, start: timeAt(view, x) - (x * HOUR) / pxPerHour };
}

/** Returns the time step that a drag snaps to, which depends on the zoom. */
export function snapOf(view: Viewport): number {
  return view.pxPerHour >= 24 ? HOUR / 4 : view.pxPerHour >= 8 ? HOUR / 2 : HOUR;
}

export interface Box {
  readonly x: number;
  readonly y: number;
  readonly width: number;
  readonly height: number;
}

export type Stay = Pick<Call, "berth" | "start" | "end">;

export const CRANE_HEIGHT = 16;
export const HEADING_HEIGHT = 24;

/** The berths' lanes, which share the height that there is, and under them the cranes'. */
export class Lanes {
  readonly berths: readonly string[];
  readonly cranes: readonly string[];
  readonly berthHeight: number;
  readonly cranesTop: number;
  readonly height: number;
  readonly #berthRows: ReadonlyMap<string, number>;
  readonly #craneRows: ReadonlyMap<string, number>;

  constructor(berths: readonly string[], cranes: readonly string[], room: number) {
    const heading = cranes.length > 0 ? HEADING_HEIGHT : 0;
    const forBerths = room - heading - cranes.length * CRANE_HEIGHT;
    this.berths = berths;
    this.cranes = cranes;
    this.berthHeight = clamp(
      Math.floor(forBerths / berths.length),
      berths.length > 10 ? 28 : 46,
      76,
    );
    this.cranesTop = berths.length * this.berthHeight + heading;
    this.height = this.cranesTop + cranes.length * CRANE_HEIGHT;
    this.#berthRows = new Map(berths.map((berth, row) => [berth, row]));
    this.#craneRows = new Map(cranes.map((crane, row) => [crane, row]));
  }

  berthTop(berth: string): number {
    return (this.#berthRows.get(berth) ?? 0) * this.berthHeight;
  }

  craneTop(crane: string): number {
    return this.cranesTop + (this.#craneRows.get(crane) ?? 0) * CRANE_HEIGHT;
  }

  berthAt(y: number): string | undefined {
    return this.berths[Math.floor(y / this.berthHeight)];
  }

  craneAt(y: number): string | undefined {
    return this.cranes[Math.floor((y - this.cranesTop) / CRANE_HEIGHT)];
  }

  /**
   * Converts `y` to a position in lanes, berths first, which is independent of the window's size.
   */
  rowAt(y: number): number {
    return y < this.cranesTop
      ? Math.min(y / this.berthHeight, this.berths.length)
      : this.berths.length + (y - this.cranesTop) / CRANE_HEIGHT;
  }

  yOfRow(row: number): number {
    const craneRow = row - this.berths.length;
    return craneRow < 0 ? row * this.berthHeight : this.cranesTop + craneRow * CRANE_HEIGHT;
  }
}

/** Shapes are clipped to this size, far beyond any screen, as browsers draw huge shapes badly. */
const FAR_PX = 20_000;

function span(view: Viewport, stay: Stay): { x: number; width: number } {
  const x = clamp(xOf(view, stay.start), -FAR_PX, FAR_PX);
  return { x, width: Math.max(1, clamp(xOf(view, stay.end), -FAR_PX, FAR_PX) - x) };
}

export function hullBox(view: Viewport, lanes: Lanes, stay: Stay): Box {
  const margin = Math.round(lanes.berthHeight / 9);
  const { x, width } = span(view, stay);
  return {
    x,
    width,
    y: lanes.berthTop(stay.berth) + margin,
    height: lanes.berthHeight - 2 * margin,
  };
}

export function craneBox(view: Viewport, lanes: Lanes, stay: Stay, crane: string): Box {
  const { x, width } = span(view, stay);
  return { x, width, y: lanes.craneTop(crane) + 3, height: CRANE_HEIGHT - 7 };
}

/** A ship from above: a square stern, and a bow that points the way that time goes. */
export function hullPath({ x, y, width, height }: Box): string {
  const r = Math.min(5, width / 4);
  const bow = Math.min(height * 0.42, width / 3);
  const side = width - bow - r;
  const half = height / 2;
  return (
    `M${x + r} ${y}h${side}q${bow * 0.65} 0 ${bow} ${half}q${-bow * 0.35} ${half} ${-bow} ${half}` +
    `h${-side}q${-r} 0 ${-r} ${-r}v${2 * r - height}q0 ${-r} ${r} ${-r}z`
  );
}

/** A point of a chart, as a time and a lane. */
export interface Spot {
  readonly time: number;
  readonly berth: string | undefined;
  readonly crane: string | undefined;
}

/** The part of a call that is being dragged. */
export type Grip =
  | { readonly part: "hull" | "start" | "end"; readonly call: Call }
  | { readonly part: "crane"; readonly call: Call; readonly crane: string };

const EDGE_PX = 9;

export function gripAt(plan: Plan, view: Viewport, { time, berth, crane }: Spot): Grip | undefined {
  for (const call of plan.calls.values()) {
    if (time < call.start || time >= call.end) continue;
    if (crane !== undefined && call.cranes.includes(crane)) return { part: "crane", call, crane };
    if (call.berth !== berth) continue;
    const edge = Math.min((EDGE_PX * HOUR) / view.pxPerHour, (call.end - call.start) / 4);
    return {
      part: time < call.start + edge ? "start" : time > call.end - edge ? "end" : "hull",
      call,
    };
  }
  return undefined;
}
