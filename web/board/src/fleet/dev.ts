/** The controls of `./tessera dev`. They belong to that process: no server has any. */

import { useMemo } from "react";
import { useLatest, usePolled } from "../shell/hooks.ts";
import { jsonOf } from "../shell/http.ts";
import { devControls, type Session } from "../shell/session.ts";

export interface DevServer {
  readonly name: string;
  readonly process: "running" | "paused" | "killed";
  readonly cutOff: boolean;
}

export type Fault = "kill" | "restart" | "pause" | "resume" | "cut-off" | "heal" | "wipe";

export interface DevCluster {
  readonly servers: readonly DevServer[];
  readonly colleagues: boolean;
  disturb(server: string, fault: Fault): Promise<unknown>;
  setColleagues(on: boolean): Promise<unknown>;
}

/**
 * Returns undefined on a real cluster. Polling also tells the simulated users that a page is open.
 */
export function useDevCluster({ admin, token }: Session): DevCluster | undefined {
  const latest = useLatest(token);
  const ask = useMemo(() => {
    if (!admin || devControls === undefined) return undefined;
    return (path = "", method = "GET") =>
      jsonOf<Pick<DevCluster, "servers" | "colleagues">>(
        fetch(`${devControls}/dev${path}`, {
          method,
          headers: { authorization: `Bearer ${latest.current}` },
        }),
      );
  }, [admin, latest]);
  const { value } = usePolled(ask, 500);
  if (ask === undefined || value === undefined) return undefined;
  return {
    ...value,
    disturb: (server, fault) => ask(`/servers/${server}/${fault}`, "POST"),
    setColleagues: (on) => ask(`/colleagues/${on ? "on" : "off"}`, "POST"),
  };
}
