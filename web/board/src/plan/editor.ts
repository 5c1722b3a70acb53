/** The user's selection, viewport and unsent proposal, shared by the one or two open boards. */

import type { Edit } from "@tessera/client";
import { type Call, cancel, type PlanOp } from "@tessera/client/berth-plan";
import { useClient, useOutcomes } from "@tessera/client/react";
import { useCallback, useEffect, useLayoutEffect, useReducer, useState } from "react";
import { type Lanes, timeAt, type Viewport, xOf } from "../chart/geometry.ts";
import { isFromPreview } from "../past/changes.ts";
import { useExpiring } from "../shell/hooks.ts";
import type { Session } from "../shell/session.ts";
import { useCopies } from "./copies.ts";
import { nameOf } from "./describe.ts";
import { draftFor } from "./draft.ts";
import type { Selection } from "./drafts.ts";
import { type Recovered, recover } from "./inherited.ts";
import { callsNamedBy, opsOf, type PlanBoard, type Proposal, partsOf } from "./moves.ts";
import {
  berthShortageOf,
  conflictTargetsOf,
  craneShortageOf,
  explainObstacle,
  type Notice,
  type Rejection,
  troubleOf,
  withEdit,
} from "./outcomes.ts";
import { takeSentForm } from "./quay-typing.ts";
import { useTyping } from "./typing.ts";
import { type Direction, UndoStacks } from "./undo.ts";

/** A chart on the screen. */
export interface Surface {
  readonly board: PlanBoard;
  readonly lanes: Lanes;
  readonly width: number;
  readonly frame: HTMLElement;
  /** The part that holds the lanes. */
  readonly water: HTMLElement;
}

/** A proposal that is drawn on a chart, but not yet sent. */
interface Preview {
  readonly board: string;
  readonly from: string | undefined;
  readonly call: Call;
  readonly dragged: boolean;
  readonly collides: { readonly call: string | undefined } | undefined;
}

export type Editor = ReturnType<typeof useEditor>;

/** The distance of the current time from the left edge. */
const NOW_PX = 140;

function aroundNow(pxPerHour: number): Viewport {
  return { pxPerHour, start: timeAt({ pxPerHour, start: Date.now() / 1000 }, -NOW_PX) };
}

function isInSight({ frame, lanes, width }: Surface, view: Viewport, call: Call): boolean {
  const top = lanes.berthTop(call.berth) - frame.scrollTop;
  const isInTime = xOf(view, call.end) > 0 && xOf(view, call.start) < width;
  return isInTime && top > -lanes.berthHeight && top < frame.clientHeight - lanes.berthHeight / 2;
}

