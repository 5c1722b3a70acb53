import type { Fleet } from "./fleet.ts";
import type { Cluster, Denial } from "./wire.ts";

export const NOT_FINALIZED: Denial = {
  status: "invalid",
  reason: "not_possible",
  message:
    "a server of an earlier release would misread this, so it needs `tessera upgrade finalize`",
};

/**
 * Says why a request that needs this feature must not be sent, if it must not. A server of an earlier
 * release ignores what it does not know, and takes a deletion for a purge.
 */
export async function lackOf(fleet: Fleet, feature: string): Promise<Denial | undefined> {
  if (fleet.features.includes(feature)) return undefined;
  const answer = await fleet.askWithRetries<Cluster>("", { type: "cluster" });
  fleet.onCluster(answer);
  if (answer.status !== "ok") return answer;
  return answer.features?.includes(feature) ? undefined : NOT_FINALIZED;
}
