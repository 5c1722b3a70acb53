import type { Call } from "@tessera/client/berth-plan";
import { useView } from "@tessera/client/react";
import { CircleAlert } from "lucide-react";
import { useEffect, useLayoutEffect, useMemo, useRef } from "react";
import { awaited } from "../plan/awaited.ts";
import type { Editor } from "../plan/editor.ts";
import { onChartKey } from "../plan/keys.ts";
import type { PlanBoard } from "../plan/moves.ts";
import type { Rejection } from "../plan/outcomes.ts";
import { titleOf } from "../shell/directory.ts";
import { useNow, useSize, useThrottled } from "../shell/hooks.ts";
import { AXIS_HEIGHT, Axis, Grid, Gutter, useGutterWidth } from "./Backdrop.tsx";
import { Calls, elementIdOf, Hull, type Mark, type Rebound } from "./Calls.tsx";
import {
  CRANE_HEIGHT,
  clamp,
  craneBox,
  hullBox,
  Lanes,
  timeAt,
  type Viewport,
  xOf,
} from "./geometry.ts";
import { useGestures } from "./gestures.ts";
import { Overview } from "./Overview.tsx";
import { Peers } from "./Peers.tsx";
import { duration, type Zone, zoneOf } from "./time.ts";

/** One board's berths and cranes against time. */
export function Chart({ board, editor }: { board: PlanBoard; editor: Editor }) {
  const shown = useView(board);
  const plan = shown.state;
  const { view, preview, rejection, surfaces } = editor;
  const frame = useRef<HTMLDivElement>(null);
  const water = useRef<HTMLDivElement>(null);
  const size = useSize(frame);
  const gutter = useGutterWidth(plan, size.width);
  const width = Math.max(0, size.width - gutter);
  const lanes = useMemo(
    () => new Lanes(plan.berths, plan.cranes, size.height - AXIS_HEIGHT),
    [plan.berths, plan.cranes, size.height],
  );
  const zone = zoneOf(plan);
  const now = useNow();
  const overviewed = useThrottled(plan, 500);

  useLayoutEffect(() => {
    if (frame.current === null || water.current === null) return;
    surfaces.set(board.id, { board, lanes, width, frame: frame.current, water: water.current });
    return () => void surfaces.delete(board.id);
  }, [surfaces, board, lanes, width]);
  useEffect(() => {
    if (document.activeElement === document.body) frame.current?.focus();
  }, []);
  const gestures = useGestures(board, editor, water);

  const chosen = editor.selectedOn(board);
  const isDrawn = chosen && chosen.end > view.start && chosen.start < timeAt(view, width);
  const rejected = rejection?.board === board.id ? rejection : undefined;
  const own = preview?.board === board.id ? preview : undefined;
  return (
    <>
      <div
        ref={frame}
        className="chart"
        role="application"
        // biome-ignore lint/a11y/noNoninteractiveTabindex: an application takes the keys itself.
        tabIndex={0}
        aria-label={`Berth chart of ${titleOf(board.id)}`}
        aria-activedescendant={isDrawn ? elementIdOf(board.id, chosen.id) : undefined}
        style={{ gridTemplateColumns: `${gutter}px 1fr` }}
        onKeyDown={(event) => onChartKey(event, board, editor) && event.preventDefault()}
      >
        <div className="corner">
          <span>{zone.offsetLabel(view.start)}</span>
          {zone.distantYear(view.start) ?? "Berths"}
        </div>
        <Axis view={view} width={width} zone={zone} now={now} />
        <Gutter lanes={lanes} hitBerth={rejected?.berth} hitCrane={rejected?.crane} />
        <div ref={water} className="water" {...gestures}>
          <svg width={width} height={lanes.height} role="presentation">
            <Grid view={view} width={width} zone={zone} lanes={lanes} />
            {rejected?.crane && (
              <rect
                className="hit-lane"
                y={lanes.craneTop(rejected.crane)}
                width={width}
                height={CRANE_HEIGHT}
              />
            )}
            <path
              className="now"
              d={`M${clamp(Math.round(xOf(view, now)) + 0.5, -9, width + 9)} 0V${lanes.height}`}
            />
            <Calls
              {...{ plan, view, lanes, width }}
              board={board.id}
              marks={marksOf(board.id, editor)}
              rebound={reboundOf(board, lanes, editor)}
            />
            <rect className="past" width={clamp(xOf(view, now), 0, width)} height={lanes.height} />
            {awaited(shown).map(({ call, caption }) => (
              <Ghost key={call.id} kind="awaited" {...{ call, caption, view, lanes, zone }} />
            ))}
            {rejection?.wanted?.board === board.id && !own && (
              <Ghost kind="refused" call={rejection.wanted.call} {...{ view, lanes, zone }} />
            )}
            {own && (
              <Ghost
                kind={own.collides ? "collides" : "fits"}
                call={own.call}
                {...{ view, lanes, zone }}
              />
            )}
          </svg>
          <Peers board={board} view={view} lanes={lanes} />
          {own?.dragged && <Readout call={own.call} {...{ view, lanes, zone, width }} />}
          {rejected && (
            <Callout key={rejected.edit} rejection={rejected} {...{ view, lanes, width }} />
          )}
        </div>
      </div>
      <div className="overview-row" style={{ gridTemplateColumns: `${gutter}px 1fr` }}>
        <span>Quay use</span>
        <Overview plan={overviewed} view={view} width={width} now={now} onView={editor.setView} />
      </div>
    </>
  );
}

