package tessera.board.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.SeqRanges;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * One stream of a board's events. Between snapshots {@code seq} has no gaps or repeats, and it
 * never decreases.
 *
 * <p>A busy board advances during every read of its history, so a watcher that read until it had
 * caught up would never finish. Instead it reads only up to the {@code seq} at which it began, and
 * buffers later deliveries in a backlog. If the server has no room for that, it reads those from
 * the history too. A watcher that keeps losing ground is given a snapshot between two pages, since
 * many such watchers would otherwise keep each other reading for ever.
 */
public final class BoardWatcher {
  /** Bounds a watcher's backlog, and the ground that it may lose while it catches up. */
  public static final int MAX_BACKLOG_BYTES = 8 << 20;

  /** The estimated size of an event, excluding its operations. */
  private static final int EVENT_BYTES = 256;

  /** How long a watcher waits before it asks again for edits that are in doubt. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

  private sealed interface Phase {}

  private enum Simple implements Phase {
    /** The call that created the watcher has not yet returned. */
    NEW,
    /** The replica may not answer, is behind the watcher, or has to wait to make a snapshot. */
    WAITING,
    LIVE,
    ENDED
  }

  private static final class CatchUp implements Phase {
    long throughSeq;
    final ArrayDeque<Event.View> views;
    List<Event> backlog = new ArrayList<>();
    long backlogBytes;

    /** The size of all deliveries since the catch-up began, less that of the pages read. */
    long lostBytes;

    Runnable withdrawRead = () -> {};

    /** Whether the next page is due, and waits for the end of a pause. */
    boolean awaitsReader;

    CatchUp(long throughSeq, List<Event.View> views) {
      this.throughSeq = throughSeq;
      this.views = new ArrayDeque<>(views);
    }
  }

  private final WatchedBoard board;
  private final EditHistory history;
  private final List<Event.View> recentViews;
  private final BoardCounters counters;
  private final Clock clock;
  private final Consumer<Event> events;
  private final Runnable onFarAhead;
  private Phase phase = Simple.NEW;
  private boolean isStalledUntilProgress;
  private boolean isChecked;
  private boolean isFarAhead;
  private boolean isPaused;

  // What the watcher has been told.
  private long seq;
  private long view;
  private boolean needsSnapshot;
  private boolean toldStalled;
  private List<Event.Held> toldPending = List.of();

  BoardWatcher(
      WatchedBoard board,
      EditHistory history,
      List<Event.View> recentViews,
      BoardCounters counters,
      Clock clock,
      OptionalLong after,
      Consumer<Event> events,
      Runnable onFarAhead) {
    this.onFarAhead = onFarAhead;
    this.board = board;
    this.history = history;
    this.recentViews = recentViews;
    this.counters = counters;
    this.clock = clock;
    this.events = events;
    this.seq = after.orElse(0);
    this.needsSnapshot = after.isEmpty();
  }

  void start() {
    if (phase == Simple.NEW) {
      enter(Simple.WAITING);
      reconsider();
    }
  }

  void end() {
    enter(Simple.ENDED);
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (phase instanceof CatchUp catchUp && catchUp.awaitsReader) {
      advance(catchUp);
    }
  }

  /** Ends the stream, because the replica is gone or the board is deleted. */
  void close(Event lastEvent) {
    if (phase != Simple.ENDED) {
      end();
      events.accept(lastEvent);
    }
  }

  /** The server that has the watch's client ends it. A server of format 12 only sees a stall. */
  void endIfFarAhead() {
    if (isFarAhead && isRunning() && board.seq() < seq) {
      isFarAhead = false;
      send(Event.Stalled.farAhead(board.name()));
    }
  }

  void onStateReplaced() {
    needsSnapshot = true;
    if (isRunning()) {
      enter(Simple.WAITING);
      reconsider();
    }
  }

  /** Pauses or resumes the stream, as the replica now allows. */
  void reconsider() {
    if (!isRunning()) {
      return;
    }
    if (!board.canAnswer()) {
      enter(Simple.WAITING);
      // Survivors may wait long for their first view. A replica without the board has no name yet.
      if (board.group().status() == Group.Status.STALLED && !board.name().isEmpty()) {
        sendStatus(board.group());
      }
      return;
    }
    if (phase == Simple.WAITING && board.seq() >= seq) {
      // Before a jump the watcher may have seen edits that are lost.
      if (needsSnapshot || history.jumps().hasOneAfter(seq)) {
        sendSnapshot();
      } else {
        var catchUp = new CatchUp(board.seq(), recentViews);
        enter(catchUp);
        advance(catchUp);
      }
    } else if (phase == Simple.WAITING) {
      checkLead();
    }
    sendStatus(board.group());
  }

  /**
   * A watcher that is ahead of this replica may be ahead of the whole board, if a restore has lost
   * the board that it knew, or an adoption has set aside the era that it followed. The edits that
   * will have its numbers are then not those that it saw, and it may wait for them for ever.
   */
  private void checkLead() {
    Group group = board.group();
    if (!isChecked && !needsSnapshot && group.status() == Group.Status.MEMBER) {
      isChecked = true;
      long claimed = seq;
      group.afterBarrier(
          () -> {
            if (board.canAnswer() && board.seq() < claimed) {
              stallUntilSnapshot(Event.Stalled.ahead(board.name(), claimed).reason());
              if (SeqRanges.isRangeAhead(claimed, board.seq())) {
                isFarAhead = true;
                onFarAhead.run();
              }
            }
          },
          () -> isChecked = false);
    }
  }

  /**
   * Reports holds that linger, and their end. Most holds last only milliseconds, and are not
   * reported.
   */
  void onHoldsChecked(boolean isLingering, List<Event.Held> pending) {
    if (phase == Simple.LIVE && board.canAnswer() && (isLingering || !toldPending.isEmpty())) {
      List<Event.Held> shown = isLingering ? pending : List.of();
      if (shown.size() != toldPending.size() || !shown.equals(toldPending)) {
        toldPending = shown;
        send(new Event.Pending(board.name(), shown));
      }
    }
  }

  /** Handles an edit or a view that the board has already applied. */
  void onDelivered(Event event) {
    if (phase == Simple.WAITING || !board.canAnswer()) {
      reconsider();
    } else if (phase == Simple.LIVE) {
      send(event);
    } else if (phase instanceof CatchUp catchUp) {
      int bytes = sizeOf(event);
      catchUp.backlog.add(event);
      catchUp.backlogBytes += bytes;
      catchUp.lostBytes += bytes;
      if (!history.budget().addBacklog(bytes) || catchUp.backlogBytes > MAX_BACKLOG_BYTES) {
        leaveBacklogToHistory(catchUp);
      }
    }
  }

  private static int sizeOf(Event event) {
    return EVENT_BYTES + (event instanceof Event.Edit edit ? edit.opsJson().length : 0);
  }

  private void leaveBacklogToHistory(CatchUp catchUp) {
    for (Event event : catchUp.backlog) {
      if (event instanceof Event.Edit edit) {
        catchUp.throughSeq = Math.max(catchUp.throughSeq, edit.seq());
      } else {
        catchUp.views.add((Event.View) event);
      }
    }
    history.budget().addBacklog(-catchUp.backlogBytes);
    catchUp.backlog = new ArrayList<>();
    catchUp.backlogBytes = 0;
  }

  private void enter(Phase next) {
    if (phase instanceof CatchUp catchUp) {
      history.budget().addBacklog(-catchUp.backlogBytes);
      catchUp.withdrawRead.run();
    }
    phase = next;
  }

  private void advance(CatchUp catchUp) {
    catchUp.awaitsReader = isPaused && seq < catchUp.throughSeq;
    if (catchUp.awaitsReader) {
      return;
    }
    if (seq < catchUp.throughSeq) {
      catchUp.withdrawRead =
          history.read(
              board.name(),
              seq,
              Math.min(catchUp.throughSeq - seq, history.budget().scaled(HistoryPage.MAX_EDITS)),
              () -> phase == catchUp,
              page -> onOwnPage(catchUp, page));
    } else {
      enter(Simple.LIVE);
      catchUp.views.forEach(this::send);
      catchUp.backlog.forEach(this::send);
      // The periodic check of holds stops with the last hold, which may have ended while this
      // watcher was catching up.
      if (board.pending().isEmpty()) {
        onHoldsChecked(false, List.of());
      }
    }
  }

  private void onOwnPage(CatchUp catchUp, HistoryPage page) {
    if (phase == catchUp && page.events().isEmpty()) {
      catchUp.withdrawRead =
          new PeerHistory(board, history)
              .read(seq, catchUp.throughSeq - seq, found -> onPeersPage(catchUp, found));
    } else {
      onPage(catchUp, page.events());
    }
  }

  /** A snapshot would take the watcher past edits that a silent member may have. */
  private void onPeersPage(CatchUp catchUp, PeerHistory.Page page) {
    if (phase == catchUp && page.verdict() == PeerHistory.Verdict.IN_DOUBT) {
      Clock.Timer retry = clock.timer(() -> advance(catchUp));
      retry.setAfter(RETRY_NANOS);
      catchUp.withdrawRead = retry::cancel;
      stall("a server that may keep the next edits has not answered");
    } else {
      onPage(catchUp, page.events());
    }
  }

  private void onPage(CatchUp catchUp, List<Event.Edit> page) {
    reconsider();
    if (phase != catchUp) {
      return;
    }
    if (page.isEmpty()) {
      sendSnapshot();
    } else {
      sendPage(catchUp, page);
    }
    if (isRunning()) {
      sendStatus(board.group());
    }
  }

  private void sendPage(CatchUp catchUp, List<Event.Edit> page) {
    isStalledUntilProgress = false;
    for (Event.Edit edit : page) {
      while (!catchUp.views.isEmpty() && catchUp.views.getFirst().seq() < edit.seq()) {
        send(catchUp.views.removeFirst());
      }
      send(edit);
      catchUp.lostBytes -= sizeOf(edit);
      if (isPaused && history.budget().areClientsBacklogged()) {
        break; // The rest is read again once the client has room for it.
      }
    }
    if (phase == catchUp && catchUp.lostBytes > MAX_BACKLOG_BYTES) {
      counters.backlogOverflows().increment();
      sendSnapshot();
    } else if (phase == catchUp) {
      advance(catchUp);
    }
  }

  private void sendSnapshot() {
    Answer shown = board.mayShowNow() ? board.show() : null;
    if (shown == null || shown instanceof Answer.Refused) {
      enter(Simple.WAITING);
      needsSnapshot = true;
      return;
    }
    if (!(shown instanceof Answer.Found found)) {
      stallUntilSnapshot("the application cannot write this board's state");
      return;
    }
    enter(Simple.LIVE);
    needsSnapshot = false;
    isStalledUntilProgress = false;
    Event.Snapshot snapshot = found.snapshot();
    seq = snapshot.seq();
    view = Math.max(view, snapshot.view()); // A rebuilt replica delivers its views again.
    toldPending = snapshot.pending();
    send(snapshot);
  }

  /** Reports a stall, and retries after each later edit, since any of them may end its cause. */
  private void stallUntilSnapshot(String reason) {
    if (!isRunning()) {
      return;
    }
    enter(Simple.WAITING);
    needsSnapshot = true;
    stall(reason);
  }

  private void stall(String reason) {
    isStalledUntilProgress = true;
    if (!toldStalled) {
      toldStalled = true;
      send(new Event.Stalled(board.name(), reason));
    }
  }

  /**
   * Reports a stall or its end. A view change in progress counts as neither, so that the status
   * does not flap.
   */
  private void sendStatus(Group group) {
    if (!toldStalled && group.status() == Group.Status.STALLED) {
      toldStalled = true;
      send(new Event.Stalled(board.name(), BoardRefusals.whyStalled(group)));
    } else if (toldStalled && !isStalledUntilProgress && group.status() == Group.Status.MEMBER) {
      toldStalled = false;
      send(new Event.Live(board.name()));
    }
  }

  private void send(Event event) {
    if (event instanceof Event.Edit edit) {
      if (edit.seq() <= seq) {
        return; // It was deferred, and a later snapshot already includes it.
      }
      seq = edit.seq();
    } else if (event instanceof Event.View installed) {
      if (installed.seq() < seq || installed.view() <= view) {
        return;
      }
      view = installed.view();
    }
    if (phase != Simple.ENDED) {
      events.accept(event);
    }
  }

  private boolean isRunning() {
    return phase != Simple.NEW && phase != Simple.ENDED;
  }
}
