/** The pointer on a chart: dragging, within a board or across to the other, panning and zooming. */

import { type PointerEvent as ReactPointerEvent, type RefObject, useEffect } from "react";
import type { Editor, Surface } from "../plan/editor.ts";
import { dragged, newCall, type PlanBoard, type Proposal, withCrane } from "../plan/moves.ts";
import { useLatest } from "../shell/hooks.ts";
import { notePress } from "../shell/repeats.ts";
import {
  type Grip,
  gripAt,
  panned,
  type Spot,
  snapOf,
  timeAt,
  type Viewport,
  zoomed,
} from "./geometry.ts";
import type { PresenceData } from "./Peers.tsx";

interface Point {
  readonly clientX: number;
  readonly clientY: number;
}

/** A shorter movement counts as a click. */
const DRAG_PX = 4;

const CURSORS = { hull: "grab", start: "ew-resize", end: "ew-resize", crane: "ns-resize" };

function spotOf({ water, lanes }: Surface, view: Viewport, point: Point): Spot & { row: number } {
  const { left, top } = water.getBoundingClientRect();
  const y = point.clientY - top;
  const time = timeAt(view, point.clientX - left);
  return { time, berth: lanes.berthAt(y), crane: lanes.craneAt(y), row: lanes.rowAt(y) };
}

function announce(board: PlanBoard, spot?: { time: number; row: number }, proposal?: Proposal) {
  const call = proposal?.call;
  board.announce({
    cursor: spot && { time: Math.round(spot.time), row: spot.row },
    drag: call && { berth: call.berth, start: call.start, end: call.end },
  } satisfies PresenceData);
}

/** Follows the pointer until it is released. Escape cancels. */
function follow(
  from: Point,
  on: { move(to: Point): void; end(how: "click" | "drop" | "abort"): void },
) {
  const listening = new AbortController();
  const options = { signal: listening.signal, capture: true };
  let moved = false;
  const end = (how: "click" | "drop" | "abort") => {
    listening.abort();
    on.end(how);
  };
  const move = (to: PointerEvent) => {
    moved ||= Math.hypot(to.clientX - from.clientX, to.clientY - from.clientY) > DRAG_PX;
    if (moved) on.move(to);
  };
  addEventListener("pointermove", move, options);
  addEventListener("pointerup", () => end(moved ? "drop" : "click"), options);
  // Only this event, which follows, tells that the press is the rest of a double click.
  addEventListener("mousedown", (event) => event.defaultPrevented && end("abort"), options);
  addEventListener("pointercancel", () => end("abort"), options);
  addEventListener("keydown", ({ key }) => key === "Escape" && end("abort"), options);
}

function drag(editor: RefObject<Editor>, home: Surface, grip: Grip, from: Point) {
  const takenAt = spotOf(home, editor.current.view, from).time;
  let proposal: Proposal | undefined;
  let over = home;
  let spot: ReturnType<typeof spotOf> | undefined;
  follow(from, {
    move(to) {
      const { surfaces, view, canEdit, setPreview } = editor.current;
      const pointed = document.elementFromPoint(to.clientX, to.clientY);
      const next = [...surfaces.values()].find(
        ({ water, board }) =>
          water.contains(pointed) &&
          (board === home.board || (grip.part === "hull" && canEdit(board))),
      );
      if (next === undefined) {
        // Outside the chart there is nothing to drop, until the pointer comes back.
        proposal = undefined;
        setPreview(undefined);
        return announce(over.board);
      }
      if (next.board !== over.board) announce(over.board);
      over = next;
      spot = spotOf(over, view, to);
      const shift = Math.round((spot.time - takenAt) / snapOf(view)) * snapOf(view);
      const wanted = dragged(home.board, grip, over.board, spot, shift);
      // The lanes that are drawn may be a frame older than the plan.
      if (wanted) proposal = { ...wanted, quay: over.lanes };
      setPreview(proposal, true);
      announce(over.board, spot, proposal?.to === over.board ? proposal : undefined);
    },
    end(how) {
      editor.current.setPreview(undefined);
      // Colleagues keep seeing a pointer that rests on the chart.
      if (spot) announce(over.board, over.water.matches(":hover") ? spot : undefined);
      if (how === "click") editor.current.select(home.board, grip.call.id);
      else if (how === "drop" && proposal) editor.current.submit(proposal);
    },
  });
}

function pan(editor: RefObject<Editor>, { frame }: Surface, from: Point, onClick: () => void) {
  const { view, setView } = editor.current;
  const top = frame.scrollTop;
  follow(from, {
    move(to) {
      setView(panned(view, from.clientX - to.clientX));
      frame.scrollTop = top + from.clientY - to.clientY;
    },
    end: (how) => how === "click" && onClick(),
  });
}

export function useGestures(
  board: PlanBoard,
  current: Editor,
  water: RefObject<HTMLElement | null>,
) {
  const editor = useLatest(current);
  useEffect(() => {
    announce(board);
    return () => board.announce(null);
  }, [board]);

  // React's own wheel listener is passive, and so could not keep the browser from zooming too.
  useEffect(() => {
    const element = water.current;
    const onWheel = (event: WheelEvent) => {
      const { deltaX, deltaY, clientX } = event;
      const x = clientX - (element?.getBoundingClientRect().left ?? 0);
      const { setView } = editor.current;
      if (event.ctrlKey || event.metaKey) setView((view) => zoomed(view, 0.997 ** deltaY, x));
      else if (event.shiftKey) setView((view) => panned(view, deltaX + deltaY));
      else if (Math.abs(deltaX) > Math.abs(deltaY)) setView((view) => panned(view, deltaX));
      else return;
      event.preventDefault();
    };
    element?.addEventListener("wheel", onWheel, { passive: false });
    return () => element?.removeEventListener("wheel", onWheel);
  }, [water, editor]);

  function pointedAt(point: Point) {
    const surface = current.surfaces.get(board.id) as Surface;
    const spot = spotOf(surface, current.view, point);
    return { surface, spot, grip: gripAt(board.current().state, current.view, spot) };
  }

  /** In a free crane's lane, under the selected ship, a click gives it that crane. */
  function assignment({ time, crane }: Spot): Proposal | undefined {
    const call = current.selectedOn(board);
    if (!call || !crane || time < call.start || time >= call.end || !current.canEdit(board)) return;
    return withCrane(board, call, crane);
  }

  return {
    onPointerDown(event: ReactPointerEvent) {
      if (event.button !== 0) return;
      const { surface, spot, grip } = pointedAt(event);
      notePress({
        draggable: grip && `${board.id}/${grip.call.id}/${grip.part}`,
        onDouble() {
          if (grip || !spot.berth) return;
          editor.current.startBooking(board, newCall(board.current().state, spot.time, spot.berth));
        },
      });
      current.dismissRejection();
      if (grip && current.canEdit(board)) return drag(editor, surface, grip, event);
      pan(editor, surface, event, () => {
        const proposal = assignment(spot);
        if (proposal) current.submit(proposal);
        else current.select(board, grip?.call.id);
      });
    },
    onPointerMove(event: ReactPointerEvent) {
      if (event.buttons !== 0) return;
      const { surface, spot, grip } = pointedAt(event);
      const onCall = grip && (current.canEdit(board) ? CURSORS[grip.part] : "pointer");
      surface.water.style.cursor = onCall ?? (assignment(spot) ? "copy" : "");
      announce(board, spot);
    },
    onPointerLeave: (event: ReactPointerEvent) => event.buttons === 0 && announce(board),
  };
}
