import type { Client } from "@tessera/client";
import { useClient } from "@tessera/client/react";
import { useCallback, useState } from "react";
import { type Polled, usePolled } from "./hooks.ts";
import { jsonOf } from "./http.ts";

const MIN_PAUSE_MS = 2000;

async function boardIds(client: Client): Promise<readonly string[]> {
  const { boards } = await jsonOf<{ boards: object }>(client.fetch("/v1/placement"));
  return Object.keys(boards).sort();
}

/**
 * The boards that the user may read. They are fetched whole, so that typing costs the servers
 * nothing, and afresh for each search. A long list is renewed less often while the search is open.
 */
export function useBoardIds(): Polled<readonly string[]> {
  const client = useClient();
  const [pauseMs, setPauseMs] = useState(MIN_PAUSE_MS);
  const ask = useCallback(async () => {
    const ids = await boardIds(client);
    setPauseMs(Math.max(MIN_PAUSE_MS, ids.length));
    return ids;
  }, [client]);
  return usePolled(ask, pauseMs);
}

/** `rotterdam-north` is shown as "Rotterdam North". */
export function titleOf(board: string): string {
  return board.replace(/[-_.]+/g, " ").replace(/\b[a-z]/g, (letter) => letter.toUpperCase());
}
