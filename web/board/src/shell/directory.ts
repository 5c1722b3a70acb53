import type { Client } from "@tessera/client";
import { useClient } from "@tessera/client/react";
import { useCallback } from "react";
import { type Polled, usePolled } from "./hooks.ts";
import { jsonOf } from "./http.ts";

const FRESH_MS = 60_000;

let kept: { at: number; ids: readonly string[] } | undefined;

async function boardIds(client: Client): Promise<readonly string[]> {
  if (kept === undefined || Date.now() - kept.at > FRESH_MS) {
    const { boards } = await jsonOf<{ boards: object }>(client.fetch("/v1/placement"));
    kept = { at: Date.now(), ids: Object.keys(boards).sort() };
  }
  return kept.ids;
}

/** The boards that the user may read. Fetched whole, so that typing costs the servers nothing. */
export function useBoardIds(): Polled<readonly string[]> {
  const client = useClient();
  return usePolled(
    useCallback(() => boardIds(client), [client]),
    2000,
  );
}

/** `rotterdam-north` is shown as "Rotterdam North". */
export function titleOf(board: string): string {
  return board.replace(/[-_.]+/g, " ").replace(/\b[a-z]/g, (letter) => letter.toUpperCase());
}
