import { usePeers } from "@tessera/client/react";
import type { PlanBoard } from "../plan/moves.ts";
import { hullBox, hullPath, type Lanes, type Stay, type Viewport, xOf } from "./geometry.ts";
import { hueOf } from "./hues.ts";

/** The presence data of a page. The simulated users of `./tessera dev` send the same format. */
export interface PresenceData {
  /** `row` counts lanes, berths first. */
  readonly cursor?: { readonly time: number; readonly row: number } | undefined;
  readonly drag?: Stay | undefined;
}

/** Validates presence data, since another client may have sent anything. */
function validated(data: PresenceData | null, lanes: Lanes): PresenceData {
  const { cursor, drag } = data ?? {};
  const numbers = (...values: unknown[]) => values.every(Number.isFinite);
  return {
    cursor: cursor && numbers(cursor.time, cursor.row) ? cursor : undefined,
    drag:
      drag && numbers(drag.start, drag.end) && lanes.berths.includes(drag.berth) ? drag : undefined,
  };
}

/** A layer of its own, so that a moving cursor repaints no ship. */
export function Peers({ board, view, lanes }: { board: PlanBoard; view: Viewport; lanes: Lanes }) {
  return (
    <div className="peers" aria-hidden="true">
      {usePeers<PresenceData | null>(board).map(({ id, subject, name, data }) => {
        const { cursor, drag } = validated(data, lanes);
        const at = cursor && `${xOf(view, cursor.time)}px ${lanes.yOfRow(cursor.row)}px`;
        return (
          <div key={id} className={hueOf(subject)}>
            {drag && (
              <svg className="peer-drag" aria-hidden="true">
                <path d={hullPath(hullBox(view, lanes, drag))} />
              </svg>
            )}
            {at && (
              <div className="peer-cursor" style={{ translate: at }}>
                <svg width={16} height={18} aria-hidden="true">
                  <path d="M1 1v14.5l4.2-4 7.3-.3z" />
                </svg>
                <span>{name}</span>
              </div>
            )}
          </div>
        );
      })}
    </div>
  );
}
