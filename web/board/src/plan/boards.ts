import { berthPlan } from "@tessera/client/berth-plan";
import { useClient } from "@tessera/client/react";
import { useCallback, useEffect, useState, useSyncExternalStore } from "react";
import type { PlanBoard } from "./moves.ts";

const reopening = new EventTarget();

/** Opens those boards afresh whose copies have failed, as they do when a board is deleted. */
export function reopenFailedBoards(): void {
  reopening.dispatchEvent(new Event("reopen"));
}

/** Live copies of these boards. One that stays open while its neighbour changes keeps its copy. */
export function useOpenBoards(ids: readonly string[]): readonly PlanBoard[] {
  const client = useClient();
  const [open] = useState(() => new Map<string, PlanBoard>());
  const [boards, setBoards] = useState<readonly PlanBoard[]>([]);
  useEffect(() => {
    function keep(isKept: (board: PlanBoard) => boolean) {
      for (const [id, board] of open) if (!isKept(board) && open.delete(id)) board.close();
      for (const id of ids) if (!open.has(id)) open.set(id, client.open(id, berthPlan));
      setBoards(ids.flatMap((id) => open.get(id) ?? []));
    }
    keep(({ id }) => ids.includes(id));
    const reopen = () => keep((board) => board.current().status.kind !== "failed");
    reopening.addEventListener("reopen", reopen);
    return () => reopening.removeEventListener("reopen", reopen);
  }, [client, open, ids]);
  useEffect(
    () => () => {
      for (const board of open.values()) board.close();
      open.clear();
    },
    [open],
  );
  return boards;
}

/** Reads one value from all of the boards, and renders again when it changes. */
export function useReading<T extends string | boolean>(
  boards: readonly PlanBoard[],
  read: () => T,
): T {
  const subscribe = useCallback(
    (listener: () => void) => {
      const ends = boards.map((board) => board.subscribe(listener));
      return () => {
        for (const end of ends) end();
      };
    },
    [boards],
  );
  return useSyncExternalStore(subscribe, read);
}

const never = () => () => {};

/** Renders again when this changes, and not at every edit as `useView` would. */
export function useReadOnly(board: PlanBoard | undefined): boolean {
  return useSyncExternalStore(board?.subscribe ?? never, () => board?.current().readOnly ?? true);
}
