import type { BoardStatus } from "@tessera/client";
import type { Plan } from "@tessera/client/berth-plan";
import { useConnection, usePeers, useView } from "@tessera/client/react";
import {
  Anchor,
  ChevronsUpDown,
  Globe,
  Lock,
  SearchX,
  Settings2,
  ShieldCheck,
  Tags,
  Unplug,
  X,
} from "lucide-react";
import { useState } from "react";
import { BoardSettings } from "../catalog/BoardSettings.tsx";
import { BringBack } from "../catalog/BringBack.tsx";
import { Chart } from "../chart/Chart.tsx";
import { zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import type { Session } from "../shell/session.ts";
import { Avatar, count, EmptyState, IconButton } from "../shell/widgets.tsx";
import type { Editor } from "./editor.ts";
import type { PlanBoard, PlanView } from "./moves.ts";
import { QuayForm } from "./QuayForm.tsx";

interface Props {
  readonly board: PlanBoard;
  readonly editor: Editor;
  readonly session: Session;
  readonly active: boolean;
  onActivate(): void;
  onSwitch(): void;
  readonly onClose: (() => void) | undefined;
}

/** One board: who is here, how it is connected, and its chart. */
export function Pane({ board, editor, session, active, onActivate, onSwitch, onClose }: Props) {
  const shown = useView(board);
  const { status, state: plan, seq } = shown;
  const title = titleOf(board.id);
  const source = editor.sourceOf(board);
  const mayWrite = session.mayWrite(board.id);
  const [isLabelling, setLabelling] = useState(false);
  const { unauthorized, servers } = useConnection();
  const equip = editor.canEdit(board) ? () => editor.setEquipping(board.id) : undefined;
  return (
    <section
      className="pane"
      aria-label={title}
      data-active={active}
      data-status={status.kind}
      onFocus={onActivate}
    >
      <header>
        <button type="button" className="title" title="Switch to another board" onClick={onSwitch}>
          <h2>{title}</h2>
          <ChevronsUpDown size={15} />
        </button>
        {source && (
          <span className="pill warn" title={`It was copied from ${titleOf(source.board)}.`}>
            What-if copy
          </span>
        )}
        {seq >= 0 && <ZonePill plan={plan} />}
        <span className="facts">
          {seq >= 0 &&
            [
              count(plan.berths.length, "berth"),
              count(plan.cranes.length, "crane"),
              count(plan.calls.size, "call"),
            ].join(" · ")}
        </span>
        <Company board={board} />
        {shown.held.length > 0 && (
          <output
            className="pill warn"
            aria-label="Moves"
            title="A move waits for its other board. Until then, its ship and its place can’t be changed."
          >
            {count(shown.held.length, "move")} under way
          </output>
        )}
        {!mayWrite && (
          <span
            className="pill"
            title="Your sign-in has no right to write this board. Ask whoever gave you access."
          >
            <Lock size={12} /> View only with your sign-in
          </span>
        )}
        <StatusPill status={status} />
        {mayWrite && (
          <IconButton
            icon={Settings2}
            label="Berths and cranes"
            disabled={!equip}
            onClick={equip}
          />
        )}
        {(mayWrite || session.mayManage(board.id)) && status.kind !== "failed" && (
          <IconButton icon={Tags} label="Labels and deletion" onClick={() => setLabelling(true)} />
        )}
        {onClose && <IconButton icon={X} label={`Close ${title}`} onClick={onClose} />}
      </header>
      {status.kind === "stalled" && !unauthorized && (
        <Stalled
          isAlone={status.reason === "unreachable" && servers.length === 0}
          waiting={shown.pending.length}
        />
      )}
      {status.kind === "failed" ? (
        <EmptyState
          icon={SearchX}
          title={seq < 0 ? "This board can’t be opened" : "This board is gone"}
        >
          <p>
            {status.reason === "wrong_model"
              ? "It is not a berth plan."
              : `The servers say: ${status.message}.`}
          </p>
          {status.reason === "no_such_board" && (
            <BringBack board={board.id} mayManage={session.mayManage(board.id)} />
          )}
          <button type="button" className="button" onClick={onSwitch}>
            Find another
          </button>
        </EmptyState>
      ) : seq < 0 ? (
        <EmptyState icon={Anchor} title="Opening the plan…" />
      ) : plan.berths.length === 0 ? (
        <EmptyState icon={Anchor} title="This board has no berths yet">
          <button type="button" className="button" disabled={!equip} onClick={equip}>
            Add berths and cranes
          </button>
        </EmptyState>
      ) : (
        <Chart board={board} editor={editor} />
      )}
      {seq >= 0 && status.kind !== "failed" && <CopyStatus shown={shown} />}
      {isLabelling && (
        <BoardSettings board={board.id} session={session} onClose={() => setLabelling(false)} />
      )}
      {editor.equipping === board.id && <QuayForm board={board} editor={editor} />}
    </section>
  );
}

/** Names the zone of the chart's times, and warns if that is only the browser's own. */
function ZonePill({ plan }: { plan: Plan }) {
  const { name } = zoneOf(plan);
  const place = name.replace(/.*\//, "").replaceAll("_", " ");
  const isPorts = name === plan.timeZone;
  const why = plan.timeZone
    ? `This browser does not know the zone ${plan.timeZone}.`
    : "This board has no time zone.";
  return (
    <span
      className={isPorts ? "pill" : "pill warn"}
      data-testid="zone"
      title={`${isPorts ? "" : `${why} `}Times are in ${name}.`}
    >
      <Globe size={12} /> {isPorts ? `${place} time` : `Your time (${place})`}
    </span>
  );
}

const MAX_AVATARS = 5;

function Company({ board }: { board: PlanBoard }) {
  const users = [...new Map(usePeers(board).map(({ subject, name }) => [subject, name]))].sort();
  return (
    <span className="company">
      {users.slice(0, MAX_AVATARS).map(([subject, name]) => (
        <Avatar key={subject} subject={subject} name={name} />
      ))}
      {users.length > MAX_AVATARS && <small>+{users.length - MAX_AVATARS}</small>}
    </span>
  );
}

const PILLS: Record<BoardStatus["kind"], [label: string, tone: string]> = {
  connecting: ["Connecting", ""],
  live: ["Live", "good"],
  stalled: ["Read-only", "warn"],
  diverged: ["Reloading", "warn"],
  failed: ["Unavailable", "bad"],
};

function StatusPill({ status }: { status: BoardStatus }) {
  const [label, tone] = PILLS[status.kind];
  return (
    <output className={`pill dot ${tone}`} aria-label="Connection">
      {label}
    </output>
  );
}

function Stalled({ isAlone, waiting }: { isAlone: boolean; waiting: number }) {
  return (
    <p className="notice warn banner" role="status">
      <Unplug size={16} />
      <span>
        <b>{isAlone ? "No server answers." : "Cut off from this board’s majority."}</b> The plan is
        read-only and may be out of date. It resumes by itself
        {waiting > 0 ? `, and keeps your ${count(waiting, "pending edit")} until then.` : "."}
      </span>
    </p>
  );
}

/** Shows the copy's server, `seq` and view, and whether its hash matches the servers'. */
function CopyStatus({ shown: { server, seq, view, hash, status } }: { shown: PlanView }) {
  return (
    <footer>
      <span>
        {server ? "Through " : "No server"}
        <b data-testid="server">{server?.name}</b>
      </span>
      <span>
        Edit <b data-testid="seq">{seq.toLocaleString("en")}</b>
      </span>
      <span>
        View <b>{view}</b>
      </span>
      {status.kind !== "diverged" && (
        <span
          className="proof"
          title={`This browser computed the hash ${hash}, and the server has the same.`}
        >
          <ShieldCheck size={13} /> Copy verified <code data-testid="hash">{hash.slice(0, 8)}</code>
        </span>
      )}
    </footer>
  );
}
