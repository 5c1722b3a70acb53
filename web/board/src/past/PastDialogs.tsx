import type { Viewport } from "../chart/geometry.ts";
import type { PlanBoard } from "../plan/moves.ts";
import type { Notice } from "../plan/outcomes.ts";
import { type Session, whyNotWritable } from "../shell/session.ts";
import { PastPlan, type Visit } from "./PastPlan.tsx";
import { PlanTools } from "./PlanTools.tsx";
import { Preview, type Proposed } from "./Preview.tsx";

/** The one of these dialogs that is open. */
export type Opened =
  | { readonly tools: PlanBoard }
  | { readonly visit: Visit }
  | { readonly proposed: Proposed; readonly from: Opened };

interface Props {
  readonly opened: Opened;
  readonly session: Session;
  readonly view: Viewport;
  onOpen(opened: Opened | undefined): void;
  onUnseenFailure(notice: Notice): void;
}

export function PastDialogs({ opened, session, view, onOpen, onUnseenFailure }: Props) {
  const onClose = () => onOpen(undefined);
  const onPropose = (proposed: Proposed) => onOpen({ proposed, from: opened });
  const onVisit = (visit: Visit) => onOpen({ visit });
  if ("proposed" in opened)
    return (
      <Preview
        proposed={opened.proposed}
        onBack={() => onOpen(opened.from)}
        {...{ session, view, onClose, onUnseenFailure }}
      />
    );
  if ("visit" in opened) {
    const { visit } = opened;
    const barred = whyNotWritable(session, visit.board);
    return <PastPlan {...{ visit, view, barred, onVisit, onPropose, onClose }} />;
  }
  return <PlanTools board={opened.tools} {...{ session, onVisit, onPropose, onClose }} />;
}
