import type { Client } from "@tessera/client";
import { guardLeaving } from "../shell/leaving.ts";

const KEY = "tessera.unstored";

/**
 * Warns before the tab would lose edits that have not reached the client's store. Returns how many
 * the tab's last page left unstored all the same.
 */
export function guardUnstored(client: Client): number {
  const unstored = () => client.unanswered.current().filter((edit) => !edit.isStored).length;
  guardLeaving(() => unstored() > 0);
  addEventListener("pagehide", () => {
    if (unstored() > 0) sessionStorage.setItem(KEY, String(unstored()));
  });
  const left = Number(sessionStorage.getItem(KEY));
  sessionStorage.removeItem(KEY);
  return left;
}