export function useEditor(
  boards: readonly PlanBoard[],
  session: Session,
  restored: readonly Edit[],
) {
  const client = useClient();
  // Both boards show the same times, so that a ship's place reads straight across.
  const [view, setView] = useState(() => aroundNow(11));
  const [surfaces] = useState(() => new Map<string, Surface>());
  /** The board whose form of berths and cranes is open. */
  const [equipping, setEquipping] = useState<string>();
  const typing = useTyping(boards);
  const copies = useCopies(boards);
  const { drafts, selection, keepQuayDraft } = typing;
  const [preview, setShownPreview] = useState<Preview>();
  const [rejection, setRejection] = useExpiring<Rejection>(9000);
  const [notice, setNotice] = useExpiring<Notice>(9000);
  // An edit may fail long after it was made, when nobody is looking, so these notices stay.
  const [failures, setFailures] = useState<readonly Notice[]>([]);
  const [confirmed = [], setConfirmed] =
    useExpiring<readonly Pick<Selection, "board" | "id">[]>(1600);
  const [stacks] = useState(() => new UndoStacks(client));
  const [, onStacksChanged] = useReducer((changes: number) => changes + 1, 0);

  const [own] = useState(() => new WeakSet<Edit>());
  const [revealed, setRevealed] = useState<{ board: string; call: Call; framesLeft: number }>();

  const report = (failure: Notice) => setFailures((earlier) => [...earlier, failure]);

  const canEdit = (board: PlanBoard) => session.mayWrite(board.id) && !board.current().readOnly;

  /** Scrolls as little as brings the call into sight. */
  const reveal = (board: string, call: Call) => setRevealed({ board, call, framesLeft: 60 });

  // A panel that opens with the call narrows the chart, so the chart is measured after that.
  useLayoutEffect(() => {
    if (!revealed?.framesLeft) return;
    const surface = surfaces.get(revealed.board);
    if (!surface) {
      // A board that has just been read may be drawn a frame later.
      const again = { ...revealed, framesLeft: revealed.framesLeft - 1 };
      const frame = requestAnimationFrame(() => setRevealed(again));
      return () => cancelAnimationFrame(frame);
    }
    const { call } = revealed;
    const { frame, lanes, water } = surface;
    const width = frame.getBoundingClientRect().right - water.getBoundingClientRect().left;
    setView((view) => {
      const [left, right] = [xOf(view, call.start), xOf(view, call.end)];
      return right > 60 && left < width - 60
        ? view
        : { ...view, start: timeAt(view, left - width / 3) };
    });
    const top = lanes.berthTop(call.berth);
    if (
      top < frame.scrollTop ||
      top > frame.scrollTop + frame.clientHeight - 2 * lanes.berthHeight
    ) {
      frame.scrollTop = top;
    }
    return undefined;
  }, [revealed, surfaces]);

  const bringBack = useCallback(
    (left: Recovered | undefined) => {
      const { draft, quay } = left ?? {};
      if (draft) drafts.restore(draft);
      if (quay) keepQuayDraft(quay.board, (newer) => newer ?? quay.typing);
    },
    [drafts, keepQuayDraft],
  );
  useEffect(() => {
    for (const edit of restored) void recover(client, edit).then(bringBack);
  }, [client, restored, bringBack]);

  /** Reports an edit that the client has taken over from a tab that closed. */
  async function onAdoptedTrouble(edit: Edit) {
    const left = await recover(client, edit);
    if (left === undefined) return;
    bringBack(left);
    report({ title: "An edit from a closed tab", detail: left.report });
  }

  useOutcomes((edit, outcome) => {
    if (outcome.status === "confirmed") {
      takeSentForm(edit);
      setConfirmed(
        edit.parts.flatMap(({ board, ops }) =>
          callsNamedBy(ops as PlanOp[]).map((id) => ({ board, id })),
        ),
      );
      return;
    }
    if (restored.includes(edit)) return; // `Restored` reports these.
    if (isFromPreview(edit)) return;
    if (!own.has(edit)) return void onAdoptedTrouble(edit);
    takeSentForm(edit);
    onStacksChanged();
    const trouble = troubleOf(edit, outcome, boards);
    setNotice(undefined);
    const refused = refusedReversal(edit, trouble);
    const isWatched = !document.hidden && edit.parts.every(({ board }) => surfaces.has(board));
    if (!isWatched || (outcome.status !== "rejected" && !refused)) {
      const unsaved = outcome.status === "unknown" ? undefined : edit;
      report(refused ?? { ...withEdit(trouble, edit, boards), unsaved });
    } else if (refused || !("anchor" in trouble)) {
      setNotice(refused ?? trouble);
    } else {
      setRejection(trouble);
      reveal(trouble.board, trouble.anchor);
    }
  });

  /** Returns undefined unless the edit was an undo or a redo. */
  function refusedReversal(edit: Edit, { title, detail }: Notice): Notice | undefined {
    const direction = stacks.directionOf(edit);
    if (direction === undefined || edit.state.status === "unknown") return undefined;
    return {
      title: `That can’t be ${direction}ne`,
      detail: `${title}. ${detail}`,
      skip: () => stacks.skip(direction, edit),
    };
  }

  const setPreview = useCallback((proposal: Proposal | undefined, dragged = false) => {
    if (proposal === undefined) return setShownPreview(undefined);
    const { to, call, was } = proposal;
    const op = opsOf(proposal).at(-1)?.op;
    const conflict = op && to.check(op);
    const collides = conflict && conflictTargetsOf(conflict, call.id);
    setShownPreview({ board: to.id, from: was?.board.id, call, dragged, collides });
  }, []);

  function onSent(edit: Edit) {
    own.add(edit);
    setRejection(undefined);
    setNotice(undefined);
    onStacksChanged();
    void drafts.accompany(edit);
  }

  function sent(edit: Edit): Edit {
    stacks.record(edit);
    onSent(edit);
    return edit;
  }

  function cancelCall(board: PlanBoard, call: Call) {
    drafts.select(undefined);
    sent(board.edit(cancel(call)));
  }

  /** Returns undefined when there is nothing to take back. */
  function reverser(direction: Direction) {
    if (!stacks.can(direction)) return undefined;
    return () => {
      const reversal = stacks.reverse(direction, boards);
      if (reversal) return onSent(reversal);
      const obstacle = stacks.obstacle(direction, boards);
      if (obstacle === undefined) return;
      setRejection(undefined);
      setNotice({
        ...explainObstacle(obstacle, boards),
        ...("edit" in obstacle && { skip: () => stacks.skip(direction, obstacle.edit) }),
      });
    };
  }

  return {
    ...typing,
    equipping,
    setEquipping,
    boards,
    surfaces,
    view,
    setView,
    preview,
    setPreview,
    rejection,
    notice: notice ?? failures[0],
    report,
    confirmed,
    sourceOf: copies.sourceOf,
    canEdit,
    /** Typing needs no majority, so a field keeps the focus through an outage. */
    canType: (board: PlanBoard) =>
      session.mayWrite(board.id) && board.current().status.kind !== "failed",
    reveal,
    undo: reverser("undo"),
    redo: reverser("redo"),
    dismissRejection: () => setRejection(undefined),
    dismissNotice() {
      if (notice) return setNotice(undefined);
      if (failures[0]?.unsaved) stacks.skip("undo", failures[0].unsaved);
      setFailures(failures.slice(1));
    },
    goToNow: () => setView(aroundNow(view.pxPerHour)),
    otherThan: (board: PlanBoard) => boards.find((each) => each !== board),

    selectedOn(board: PlanBoard): Call | undefined {
      return selection?.board === board.id
        ? board.current().state.calls.get(selection.id)
        : undefined;
    },

    select(board: Pick<PlanBoard, "id">, id: string | undefined, focus?: Selection["focus"]) {
      drafts.select(id === undefined ? undefined : { board: board.id, id, focus });
    },

    selectFound: (board: PlanBoard, id: string) =>
      drafts.select({ board: board.id, id, isFound: true }),

    startBooking(board: PlanBoard, call: Call) {
      if (!canEdit(board)) return;
      drafts.put(draftFor(board.id, board.current(), call, true));
      drafts.select({ board: board.id, id: call.id, focus: "vessel" });
      reveal(board.id, call);
    },

    /** Undefined if the proposal changes nothing, or cannot be made. Across two boards it is still one edit. */
    submit(proposal: Proposal): Edit | undefined {
      const objection =
        proposal.quay.berths.length === 0
          ? berthShortageOf(proposal)
          : copies.objectionTo(proposal);
      if (objection) {
        setNotice(objection);
        return undefined;
      }
      const parts = partsOf(proposal);
      if (parts.length === 0) return undefined;
      const edit = sent(client.edit(...parts));
      setNotice(craneShortageOf(proposal));
      return edit;
    },

    send: (board: PlanBoard, ops: readonly PlanOp[]) => sent(board.edit(...ops)),

    cancel: cancelCall,

    /** A stray key must not cancel a call that nobody is looking at. */
    cancelIfInSight(board: PlanBoard, call: Call) {
      const surface = surfaces.get(board.id);
      if (surface && isInSight(surface, view, call)) return cancelCall(board, call);
      reveal(board.id, call);
      setNotice({
        title: `${nameOf(call)} was out of sight`,
        detail: "It has not been cancelled. Press the key again to cancel it.",
      });
    },
  };
}
