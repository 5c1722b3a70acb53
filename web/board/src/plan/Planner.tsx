import type { Edit } from "@tessera/client";
import { useUnanswered } from "@tessera/client/react";
import {
  CircleAlert,
  Columns2,
  FileStack,
  History as HistoryIcon,
  Plus,
  Redo2,
  Ship,
  Undo2,
  X,
  ZoomIn,
  ZoomOut,
} from "lucide-react";
import { useCallback, useEffect, useState } from "react";
import { useSeeking } from "../catalog/elsewhere.ts";
import { Hatch } from "../chart/Backdrop.tsx";
import { panned, timeAt, zoomed } from "../chart/geometry.ts";
import { HOUR } from "../chart/time.ts";
import { type Opened, PastDialogs } from "../past/PastDialogs.tsx";
import type { Visit } from "../past/PastPlan.tsx";
import { useShortcuts } from "../shell/hooks.ts";
import { go, type Route } from "../shell/route.ts";
import type { Session } from "../shell/session.ts";
import { count, IconButton } from "../shell/widgets.tsx";
import { useOpenBoards, useReading, useReadOnly } from "./boards.ts";
import { CallForm } from "./CallForm.tsx";
import { type Editor, useEditor } from "./editor.ts";
import { History } from "./History.tsx";
import { newCall } from "./moves.ts";
import type { Notice } from "./outcomes.ts";
import { Pane } from "./Pane.tsx";
import { Unsaved } from "./Unsaved.tsx";
import { VesselSearch } from "./VesselSearch.tsx";

interface Props {
  readonly route: Route;
  readonly session: Session;
  /** The edits that an earlier page left pending. */
  readonly restored: readonly Edit[];
  /** Another page is shown. The boards, the typing and the undo stacks wait, and notices still appear. */
  readonly isAway: boolean;
  /** Tells whether an open board is out of reach. */
  onStalled(isStalled: boolean): void;
  /** Asks for a board to put in the first place, or the second. */
  onSearch(place: number): void;
}

const TOOLS = "Past plans, import, export and copies";
const ZOOM_STEP = 1.5;
/** Any other shortcut acts once, however long it is held. */
const REPEATING_KEYS = ["+", "=", "-", "PageUp", "PageDown"];

/** One or two boards, their tools, and the side panel. */
export function Planner({ isAway, restored, onStalled, ...props }: Props) {
  const [ids, setIds] = useState<readonly string[]>([]);
  if (!isAway && ids !== props.route.boards) setIds(props.route.boards);
  const boards = useOpenBoards(ids);
  const editor = useEditor(boards, props.session, restored);
  const isStalled = useReading(boards, () =>
    boards.some((board) => board.current().status.kind === "stalled"),
  );
  useEffect(() => onStalled(isStalled), [isStalled, onStalled]);
  return (
    <>
      {!isAway && <Desk {...props} editor={editor} />}
      {editor.notice && <Toast notice={editor.notice} onDismiss={editor.dismissNotice} />}
    </>
  );
}

