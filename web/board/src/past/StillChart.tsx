import type { Call, Plan } from "@tessera/client/berth-plan";
import { type KeyboardEvent, type PointerEvent, useMemo, useRef } from "react";
import { AXIS_HEIGHT, Axis, Grid, Gutter, useGutterWidth } from "../chart/Backdrop.tsx";
import { Calls } from "../chart/Calls.tsx";
import { Ghost } from "../chart/Chart.tsx";
import { Lanes, panned, timeAt, type Viewport, zoomed } from "../chart/geometry.ts";
import { Overview } from "../chart/Overview.tsx";
import { zoneOf } from "../chart/time.ts";
import { useNow, useSize } from "../shell/hooks.ts";

const MAX_GHOSTS = 240;

interface Props {
  readonly plan: Plan;
  readonly view: Viewport;
  onView(view: Viewport): void;
  /** The ids of the calls that stand out. */
  readonly marked?: readonly string[];
  /** Calls as they are before a change, drawn where they would no longer be. */
  readonly former?: readonly Call[];
}

/** A chart of a plan that is not the live one. It can be moved and zoomed, but not edited. */
export function StillChart({ plan, view, onView, marked, former = [] }: Props) {
  const frame = useRef<HTMLDivElement>(null);
  const size = useSize(frame);
  const gutter = useGutterWidth(plan, size.width);
  const columns = { gridTemplateColumns: `${gutter}px 1fr` };
  const width = Math.max(0, size.width - gutter);
  const lanes = useMemo(
    () => new Lanes(plan.berths, plan.cranes, size.height - AXIS_HEIGHT),
    [plan, size.height],
  );
  const marks = useMemo(() => new Map(marked?.map((id) => [id, "changed"])), [marked]);
  const zone = zoneOf(plan);
  const now = useNow();
  const ghosts = former
    .filter((call) => call.end > view.start && call.start < timeAt(view, width))
    .filter((call) => plan.berths.includes(call.berth))
    .slice(0, MAX_GHOSTS);

  function drag({ buttons, movementX }: PointerEvent) {
    if (buttons === 1) onView(panned(view, -movementX));
  }

  function onKey({ key }: KeyboardEvent) {
    if (key === "ArrowLeft") onView(panned(view, -width / 4));
    if (key === "ArrowRight") onView(panned(view, width / 4));
    if (key === "+" || key === "=") onView(zoomed(view, 1.5, width / 2));
    if (key === "-") onView(zoomed(view, 1 / 1.5, width / 2));
  }

  return (
    <div className="still-chart">
      <div
        ref={frame}
        className="chart"
        role="application"
        // biome-ignore lint/a11y/noNoninteractiveTabindex: an application takes the keys itself.
        tabIndex={0}
        aria-label="Berth chart, read-only"
        style={columns}
        onKeyDown={onKey}
      >
        <div className="corner">
          <span>{zone.offsetLabel(view.start)}</span>
          {zone.distantYear(view.start) ?? "Berths"}
        </div>
        <Axis view={view} width={width} zone={zone} now={now} />
        <Gutter lanes={lanes} hitBerth={undefined} hitCrane={undefined} />
        <div
          className="water"
          onPointerMove={drag}
          onWheel={({ deltaX }) => onView(panned(view, deltaX))}
        >
          <svg width={width} height={lanes.height} role="presentation">
            <Grid view={view} width={width} zone={zone} lanes={lanes} />
            {ghosts.map((call) => (
              <Ghost
                key={call.id}
                kind="refused"
                call={{ ...call, cranes: [] }}
                {...{ view, lanes, zone }}
              />
            ))}
            <Calls board="/still" rebound={undefined} {...{ plan, view, lanes, width, marks }} />
          </svg>
        </div>
      </div>
      <div className="overview-row" style={columns}>
        <span>Quay use</span>
        <Overview plan={plan} view={view} width={width} now={now} onView={onView} />
      </div>
    </div>
  );
}

/** The view with that call in sight, if it is not already near the left edge. */
export function showing(view: Viewport, call: Call | undefined): Viewport {
  if (!call || (call.end > timeAt(view, 60) && call.start < timeAt(view, 600))) return view;
  return panned({ ...view, start: call.start }, -200);
}
