/** What lies around and behind the calls: the time axis, the lanes and their names. */

import type { Quay } from "@tessera/client/berth-plan";
import { memo, useMemo } from "react";
import {
  CRANE_HEIGHT,
  HEADING_HEIGHT,
  type Lanes,
  timeAt,
  type Viewport,
  xOf,
} from "./geometry.ts";
import { pxOf } from "./text.ts";
import { DAY, type Zone } from "./time.ts";

export const AXIS_HEIGHT = 48;

interface Tick {
  readonly time: number;
  readonly label: string;
}

/** Days and hours; or, from far away, weeks and days. */
function ticksOf(view: Viewport, width: number, zone: Zone): { major: Tick[]; minor: Tick[] } {
  const days = zone.midnights(view.start - 7 * DAY, timeAt(view, width));
  const pxPerDay = view.pxPerHour * 24;
  if (pxPerDay < 84) {
    const mondays = days.filter((time) => zone.weekday(time) === "Mon");
    const label = (time: number) =>
      pxPerDay < 18 ? "" : zone.weekday(time).slice(0, pxPerDay < 36 ? 1 : 3);
    return {
      major: mondays.map((time) => ({ time, label: zone.dayAndMonth(time) })),
      minor: pxPerDay < 18 ? [] : days.map((time) => ({ time, label: label(time) })),
    };
  }
  const step = [1, 2, 3, 6].find((hours) => hours * view.pxPerHour >= 34) ?? 12;
  const hours = Array.from({ length: 24 / step }, (_, i) => i * step);
  const near = days.slice(7);
  const times = new Set(
    near.flatMap((midnight) => hours.map((hour) => zone.atHour(midnight, hour))),
  );
  return {
    major: near.map((time) => ({ time, label: zone.day(time) })),
    minor: [...times].map((time) => ({ time, label: zone.clock(time).slice(0, 2) })),
  };
}

interface Props {
  readonly view: Viewport;
  readonly width: number;
  readonly zone: Zone;
  readonly now: number;
}

export const Axis = memo(function Axis({ view, width, zone, now }: Props) {
  const { major, minor } = ticksOf(view, width, zone);
  const x = (time: number) => Math.round(xOf(view, time)) + 0.5;
  return (
    <svg className="axis" width={width} height={AXIS_HEIGHT} aria-hidden="true">
      {major.map(({ time, label }, index) => {
        // The first visible label sticks to the edge until the next one pushes it out.
        const next = x(major[index + 1]?.time ?? Infinity);
        const left = Math.max(x(time), Math.min(0, next - label.length * 7 - 16));
        return (
          <g key={time}>
            <path d={`M${x(time)} 0V${AXIS_HEIGHT}`} />
            <text className="major" x={left + 8} y={19}>
              {label}
            </text>
          </g>
        );
      })}
      {minor
        .filter(({ time }) => x(time) >= 0 && Math.abs(x(time) + 10 - x(now)) > 31)
        .map(({ time, label }) => (
          <text key={time} x={x(time) + 5} y={40}>
            {label}
          </text>
        ))}
      <g className="now-flag" transform={`translate(${x(now)} 28)`}>
        <rect x={-21} width={42} height={17} rx={4} />
        <path d="M0 17v3" />
        <text y={12.5}>{zone.clock(now)}</text>
      </g>
    </svg>
  );
});

export const Grid = memo(function Grid({
  view,
  width,
  zone,
  lanes,
}: Omit<Props, "now"> & { lanes: Lanes }) {
  const { major, minor } = ticksOf(view, width, zone);
  const down = ({ time }: Tick) => `M${Math.round(xOf(view, time)) + 0.5} 0V${lanes.height}`;
  const across = (y: number) => `M0 ${y - 0.5}H${width}`;
  const night = (midnight: number) =>
    `M${xOf(view, zone.atHour(midnight, -2))} 0H${xOf(view, zone.atHour(midnight, 6))}v${lanes.height}H${xOf(view, zone.atHour(midnight, -2))}z`;
  const nights = view.pxPerHour < 3.5 ? [] : zone.midnights(view.start, timeAt(view, width));
  return (
    <g className="grid">
      <path className="night" d={nights.map(night).join("")} />
      <path className="faint" d={minor.map(down).join("")} />
      <path
        className="faint"
        d={lanes.cranes.map((c) => across(lanes.craneTop(c) + CRANE_HEIGHT)).join("")}
      />
      <path d={major.map(down).join("")} />
      <path d={lanes.berths.map((b) => across(lanes.berthTop(b) + lanes.berthHeight)).join("")} />
      {lanes.cranes.length > 0 && (
        <rect
          className="heading"
          x={-1}
          y={lanes.cranesTop - HEADING_HEIGHT - 0.5}
          width={width + 2}
          height={HEADING_HEIGHT}
        />
      )}
    </g>
  );
});

const GUTTER_PX = { least: 76, most: 170, padding: 24 };

/** Makes room for the longest name, as far as the chart can spare it. */
export function useGutterWidth({ berths, cranes }: Quay, chartWidth: number): number {
  const longest = useMemo(
    () => Math.max(...berths.map((it) => pxOf(it, 13)), ...cranes.map((it) => pxOf(it, 11))),
    [berths, cranes],
  );
  const wanted = Math.min(longest + GUTTER_PX.padding, GUTTER_PX.most, chartWidth / 4);
  return Math.ceil(Math.max(GUTTER_PX.least, wanted));
}

interface GutterProps {
  readonly lanes: Lanes;
  /** The berth or crane that a rejected edit wanted. */
  readonly hitBerth: string | undefined;
  readonly hitCrane: string | undefined;
}

export const Gutter = memo(function Gutter({ lanes, hitBerth, hitCrane }: GutterProps) {
  return (
    <div className="gutter" aria-hidden="true">
      {lanes.berths.map((berth) => (
        <div
          key={berth}
          className="berth"
          data-hit={berth === hitBerth}
          title={berth}
          style={{ height: lanes.berthHeight }}
        >
          <span>{berth}</span>
        </div>
      ))}
      {lanes.cranes.length > 0 && (
        <div className="heading" style={{ height: HEADING_HEIGHT }}>
          Cranes
        </div>
      )}
      {lanes.cranes.map((crane) => (
        <div
          key={crane}
          className="crane"
          data-hit={crane === hitCrane}
          title={crane}
          style={{ height: CRANE_HEIGHT }}
        >
          <span>{crane}</span>
        </div>
      ))}
    </div>
  );
});

/** The fill pattern of closures. One definition serves every chart on the page. */
export function Hatch() {
  return (
    <svg className="hatch" aria-hidden="true">
      <pattern
        id="hatch"
        width={8}
        height={8}
        patternUnits="userSpaceOnUse"
        patternTransform="rotate(45)"
      >
        <rect width={8} height={8} />
        <path d="M4 0v8" />
      </pattern>
    </svg>
  );
}
