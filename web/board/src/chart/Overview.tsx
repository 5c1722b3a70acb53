import type { Plan } from "@tessera/client/berth-plan";
import { memo, type PointerEvent, useMemo } from "react";
import { clamp, timeAt, type Viewport } from "./geometry.ts";
import { DAY } from "./time.ts";

const HEIGHT = 30;
const BAR_PX = 4;

interface Props {
  readonly plan: Plan;
  readonly view: Viewport;
  readonly width: number;
  readonly now: number;
  onView(view: Viewport): void;
}

/** How full the quay is over the whole plan. It is the chart's scroll bar too. */
export const Overview = memo(function Overview({ plan, view, width, now, onView }: Props) {
  const { from, to, bars } = useMemo(() => occupancy(plan, now, width), [plan, now, width]);
  const x = (time: number) => clamp(((time - from) / (to - from)) * width, 0, width);
  const until = timeAt(view, width);

  function centre(event: PointerEvent) {
    if (event.buttons !== 1) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    const share = (event.clientX - event.currentTarget.getBoundingClientRect().left) / width;
    onView({ ...view, start: from + clamp(share, 0, 1) * (to - from) - (until - view.start) / 2 });
  }

  return (
    <svg
      className="overview"
      width={width}
      height={HEIGHT}
      aria-hidden="true"
      onPointerDown={centre}
      onPointerMove={centre}
    >
      <path className="bars" d={bars} />
      <rect
        className="window"
        x={x(view.start) + 0.5}
        y={2.5}
        width={Math.max(2, x(until) - x(view.start) - 1)}
        height={HEIGHT - 5}
        rx={4}
      />
      <path className="now" d={`M${x(now)} 3V${HEIGHT - 3}`} />
    </svg>
  );
});

function occupancy(plan: Plan, now: number, width: number) {
  let [from, to] = [now - DAY, now + 7 * DAY];
  for (const call of plan.calls.values()) {
    from = Math.min(from, call.start);
    to = Math.max(to, call.end);
  }
  const count = Math.floor(width / BAR_PX);
  const barOf = (time: number) => Math.round(((time - from) / (to - from)) * count);
  const busy = new Uint16Array(count);
  for (const call of plan.calls.values()) {
    for (let bar = barOf(call.start); bar < barOf(call.end); bar++)
      busy[bar] = (busy[bar] ?? 0) + 1;
  }
  let bars = "";
  busy.forEach((berths, bar) => {
    const height = Math.max(1, (berths / plan.berths.length) * (HEIGHT - 12));
    bars += `M${bar * BAR_PX} ${HEIGHT - 6}v${-height}h${BAR_PX - 1}v${height}z`;
  });
  return { from, to, bars };
}