function Desk({
  route,
  session,
  onSearch,
  editor,
}: Omit<Props, "isAway" | "restored" | "onStalled"> & { editor: Editor }) {
  const { boards } = editor;
  const unanswered = useUnanswered();
  const [activeId, setActiveId] = useState<string>();
  const [historyWanted, setHistoryWanted] = useState<boolean>();
  const [historyOf, setHistoryOf] = useState<{ board: string; id: string; name: string }>();
  const [opened, setOpened] = useState<Opened>();
  const visit = useCallback((visit: Visit) => setOpened({ visit }), []);
  const [finding, setFinding] = useState(false);
  const seek = useSeeking(editor);
  const active = boards.find((board) => board.id === activeId) ?? boards[0];
  const selected = boards.find((board) => board.id === editor.selection?.board);
  const showsHistory = historyWanted ?? (route.boards.length === 1 && innerWidth >= 1280);
  const readOnly = useReadOnly(active) || !session.mayWrite(active?.id ?? "");

  const width = () => editor.surfaces.get(active?.id ?? "")?.width ?? 0;
  const zoom = (factor: number) => editor.setView((view) => zoomed(view, factor, width() / 3));
  const page = (direction: number) =>
    editor.setView((view) => panned(view, direction * width() * 0.8));

  function startBooking() {
    const plan = active?.current().state;
    if (!active || !plan?.berths.length) return;
    const soon = Date.now() / 1000 + HOUR;
    const inSight = soon > editor.view.start && soon < timeAt(editor.view, width());
    editor.startBooking(active, newCall(plan, inSight ? soon : editor.view.start + HOUR));
  }

  function toggleHistory() {
    setHistoryOf(undefined);
    setHistoryWanted(selected !== undefined || !showsHistory);
    if (selected === undefined) return;
    setActiveId(selected.id);
    editor.select(selected, undefined);
  }

  const [undo, redo] = readOnly ? [] : [editor.undo, editor.redo];
  useShortcuts(({ key, ctrlKey, metaKey, shiftKey, repeat }) => {
    const plain: Record<string, () => void> = {
      n: startBooking,
      f: () => setFinding(true),
      t: editor.goToNow,
      h: toggleHistory,
      s: () => onSearch(1),
      "+": () => zoom(ZOOM_STEP),
      "=": () => zoom(ZOOM_STEP),
      "-": () => zoom(1 / ZOOM_STEP),
      pageup: () => page(-1),
      pagedown: () => page(1),
    };
    const withControl: Partial<typeof plain> = { z: shiftKey ? redo : undo, y: redo };
    const action = (ctrlKey || metaKey ? withControl : plain)[key.toLowerCase()];
    if (!repeat || REPEATING_KEYS.includes(key)) action?.();
    return action !== undefined;
  });

  return (
    <main className="planner">
      <div className="toolbar">
        <button type="button" className="button primary" disabled={readOnly} onClick={startBooking}>
          <Plus size={15} /> Book a call
        </button>
        <div className="group">
          <IconButton icon={Undo2} label="Undo" data-paced disabled={!undo} onClick={undo} />
          <IconButton icon={Redo2} label="Redo" data-paced disabled={!redo} onClick={redo} />
        </div>
        <div className="group">
          <IconButton
            icon={ZoomOut}
            label="Zoom out"
            data-repeats
            onClick={() => zoom(1 / ZOOM_STEP)}
          />
          <IconButton icon={ZoomIn} label="Zoom in" data-repeats onClick={() => zoom(ZOOM_STEP)} />
          <button type="button" className="icon-button wide" onClick={editor.goToNow}>
            Now
          </button>
        </div>
        <output className={unanswered.length > 0 ? "saving waiting" : "saving"} aria-label="Saving">
          {unanswered.length > 0
            ? `${count(unanswered.length, "edit")} pending`
            : "Nothing pending"}
        </output>
        <Unsaved editor={editor} route={route} />
        <button type="button" className="button" onClick={() => setFinding(true)}>
          <Ship size={15} /> Find a vessel
        </button>
        {route.boards.length === 1 && (
          <button type="button" className="button split" onClick={() => onSearch(1)}>
            <Columns2 size={15} /> Side by side
          </button>
        )}
        <button
          type="button"
          className="button"
          aria-pressed={showsHistory && !selected}
          onClick={toggleHistory}
        >
          <HistoryIcon size={15} /> History
        </button>
        <button
          type="button"
          className="button"
          aria-label={TOOLS}
          title={TOOLS}
          disabled={!active}
          onClick={() => active && setOpened({ tools: active })}
        >
          <FileStack size={15} /> Import, export
        </button>
      </div>

      <div className="panes">
        <Hatch />
        {boards.map((board, place) => (
          <Pane
            key={board.id}
            board={board}
            editor={editor}
            session={session}
            active={boards.length > 1 && board === active}
            onActivate={() => setActiveId(board.id)}
            onSwitch={() => onSearch(place)}
            onClose={
              boards.length > 1
                ? () => go({ ...route, boards: route.boards.toSpliced(place, 1) })
                : undefined
            }
          />
        ))}
        {selected && editor.selection ? (
          <CallForm
            key={editor.selection.formKey}
            board={selected}
            selection={editor.selection}
            editor={editor}
            onHistory={(call) => {
              toggleHistory();
              setHistoryOf({ board: selected.id, ...call });
            }}
          />
        ) : (
          showsHistory &&
          active && (
            <History
              key={active.id}
              board={active}
              editor={editor}
              call={historyOf?.board === active.id ? historyOf : undefined}
              onAllCalls={() => setHistoryOf(undefined)}
              onVisit={visit}
              onClose={toggleHistory}
            />
          )
        )}
      </div>

      {opened && (
        <PastDialogs
          {...{ opened, session }}
          view={editor.view}
          onOpen={setOpened}
          onUnseenFailure={editor.report}
        />
      )}
      {finding && (
        <VesselSearch
          editor={editor}
          onElsewhere={(board, call) => {
            go({ ...route, boards: route.boards.with(0, board) });
            seek(board, call);
          }}
          onVisit={visit}
          onClose={() => setFinding(false)}
        />
      )}
    </main>
  );
}

function Toast({ notice, onDismiss }: { notice: Notice; onDismiss(): void }) {
  const { title, detail, skip } = notice;
  return (
    <div className="callout toast" role="alert">
      <CircleAlert size={16} />
      <div>
        <b>{title}</b>
        <p>{detail}</p>
        {skip && (
          <button
            type="button"
            className="button"
            onClick={() => {
              skip();
              onDismiss();
            }}
          >
            Skip this edit
          </button>
        )}
      </div>
      <IconButton icon={X} label="Dismiss" onClick={onDismiss} />
    </div>
  );
}
