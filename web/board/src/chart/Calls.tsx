import type { Call, Plan } from "@tessera/client/berth-plan";
import { memo, type ReactNode, useLayoutEffect, useMemo, useRef, useState } from "react";
import { craneList, summaryOf } from "../plan/describe.ts";
import {
  type Box,
  craneBox,
  hullBox,
  hullPath,
  type Lanes,
  timeAt,
  type Viewport,
  xOf,
} from "./geometry.ts";
import { hueOf } from "./hues.ts";
import { fit, fitName, fitParts } from "./text.ts";
import { HOUR, type Zone, zoneOf } from "./time.ts";

/** If more calls are visible, they are too small to read and are drawn as a few paths instead. */
const MAX_DETAILED_CALLS = 240;

/** The ships are laid out afresh only when the chart has scrolled this far. */
const SHEET_PX = 8192;

export type Mark = "selected" | "lifted" | "hit" | "confirmed";

/** The offset, in pixels, over which a rejected call is animated back to its place. */
export interface Rebound {
  readonly id: string;
  readonly dx: number;
  readonly dy: number;
}

interface Props {
  readonly board: string;
  readonly plan: Plan;
  readonly view: Viewport;
  readonly lanes: Lanes;
  readonly width: number;
  /** By call: the classes that make it stand out. */
  readonly marks: ReadonlyMap<string, string>;
  readonly rebound: Rebound | undefined;
}

export function Calls({ board, plan, view, lanes, width, marks, rebound }: Props) {
  // Scrolling only translates the layer that holds the ships, so they need not be redrawn.
  const { pxPerHour } = view;
  const sheetSeconds = (SHEET_PX * HOUR) / pxPerHour;
  const start = Math.floor(view.start / sheetSeconds) * sheetSeconds;
  const sheet = useMemo(() => ({ start, pxPerHour }), [start, pxPerHour]);
  const scrolled = Math.round(xOf(sheet, view.start));

  const until = timeAt(view, width);
  const inSight: Call[] = [];
  for (const call of plan.calls.values()) {
    if (call.end > view.start && call.start < until) inSight.push(call);
  }
  // The limit has hysteresis, or a chart near it would flicker between the two renderings.
  const [crowded, setCrowded] = useState(false);
  const limit = crowded ? 0.85 * MAX_DETAILED_CALLS : MAX_DETAILED_CALLS;
  if (crowded !== inSight.length > limit) setCrowded(!crowded);

  const zone = zoneOf(plan);
  const crowd: Call[] = [];
  const ships: ReactNode[] = [];
  for (const call of inSight) {
    const mark = marks.get(call.id);
    const back = rebound?.id === call.id ? rebound : undefined;
    if (crowded && !mark && !back && call.version >= 0) {
      crowd.push(call);
    } else {
      const edge = call.start < view.start ? scrolled : 0;
      ships.push(
        <Ship
          key={call.id}
          {...{ board, call, lanes, zone, mark, edge }}
          view={sheet}
          rebound={back}
        />,
      );
    }
  }
  return (
    <g role="listbox" aria-label="Calls" transform={`translate(${-scrolled})`}>
      {crowded && <Crowd calls={crowd} view={sheet} lanes={lanes} />}
      {ships}
    </g>
  );
}

const colourOf = (call: Call) => (call.vessel === "" ? "closure" : hueOf(call.vessel));

/** One path for each colour, on whole pixels. */
function Crowd({ calls, view, lanes }: { calls: readonly Call[]; view: Viewport; lanes: Lanes }) {
  const rectangle = ({ x, y, width, height }: Box) => {
    const px = Math.max(1, Math.round(width) - 1);
    return `M${Math.round(x)} ${y}h${px}v${height}h${-px}z`;
  };
  const paths = new Map<string, string>();
  for (const call of calls) {
    let path = rectangle(hullBox(view, lanes, call));
    for (const crane of call.cranes) path += rectangle(craneBox(view, lanes, call, crane));
    const colour = colourOf(call);
    paths.set(colour, (paths.get(colour) ?? "") + path);
  }
  return [...paths].map(([colour, d]) => <path key={colour} className={`crowd ${colour}`} d={d} />);
}

