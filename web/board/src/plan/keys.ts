/** The keyboard on a chart. `shell/Help.tsx` lists the same keys. */

import type { Call, Plan } from "@tessera/client/berth-plan";
import type { KeyboardEvent } from "react";
import { timeAt } from "../chart/geometry.ts";
import { HOUR } from "../chart/time.ts";
import type { Editor } from "./editor.ts";
import { moved, movedAcross, type PlanBoard, type Proposal, resized } from "./moves.ts";

const STEP = HOUR / 2;

const ARROWS: Record<string, readonly [dx: number, dy: number]> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};

/** Returns whether it handled the key. */
export function onChartKey(event: KeyboardEvent, board: PlanBoard, editor: Editor): boolean {
  // AltGr, which many keyboards need for brackets, looks like Ctrl and Alt together.
  if (event.metaKey || (event.ctrlKey && !event.altKey)) return false;
  const plan = board.current().state;
  const call = editor.selectedOn(board);
  const arrow = ARROWS[event.key];
  if (arrow && !event.shiftKey) {
    const next = call
      ? neighbour(plan, call, ...arrow)
      : nearest(plan.calls.values(), timeAt(editor.view, 240));
    if (next) {
      editor.select(board, next.id);
      editor.reveal(board.id, next);
    }
    return true;
  }
  if (event.key === "Escape") {
    editor.dismissRejection();
    editor.select(board, undefined);
    return true;
  }
  if (call === undefined || !editor.canEdit(board)) return false;
  if (event.key === "Backspace" && editor.selection?.isFound) return false;
  // Only the keys that nudge a ship may repeat.
  if (event.repeat && ["m", "Delete", "Backspace"].includes(event.key)) return true;

  if (event.key === "Enter") editor.select(board, call.id, "vessel");
  else if (event.key === "c") editor.select(board, call.id, "cranes");
  else if (event.key === "Delete" || event.key === "Backspace") editor.cancelIfInSight(board, call);
  else {
    const proposal = proposalFor(event.key, board, call, editor);
    if (proposal === undefined) return false;
    if (editor.submit(proposal) === undefined) return true;
    editor.reveal(proposal.to.id, proposal.call);
    editor.surfaces.get(proposal.to.id)?.frame.focus();
  }
  return true;
}

function proposalFor(
  key: string,
  board: PlanBoard,
  call: Call,
  editor: Editor,
): Proposal | undefined {
  const arrow = ARROWS[key];
  if (arrow) {
    const { berths } = board.current().state;
    const berth = berths[berths.indexOf(call.berth) + arrow[1]] ?? call.berth;
    return moved(board, call, board, berth, arrow[0] * STEP);
  }
  if (key === "[" || key === "]") return resized(board, call, "end", key === "[" ? -STEP : STEP);
  if (key === "{" || key === "}") return resized(board, call, "start", key === "{" ? -STEP : STEP);
  const other = editor.otherThan(board);
  return key === "m" && other && editor.canEdit(other)
    ? movedAcross(board, call, other)
    : undefined;
}

const middleOf = (call: Call) => (call.start + call.end) / 2;

function nearest(calls: Iterable<Call>, time: number): Call | undefined {
  const distance = (call: Call) => Math.abs(middleOf(call) - time);
  return [...calls].sort((a, b) => distance(a) - distance(b))[0];
}

/** Along the berth; or on the next berth that has any call, the nearest in time. */
function neighbour(plan: Plan, from: Call, dx: number, dy: number): Call | undefined {
  const at = (berth: string) => [...plan.calls.values()].filter((call) => call.berth === berth);
  if (dx !== 0) {
    return nearest(
      at(from.berth).filter((call) => Math.sign(call.start - from.start) === dx),
      middleOf(from),
    );
  }
  const row = plan.berths.indexOf(from.berth);
  const onward = dy > 0 ? plan.berths.slice(row + 1) : plan.berths.slice(0, row).reverse();
  const berth = onward.find((each) => at(each).length > 0);
  return berth === undefined ? undefined : nearest(at(berth), middleOf(from));
}
