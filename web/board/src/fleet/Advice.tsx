import { count } from "../shell/widgets.tsx";
import type { FleetStatus, Trouble } from "./reports.ts";

const WAITS = "Bring back what the boards wait for. Failing that, see vouch and accept-loss.";

const REMEDIES: Record<Trouble["problem"], string> = {
  no_majority: WAITS,
  in_doubt: WAITS,
  short_of_memory:
    "A server that is short of memory has lost nothing. Raise its heap, or move or shrink boards.",
  no_room: "A server without room has lost nothing. Free its disk, its quota or its inodes.",
  supplanted:
    "A server runs on a disk from before it was wiped or replaced. Stop it, and see which machine should have its name.",
};

function adviceOn(status: FleetStatus): string[] {
  const { troubles, slow = [], absentees = [], reserve } = status;
  const unspared = (["Server", "Zone"] as const).find(
    (it) => reserve?.[`without${it}`]?.keepsUp === false,
  );
  return [
    troubles.some(({ mayWorkOn }) => mayWorkOn) &&
      "Accept no loss unless the servers that are out of reach are off.",
    ...new Set(troubles.map(({ problem }) => REMEDIES[problem])),
    slow.length > 0 &&
      `Check the processors, the collector, the disk and the link of ${slow.slice(0, 5).join(", ")}.`,
    unspared &&
      `The servers could not keep up after the loss of a ${unspared.toLowerCase()}. Add servers.`,
    absentees.length > 0 &&
      `Stand-ins have the places of ${count(absentees.length, "server")}, and give them back by themselves.`,
    status.replacementPaused &&
      "Servers that are down are not replaced until tessera server resume-replacement.",
  ].filter((line) => typeof line === "string");
}

/** The gist of what `tessera status` advises. */
export function Advice({ status }: { status: FleetStatus }) {
  const lines = adviceOn(status);
  if (lines.length === 0) return null;
  return (
    <section className="card" aria-label="What to do">
      <header>
        <h2>What to do</h2>
        <small>
          <code>tessera status</code> gives the commands
        </small>
      </header>
      <ul className="list">
        {lines.map((line) => (
          <li key={line}>{line}</li>
        ))}
      </ul>
    </section>
  );
}