export const elementIdOf = (board: string, call: string) =>
  `call/${board}/${encodeURIComponent(call)}`;

interface ShipProps {
  readonly board: string;
  readonly call: Call;
  readonly view: Viewport;
  readonly lanes: Lanes;
  readonly zone: Zone;
  readonly mark: string | undefined;
  /** Where the chart's left edge cuts it, if it does. */
  readonly edge: number;
  readonly rebound: Rebound | undefined;
}

/** An unchanged call is the same object, so it is not rendered again. */
const Ship = memo(function Ship({
  board,
  call,
  view,
  lanes,
  zone,
  mark = "",
  edge,
  rebound,
}: ShipProps) {
  const body = useRef<SVGGElement>(null);
  const [dx, dy] = [rebound?.dx, rebound?.dy];
  useLayoutEffect(() => {
    if (dx === undefined || matchMedia("(prefers-reduced-motion)").matches) return;
    body.current?.animate(
      { transform: [`translate(${dx}px, ${dy}px)`, "none"] },
      { delay: 120, duration: 420, easing: "cubic-bezier(.3, 0, .1, 1)", fill: "backwards" },
    );
  }, [dx, dy]);

  const box = hullBox(view, lanes, call);
  const pending = call.version < 0;
  return (
    <g
      id={elementIdOf(board, call.id)}
      className={`call ${colourOf(call)} ${mark} ${pending ? "pending" : ""}`}
      role="option"
      aria-label={summaryOf(call, zone)}
      aria-selected={mark.includes("selected")}
      aria-busy={pending}
    >
      {call.cranes.map((crane) => (
        <rect key={crane} className="crane" rx={3} {...craneBox(view, lanes, call, crane)} />
      ))}
      <g ref={body}>
        <Hull call={call} box={box} zone={zone} edge={edge} />
        {(pending || mark.includes("confirmed")) && <Badge box={box} pending={pending} />}
      </g>
    </g>
  );
});

interface HullProps {
  readonly call: Call;
  readonly box: Box;
  readonly zone: Zone;
  readonly edge?: number;
  /** Stands in for the cranes and times. */
  readonly caption?: readonly string[] | undefined;
}

export function Hull({ call, box, zone, edge = 0, caption }: HullProps) {
  // The label stays in sight while the stern scrolls away.
  const x = Math.max(box.x, edge) + (box.width > 70 ? 10 : 5);
  const room = box.x + box.width - x - Math.min(box.height * 0.3, box.width / 6);
  const middle = box.y + box.height / 2;
  const isClosure = call.vessel === "";
  const [cranes, times] = [craneList(call.cranes), zone.hours(call.start, call.end)];
  const facts = (
    isClosure ? [call.note && "Closed", cranes, times] : [cranes, times, call.note]
  ).filter(Boolean);
  const name = isClosure
    ? fit(call.note || "Closed", room, 12.5)
    : fitName(call.vessel, room, 12.5);
  const detail = name && box.height >= 34 ? fitParts(caption ?? facts, room, 11) : "";
  return (
    <>
      {isClosure ? (
        <rect className="hull" rx={4} {...box} />
      ) : (
        <path className="hull" d={hullPath(box)} />
      )}
      {name && (
        <text className="name" x={x} y={detail ? middle - 3 : middle + 4.5}>
          {name}
        </text>
      )}
      {detail && (
        <text className="detail" x={x} y={middle + 12}>
          {detail}
        </text>
      )}
    </>
  );
}

function Badge({ box, pending }: { box: Box; pending: boolean }) {
  const x = box.x + box.width - Math.min(box.height * 0.42, box.width / 3);
  return (
    <g className="badge" transform={`translate(${x} ${box.y + 3})`}>
      <circle r={8} />
      <path d={pending ? "M0-4V0l2.5 2" : "m-3.5 0 2.5 2.7 4.5-5"} />
    </g>
  );
}
