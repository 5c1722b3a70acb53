package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.archive.Archive;
import tessera.archive.Ranges;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.EditHistory;
import tessera.board.history.HistoryPage;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Copies from a board's peers the edits that its history lacks, because the replica was filled from
 * a snapshot or its archive was damaged. Without that, the history would be gone when every replica
 * has been replaced.
 *
 * <p>A copy goes over all that is missing in passes, and is never given up. Edits that every other
 * member has said that it lacks are <em>lost</em>: nobody waits for them any more, but they are
 * still asked for now and then. A member that is silent may have them, however long that lasts. It
 * is passed over only if they have expired, or more members than are silent have discarded them.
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

  /** What the fleet's plan for a board means for its history. */
  public interface Plan {
    /** Whether a peer's disk is known not to return, so that it need not answer. */
    boolean isGivenUp(ServerId peer);

    /** Whether a server that is off the roster has some of the history, and will return. */
    default boolean hasAbsentee(Group group) {
      return false;
    }

    /** Whether this replica can do without the edits that it lacks, for now. */
    default boolean mayPutOff(Group group) {
      return false;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);
  private static final int MAX_BOARDS_AT_ONCE = 4;
  private static final int MAX_GAPS_SHOWN = 16;
  private static final int MAX_PAGE_EDITS = 1_024;

  /** This is long, so that a slow link is not asked twice. A failed peer ends the wait sooner. */
  static final long PAGE_NANOS = MINUTES.toNanos(2);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long PUT_OFF_NANOS = SECONDS.toNanos(2);
  private static final long WRITE_NANOS = MILLISECONDS.toNanos(50);

  /** The wait after a pass that has failed doubles so many times. */
  private static final int MAX_DOUBLINGS = 4;

  /** The same if only lost edits are left. A new view ends either wait. */
  private static final int MAX_DOUBLINGS_IF_LOST = 10;

  private final ServerId self;
  private final Archive archive;
  private final Sender sender;
  private final Plan plan;
  private final Counter lostEdits;
  private final Clock clock;
  private final Clock.Timer starter;
  private final Clock.Timer announcer;
  private final Map<GroupId, Copy> unfinished = new HashMap<>();
  private final Set<GroupId> incomplete = new HashSet<>();
  private final Queue<Copy> due = new ArrayDeque<>();
  private int running;
  private Runnable listener = () -> {};

  /** Create it before any listener of the table that asks whether it {@link #isBusy}. */
  public HistoryCopier(
      ServerId self, BoardTable boards, Sender sender, Plan plan, Clock clock, Metrics metrics) {
    this.plan = plan;
    this.lostEdits =
        metrics.counter(
            "history_edits_lost_total", "Edits that were found in no replica's history.");
    this.self = self;
    this.archive = boards.archive();
    this.sender = sender;
    this.clock = clock;
    this.starter = clock.timer(this::startSome);
    this.announcer = clock.timer(() -> listener.run());
    boards.addListener(this::onChanged);
    boards.setHistoryListener(this::onChanged);
    boards.addCloseListener(this::onClosed);
    boards.usePeerPages(new PeerPageReader(self, sender, clock));
  }

  /** Whether any replica {@linkplain EditHistory#isIncomplete has yet to complete its history}. */
  public boolean isBusy() {
    return !incomplete.isEmpty();
  }

  /** The listener is called when a copy has ended. */
  public void setListener(Runnable listener) {
    this.listener = listener;
  }

  /** Returns the first stretches of edits that this replica has found to be lost. */
  public static List<Report.Gap> gapsOf(Board board) {
    return board.editHistory().gaps().ranges().stream()
        .limit(MAX_GAPS_SHOWN)
        .map(range -> gapOf(board, range))
        .toList();
  }

  private static Report.Gap gapOf(Board board, Ranges.Range range) {
    return new Report.Gap(
        board.name(), board.jumps().seqOf(range.after() + 1), board.jumps().seqOf(range.last()));
  }

  public void onPlanChanged(Board board) {
    if (unfinished.containsKey(board.group().id())) {
      noteProgress(board);
    }
  }

  private void onChanged(Board board) {
    GroupId id = board.group().id();
    Copy copy = unfinished.get(id);
    if (copy != null) {
      copy.onBoardChanged();
    } else if (board.group().status() == Group.Status.CATCHING_UP) {
      return;
    } else if (board.editHistory().lacksEdits()) {
      copy = new Copy(board);
      unfinished.put(id, copy);
      enqueue(copy);
    }
    if (!board.editHistory().lacksEdits() && board.canAnswer()) {
      board.editHistory().onNothingMissing();
    }
    noteProgress(board);
  }

  private void noteProgress(Board board) {
    GroupId id = board.group().id();
    if (board.editHistory().isIncomplete()
        && !board.group().isFrozen()
        && !plan.mayPutOff(board.group())) {
      incomplete.add(id);
    } else if (incomplete.remove(id)) {
      announcer.setWithin(0);
    }
  }

  private void onClosed(GroupId id) {
    unfinished.remove(id);
    incomplete.remove(id);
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
    private final Clock.Timer rest = clock.timer(this::beginPass);
    private boolean isResting;
    private boolean wasPutOff;

    /** The view in which this pass began. */
    private long view;

    /** The ordinal up to which this pass has left edits behind, or 0. */
    private long skippedThrough;

    /** What was lost when that was last logged. */
    private Ranges reported;

    Copy(Board board) {
      this.board = board;
      this.history = board.editHistory();
      this.view = board.group().view().number();
      this.reported = history.gaps();
    }

    void onBoardChanged() {
      if (isResting && view != board.group().view().number()) {
        failures = 0;
        rest.setWithin(0);
      }
    }

    private void beginPass() {
      isResting = false;
      view = board.group().view().number();
      skippedThrough = 0;
      enqueue(this);
    }

    void resume() {
      if (!isCurrent()) {
        return;
      }
      Ranges.Range range = history.nextToCopy(skippedThrough, board.seq());
      if (!history.lacksEdits()) {
        unfinished.remove(board.group().id());
        makeWay();
      } else if (range == null) {
        endPass();
      } else if (!board.needsWholeHistory()) {
        history.discardThrough(range.last());
        resume();
      } else if (wasPutOff || plan.mayPutOff(board.group())) {
        // It takes two looks to begin, since a peer that restarts lacks its history for a moment.
        wasPutOff = plan.mayPutOff(board.group());
        noteProgress(board);
        restFor(PUT_OFF_NANOS);
      } else {
        copy(range);
      }
    }

    private void endPass() {
      if (history.isIncomplete()) {
        archive.hurry(); // Usually all has been copied, and is on its way to the disk.
      }
      reportLosses();
      if (skippedThrough == 0) {
        restFor(WRITE_NANOS);
      } else {
        retryLater();
      }
    }

    private void reportLosses() {
      for (Ranges.Range range : history.gaps().minus(reported).ranges()) {
        lostEdits.add(range.last() - range.after());
        Report.Gap gap = gapOf(board, range);
        LOG.error(
            "No replica of board {} has its edits {} to {} in its history any more.",
            gap.board(),
            gap.firstSeq(),
            gap.lastSeq());
      }
      reported = history.gaps();
    }

    private void onCopied() {
      failures = 0;
      pageEdits = Math.min(2 * pageEdits, MAX_PAGE_EDITS);
      archive.afterRoom(this::resume);
    }

    private void skipThrough(long ordinal) {
      skippedThrough = ordinal;
      enqueue(this);
      makeWay();
    }

    private void copy(Ranges.Range range) {
      if (!history.hasSparedAfter(range.after())) {
        askPeers(range);
        return;
      }
      history.salvageFormer(
          range.after(),
          range.last(),
          outcome -> {
            if (!isCurrent()) {
              return;
            } else if (outcome == HistoryPage.Outcome.FOUND) {
              onCopied();
            } else {
              askPeers(range);
            }
          });
    }

    private void askPeers(Ranges.Range range) {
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
      int doublings = history.isIncomplete() ? MAX_DOUBLINGS : MAX_DOUBLINGS_IF_LOST;
      restFor(RETRY_NANOS << Math.min(failures, doublings));
      failures = Math.min(failures + 1, doublings);
      pageEdits = Math.max(pageEdits / 4, 1);
    }

    private void restFor(long nanos) {
      isResting = true;
      rest.setAfter(view == board.group().view().number() ? nanos : Math.min(nanos, RETRY_NANOS));
      makeWay();
    }

    private void makeWay() {
      running--;
      starter.setWithin(0);
    }

    /** Asks one peer after another for a page, and at last this replica's own disk. */
    private final class Inquiry {
      private final Request.HistoryCopy request;
      private final long after;
      private long lackingThrough;
      private int asked;
      private int silent = plan.hasAbsentee(board.group()) ? 1 : 0;
      private int discarders;
      private boolean isExpired;

      Inquiry(Request.HistoryCopy request, Ranges.Range range) {
        this.request = request;
        this.after = range.after();
        this.lackingThrough = range.last();
      }

      void askNext() {
        if (asked < peers.size()) {
          long deadlineNanos = clock.nanos() + PAGE_NANOS;
          sender.send(peers.get(asked), board.group().id(), request, deadlineNanos, this::onAnswer);
        } else if (silent > 0 && discarders <= silent && !isExpired) {
          skipThrough(lackingThrough);
        } else {
          history.salvage(after, lackingThrough, this::onSalvaged);
        }
      }

      private void onSalvaged(HistoryPage.Outcome outcome) {
        if (!isCurrent()) {
          return;
        }
        if (outcome == HistoryPage.Outcome.FOUND) {
          onCopied();
          return;
        } else if (outcome == HistoryPage.Outcome.MISSING
            && isExpired
            && history.beginsAfter(after)) {
          history.expireThrough(lackingThrough);
        } else if (outcome == HistoryPage.Outcome.MISSING) {
          history.onLackingEverywhere(after, lackingThrough, discarders > 0);
        }
        skipThrough(lackingThrough);
      }

      private void onAnswer(Answer answer) {
        if (!isCurrent()) {
          return;
        }
        if (answer instanceof Answer.Edits edits && !edits.events().isEmpty()) {
          peers.add(0, peers.remove(asked));
          history.addCopies(edits);
          onCopied();
          return;
        }
        if (answer instanceof Answer.Lacking lacking && lacking.lastOrdinal() > after) {
          lackingThrough = Math.min(lackingThrough, lacking.lastOrdinal());
          discarders += lacking.isGone() ? 1 : 0;
          isExpired |= lacking.isExpired();
        } else if (!board.isWorking() || !plan.isGivenUp(peers.get(asked))) {
          silent++;
        }
        asked++;
        askNext();
      }
    }
  }
}