function marksOf(board: string, editor: Editor): ReadonlyMap<string, string> {
  const marks = new Map<string, string>();
  const mark = (id: string | undefined, name: Mark) => {
    if (id !== undefined) marks.set(id, `${marks.get(id) ?? ""} ${name}`);
  };
  const { selection, preview, rejection, confirmed } = editor;
  if (selection?.board === board) mark(selection.id, "selected");
  if (preview?.from === board) mark(preview.call.id, "lifted");
  if (preview?.board === board) mark(preview.collides?.call, "hit");
  if (rejection?.board === board) mark(rejection.hit?.id, "hit");
  for (const each of confirmed) if (each.board === board) mark(each.id, "confirmed");
  return marks;
}

function reboundOf(
  board: PlanBoard,
  lanes: Lanes,
  { rejection, view, surfaces }: Editor,
): Rebound | undefined {
  if (rejection?.home?.board !== board.id || rejection.wanted === undefined) return undefined;
  const { home, wanted } = rejection;
  const [here, there] = [surfaces.get(board.id), surfaces.get(wanted.board)];
  if (here === undefined || there === undefined) return undefined;
  return {
    id: home.call.id,
    dx: Math.round(
      xOf(view, wanted.call.start) -
        xOf(view, home.call.start) +
        there.frame.offsetLeft -
        here.frame.offsetLeft,
    ),
    dy: there.lanes.berthTop(wanted.call.berth) - lanes.berthTop(home.call.berth),
  };
}

interface Placed {
  readonly view: Viewport;
  readonly lanes: Lanes;
}

/** A preview of a call at its proposed position. */
export function Ghost({
  call,
  kind,
  caption,
  view,
  lanes,
  zone,
}: Placed & { call: Call; zone: Zone; kind: string; caption?: readonly string[] | undefined }) {
  return (
    <g className={`ghost ${kind}`}>
      {call.cranes.map((crane) => (
        <rect key={crane} className="crane" rx={3} {...craneBox(view, lanes, call, crane)} />
      ))}
      <Hull call={call} box={hullBox(view, lanes, call)} zone={zone} caption={caption} />
    </g>
  );
}

function Readout({
  call,
  view,
  lanes,
  zone,
  width,
}: Placed & { call: Call; zone: Zone; width: number }) {
  const { x, y, height } = hullBox(view, lanes, call);
  return (
    <div className="readout" style={{ left: clamp(x, 4, width - 300), top: y + height + 6 }}>
      {zone.moment(call.start)} – {zone.moment(call.end)}{" "}
      <span>{duration(call.end - call.start)}</span>
    </div>
  );
}

const CALLOUT_WIDTH = 300;

/** Points at the conflict of a rejected edit: the other ship, or the crane that it uses. */
function Callout({
  rejection,
  view,
  lanes,
  width,
}: Placed & { rejection: Rejection; width: number }) {
  const ref = useRef<HTMLDivElement>(null);
  useEffect(() => void ref.current?.scrollIntoView({ block: "nearest" }), []);
  const { anchor, crane } = rejection;
  const box = crane ? craneBox(view, lanes, anchor, crane) : hullBox(view, lanes, anchor);
  const tip = clamp((Math.max(box.x, 0) + Math.min(box.x + box.width, width)) / 2, 24, width - 24);
  const left = clamp(tip - CALLOUT_WIDTH / 2, 8, width - CALLOUT_WIDTH - 8);
  const above = box.y > lanes.height / 2 && box.y > 110;
  return (
    <div
      ref={ref}
      role="alert"
      className={`callout ${above ? "above" : "below"}`}
      style={{ left, top: above ? box.y - 10 : box.y + box.height + 10, width: CALLOUT_WIDTH }}
    >
      <i style={{ left: tip - left }} />
      <CircleAlert size={16} />
      <div>
        <b>{rejection.title}</b>
        <p>{rejection.detail}</p>
      </div>
    </div>
  );
}
