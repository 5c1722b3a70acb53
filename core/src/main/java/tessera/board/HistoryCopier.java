package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.archive.Archive;
import tessera.archive.Ranges;
import tessera.base.ServerId;
import tessera.board.history.EditHistory;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Copies from a board's peers the edits that its history lacks, because the replica was filled from
 * a snapshot or its archive was damaged. Without that, the history would be gone when every replica
 * has been replaced. A copy is never given up, and goes on after a restart where it had stopped.
 *
 * <p>A few boards are copied at a time. One whose peers do not answer makes way for the others.
 */
public final class HistoryCopier {
  /** Sends a request to one replica, and answers exactly once. */
  public interface Sender {
    void send(
        ServerId peer,
        GroupId group,
        Request.HistoryCopy request,
        long deadlineNanos,
        Consumer<Answer> answer);
  }

  private static final int MAX_BOARDS_AT_ONCE = 4;
  private static final int MAX_PAGE_EDITS = 1_024;

  /** This is long, so that a slow link is not asked twice. A failed peer ends the wait sooner. */
  private static final long PAGE_NANOS = MINUTES.toNanos(2);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long WRITE_NANOS = MILLISECONDS.toNanos(50);

  /** The wait after a failure doubles so many times. Then a silent peer may be passed over. */
  private static final int PATIENT_FAILURES = 4;

  private final ServerId self;
  private final Archive archive;
  private final Sender sender;
  private final Clock clock;
  private final Clock.Timer starter;
  private final Map<GroupId, Copy> unfinished = new HashMap<>();
  private final Queue<Copy> due = new ArrayDeque<>();
  private int running;
  private Runnable listener = () -> {};

  /** Create it before any listener of the table that asks whether it {@link #isBusy}. */
  public HistoryCopier(ServerId self, BoardTable boards, Sender sender, Clock clock) {
    this.self = self;
    this.archive = boards.archive();
    this.sender = sender;
    this.clock = clock;
    this.starter = clock.timer(this::startSome);
    boards.addListener(this::onChanged);
    boards.setHistoryListener(this::onChanged);
    boards.addCloseListener(unfinished::remove);
  }

  public boolean isBusy() {
    return !unfinished.isEmpty();
  }

  /** The listener is called when a copy has ended. */
  public void setListener(Runnable listener) {
    this.listener = listener;
  }

  private void onChanged(Board board) {
    GroupId id = board.group().id();
    if (board.editHistory().isIncomplete()
        && board.group().status() != Group.Status.CATCHING_UP
        && !unfinished.containsKey(id)) {
      var copy = new Copy(board);
      unfinished.put(id, copy);
      enqueue(copy);
    }
  }

  private void enqueue(Copy copy) {
    due.add(copy);
    starter.setWithin(0);
  }

  private void startSome() {
    while (running < MAX_BOARDS_AT_ONCE && !due.isEmpty()) {
      running++;
      due.remove().resume();
    }
  }

  /** The copying of one board's history. It counts edits by their ordinals, which have no gaps. */
  private final class Copy {
    private final Board board;
    private final EditHistory history;

    /** In the order in which they are asked. */
    private final List<ServerId> peers = new ArrayList<>();

    private int pageEdits = MAX_PAGE_EDITS;
    private int failures;

    Copy(Board board) {
      this.board = board;
      this.history = board.editHistory();
    }

    void resume() {
      if (!isCurrent()) {
        return;
      }
      Ranges.Range range = history.nextToCopy(board.seq());
      if (!history.isIncomplete()) {
        unfinished.remove(board.group().id());
        makeWay();
        listener.run();
      } else if (range == null) {
        // Usually all has been copied, and is on its way to the disk.
        archive.hurry();
        clock.timer(() -> enqueue(this)).setWithin(WRITE_NANOS);
        makeWay();
      } else if (board.needsWholeHistory()) {
        copy(range);
      } else {
        giveUp(range.after(), range.last());
      }
    }

    private void take(List<Event.Edit> page) {
      history.addCopies(page);
      failures = 0;
      pageEdits = Math.min(2 * pageEdits, MAX_PAGE_EDITS);
      archive.afterRoom(this::resume);
    }

    private void giveUp(long after, long last) {
      history.giveUp(Ranges.of(after, last));
      resume();
    }

    private void copy(Ranges.Range range) {
      // The roster may change between two pages. The sequencer comes last, as it is the busiest.
      List<ServerId> roster = board.group().roster().servers();
      peers.retainAll(roster);
      for (ServerId server : roster) {
        if (!server.equals(self) && !peers.contains(server)) {
          peers.add(server.equals(board.group().sequencer()) ? peers.size() : 0, server);
        }
      }
      int count = (int) Math.min(pageEdits, range.last() - range.after());
      var page =
          new Request.History(board.name(), board.jumps().seqOf(range.after() + 1) - 1, count);
      new Inquiry(new Request.HistoryCopy(board.group().roster().era(), page), range).askNext();
    }

    /** Returns false, and ends this attempt, if the replica was erased or its state is in doubt. */
    private boolean isCurrent() {
      if (!equals(unfinished.get(board.group().id()))) {
        makeWay();
      } else if (!board.canAnswer()) {
        retryLater();
      } else {
        return true;
      }
      return false;
    }

    private void retryLater() {
      clock.timer(() -> enqueue(this)).setWithin(RETRY_NANOS << failures);
      failures = Math.min(failures + 1, PATIENT_FAILURES);
      pageEdits = Math.max(pageEdits / 4, 1);
      makeWay();
    }

    private void makeWay() {
      running--;
      starter.setWithin(0);
    }

    /**
     * Asks one peer after another for a page, and gives up only the edits that all of them lack. A
     * silent peer may hold the only copy, so it is passed over only after a while, and only if a
     * peer that has finished its own copying lacks the page too.
     */
    private final class Inquiry {
      private final Request.HistoryCopy request;
      private final long after;
      private long lackingThrough;
      private int asked;
      private boolean isAnySilent;
      private boolean isDiscarded;

      Inquiry(Request.HistoryCopy request, Ranges.Range range) {
        this.request = request;
        this.after = range.after();
        this.lackingThrough = range.last();
      }

      void askNext() {
        if (asked < peers.size()) {
          long deadlineNanos = clock.nanos() + PAGE_NANOS;
          sender.send(peers.get(asked), board.group().id(), request, deadlineNanos, this::onAnswer);
        } else if (!isAnySilent || (isDiscarded && failures == PATIENT_FAILURES)) {
          giveUp(after, lackingThrough);
        } else {
          retryLater();
        }
      }

      private void onAnswer(Answer answer) {
        if (!isCurrent()) {
          return;
        }
        if (answer instanceof Answer.Edits edits && !edits.events().isEmpty()) {
          peers.add(0, peers.remove(asked));
          take(edits.events());
          return;
        }
        if (answer instanceof Answer.Lacking lacking && lacking.lastOrdinal() > after) {
          lackingThrough = Math.min(lackingThrough, lacking.lastOrdinal());
          isDiscarded |= lacking.isGone();
        } else {
          isAnySilent = true;
        }
        asked++;
        askNext();
      }
    }
  }
}
