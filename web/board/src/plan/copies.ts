/** What-if copies among the open boards. */

import { useClient } from "@tessera/client/react";
import { useEffect, useState } from "react";
import { type Source, sourceOf } from "../past/changes.ts";
import { titleOf } from "../shell/directory.ts";
import type { PlanBoard, Proposal } from "./moves.ts";
import type { Notice } from "./outcomes.ts";

const RETRY_MS = 2000;

export function useCopies(boards: readonly PlanBoard[]) {
  const client = useClient();
  const [sources, setSources] = useState<ReadonlyMap<string, Source | undefined>>(new Map());

  useEffect(() => {
    let isOpen = true;
    async function learn(board: PlanBoard) {
      try {
        const source = await sourceOf(client, board.id);
        setSources((known) => new Map(known).set(board.id, source));
      } catch {
        if (board.current().status.kind === "failed") return;
        setTimeout(() => isOpen && learn(board), RETRY_MS);
      }
    }
    for (const board of boards) void learn(board);
    return () => {
      isOpen = false;
    };
  }, [client, boards]);

  return {
    sourceOf: (board: PlanBoard) => sources.get(board.id),

    /** A move between a copy and a real board would double the ship, or lose it. */
    objectionTo({ was, to }: Proposal): Notice | undefined {
      const [copy, ...others] = [was?.board ?? to, to].filter(({ id }) => sources.get(id));
      if (copy === undefined || others.length > 0) return undefined;
      return {
        title: `${titleOf(copy.id)} is a what-if copy`,
        detail:
          "A ship can’t move between a copy and a real board. To make the copy a real board, remove its label copiedFrom and open it again.",
      };
    },
  };
}
