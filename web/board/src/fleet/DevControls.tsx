import {
  Cable,
  Eraser,
  FlaskConical,
  type LucideIcon,
  Pause,
  Play,
  Power,
  RotateCw,
  Unplug,
} from "lucide-react";
import { useExpiring } from "../shell/hooks.ts";
import type { DevCluster, DevServer, Fault } from "./dev.ts";

const BUTTONS: Record<Fault, [label: string, icon: LucideIcon]> = {
  kill: ["Kill", Power],
  restart: ["Restart", RotateCw],
  pause: ["Pause", Pause],
  resume: ["Resume", Play],
  "cut-off": ["Cut off", Unplug],
  heal: ["Heal", Cable],
  wipe: ["Wipe", Eraser],
};

const REMEDIES: readonly Fault[] = ["restart", "resume", "heal"];

export function DevButtons({ dev, server }: { dev: DevCluster; server: DevServer }) {
  const [refusal, setRefusal] = useExpiring<string>(8000);
  const { name, process, cutOff } = server;
  const faults: Fault[] = [
    process === "killed" ? "restart" : "kill",
    process === "paused" ? "resume" : "pause",
    cutOff ? "heal" : "cut-off",
    "wipe",
  ];
  return (
    <div>
      {faults.map((fault) => {
        const [label, Icon] = BUTTONS[fault];
        return (
          <button
            key={fault}
            type="button"
            className={REMEDIES.includes(fault) ? "button primary" : "button"}
            aria-label={`${label} ${name}`}
            disabled={fault === "pause" && process === "killed"}
            onClick={() => dev.disturb(name, fault).catch((failure) => setRefusal(failure.message))}
          >
            <Icon size={13} /> {label}
          </button>
        );
      })}
      {refusal && (
        <p className="callout toast" role="alert">
          {refusal}
        </p>
      )}
    </div>
  );
}

export function DevGuide({ dev }: { dev: DevCluster }) {
  return (
    <div className="guide">
      <h3>
        <FlaskConical size={15} /> This cluster is yours to break
        <label>
          <input
            type="checkbox"
            checked={dev.colleagues}
            onChange={(e) => dev.setColleagues(e.target.checked)}
          />
          Pretend colleagues
        </label>
      </h3>
      <ol>
        <li>
          <b>Kill the token holder.</b> Another takes over in a new view, and the board’s seq goes
          on rising.
        </li>
        <li>
          <b>Wipe a server.</b> It comes back empty, catches up, and has the same hash again.
        </li>
        <li>
          <b>Pause three.</b> With no majority the plan turns read-only. Resume them, and nothing is
          lost.
        </li>
      </ol>
    </div>
  );
}
