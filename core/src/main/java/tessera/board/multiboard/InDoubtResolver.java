package tessera.board.multiboard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.MultiBoardStep;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.CommitRecord;
import tessera.board.machine.DecisionTable;
import tessera.board.machine.PreparedEdit;
import tessera.board.machine.TimestampQueue;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Resolves prepared edits that stay open, which happens after a failure or under overload. Its
 * timer runs only while there are any, and it escalates with their age:
 *
 * <ul>
 *   <li>First, they are shown to watchers, and the sequencer sends reminders to their deciders. It
 *       also ratifies this board's own decisions, whose coordinator may have failed.
 *   <li>Next, the reminders ask for an abort, and a fence whose reader has vanished is released.
 *   <li>Finally, the other members take turns at reminding, and the board is <em>in doubt</em>. It
 *       may never abort unilaterally, as the decider may have committed, so it refuses requests
 *       that would only queue behind the prepared edit.
 * </ul>
 *
 * <p>A board that is {@linkplain TimestampQueue#isStuck stuck} is in doubt as well.
 */
public final class InDoubtResolver {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A move takes several turns of several servers. Where turns are so long that a tick comes late,
   * the next waits this many times as long again. Otherwise every move would seem abandoned, and
   * the reminders would take the time that the moves need.
   */
  private static final int TICK_STRETCH = 4;

  /** A planned change of a roster stops a board twice, each time for up to eight round trips. */
  private static final int TICK_ROUND_TRIPS = 4;

  private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(800);
  private static final int NOTICED_TICKS = 1;
  private static final int OVERDUE_TICKS = 6;
  private static final int DOUBT_TICKS = 10;

  /**
   * An applied edit blocks nothing, and waits only for the decider to record its {@code seq}. Its
   * coordinator therefore gets one or two of these periods to see to that, in which nothing ticks.
   */
  private static final long RECEIPT_PERIOD_NANOS = MILLISECONDS.toNanos(2_500);

  private final ServerId self;
  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final BoardCounters counters;
  private final Log log;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Clock.Timer receiptTimer;

  /**
   * The logical clock at each recent tick. Votes only increase, so this gives the age of every
   * prepared edit.
   */
  private final long[] clockTicksAgo = new long[DOUBT_TICKS + 1];

  /** There is one for each decider that has reminders due or under way. */
  private final Map<String, ReminderSchedule> schedules = new HashMap<>();

  private final Set<Long> finishing = new TreeSet<>();
  private boolean isInDoubt;
  private long tickDueNanos;

  // The logical clock at the last two ends of a period for receipts.
  private long clockOnePeriodAgo;
  private long clockTwoPeriodsAgo;

  public InDoubtResolver(
      ServerId self,
      ParticipatingBoard board,
      CommitParticipant participant,
      BoardCounters counters,
      Log log,
      Clock clock) {
    this.self = self;
    this.board = board;
    this.participant = participant;
    this.counters = counters;
    this.log = log;
    this.clock = clock;
    this.timer = clock.timer(this::tick);
    this.receiptTimer = clock.timer(this::endReceiptPeriod);
  }

  public boolean isInDoubt() {
    return isInDoubt;
  }

  public List<String> doubts() {
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    return timestampQueue.isStuck()
        ? List.of(board.name())
        : timestampQueue
            .pending()
            .map(this::boardAwaitedBy)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
  }

  /** Returns the other board on which the part's outcome depends, if it depends on one. */
  private @Nullable String boardAwaitedBy(PreparedEdit prepared) {
    if (prepared.awaitsRatification()) {
      DecisionTable decisions = board.machine().decisions();
      CommitRecord decided = requireNonNull(decisions.find(prepared.part().id()));
      return decisions.dependsOnVoter(decided) ? requireNonNull(decided.earlyVote()).board() : null;
    }
    return prepared.isCommitted() ? null : requireNonNull(prepared.decider()).board();
  }

  /** Is called when a prepared edit may have been added or removed. */
  public void onPreparedEditsChanged() {
    review(TICK_NANOS);
  }

  private void review(long tickNanos) {
    setInDoubt(isInDoubt && hasEditInDoubt());
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    if (timestampQueue.isEmpty()) {
      receiptTimer.cancel();
    } else {
      receiptTimer.setWithin(RECEIPT_PERIOD_NANOS);
    }
    if (timestampQueue.hasWaiting()
        || (!timestampQueue.isEmpty() && isReceiptDue(timestampQueue.all().iterator().next()))) {
      if (!timer.isSet()) {
        tickDueNanos = clock.nanos() + tickNanos;
        timer.setAfter(tickNanos);
      }
    } else if (timer.isSet()) {
      timer.cancel();
      schedules.values().removeIf(schedule -> !schedule.isUnderWay());
      board.onHoldsChecked(false);
    }
  }

  private void endReceiptPeriod() {
    clockTwoPeriodsAgo = clockOnePeriodAgo;
    clockOnePeriodAgo = board.machine().timestampQueue().clock();
    onPreparedEditsChanged();
  }

  private boolean isReceiptDue(PreparedEdit applied) {
    return applied.vote() <= clockTwoPeriodsAgo;
  }

  public void close() {
    receiptTimer.cancel();
    timer.cancel();
    setInDoubt(false);
  }

  private void setInDoubt(boolean now) {
    if (now != isInDoubt) {
      isInDoubt = now;
      counters.inDoubt().add(now ? 1 : -1);
    }
  }

  private void tick() {
    long stretchedNanos = TICK_NANOS + TICK_STRETCH * (clock.nanos() - tickDueNanos);
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    System.arraycopy(clockTicksAgo, 0, clockTicksAgo, 1, DOUBT_TICKS);
    clockTicksAgo[0] = timestampQueue.clock();
    if (!isInDoubt && hasEditInDoubt()) {
      setInDoubt(true);
      counters.doubts().increment();
    }
    if (board.canTakeEdits()) {
      resolve();
    }
    board.onHoldsChecked(
        timestampQueue.pending().limit(1).anyMatch(prepared -> isOlder(prepared, NOTICED_TICKS)));
    // A move needs up to eight syncs in a row, so a tick lasts at least as long as one.
    long stepNanos = Math.max(log.steadySyncNanos(), TICK_ROUND_TRIPS * board.roundTripNanos());
    review(Math.min(Math.max(stretchedNanos, stepNanos), MAX_TICK_NANOS));
  }

  private boolean hasEditInDoubt() {
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    return timestampQueue.isStuck()
        || timestampQueue
            .pending()
            .takeWhile(prepared -> isOlder(prepared, DOUBT_TICKS))
            .anyMatch(prepared -> boardAwaitedBy(prepared) != null);
  }

  private boolean isOlder(PreparedEdit prepared, int ticks) {
    return prepared.vote() <= clockTicksAgo[ticks];
  }

  private void resolve() {
    int rank = rankAfterSequencer();
    // Eventually the other members help, because the sequencer may be the one that cannot reach a
    // decider.
    int ticks = rank == 0 ? NOTICED_TICKS : DOUBT_TICKS;
    var due = new LinkedHashMap<String, List<MultiBoardStep.Remind>>();
    for (PreparedEdit prepared :
        board.machine().timestampQueue().all().stream()
            .takeWhile(prepared -> isOlder(prepared, ticks))
            .toList()) {
      PreparedEdit.Decider decider = prepared.decider();
      if (decider == null) {
        finishIfAbandoned(prepared);
      } else if (needsReminder(prepared)) {
        due.computeIfAbsent(decider.board(), unused -> new ArrayList<>())
            .add(reminderOf(prepared, decider));
      }
    }
    schedules
        .entrySet()
        .removeIf(one -> !due.containsKey(one.getKey()) && !one.getValue().isUnderWay());
    due.forEach(
        (decider, reminders) -> {
          var schedule = schedules.computeIfAbsent(decider, unused -> new ReminderSchedule());
          if (schedule.beginsRound(rank, board.group().view().members().size())) {
            new ReminderRound(participant.reminders(), schedule).begin(reminders);
          }
        });
  }

  private int rankAfterSequencer() {
    List<ServerId> members = board.group().view().members().stream().map(Member::server).toList();
    ServerId sequencer = board.group().sequencer();
    int distance = members.indexOf(self) - (sequencer == null ? -1 : members.indexOf(sequencer));
    return board.group().isSequencer()
        ? 0
        : Math.max(1, distance < 0 ? distance + members.size() : distance);
  }

  private boolean needsReminder(PreparedEdit prepared) {
    return !prepared.isCommitted() || (prepared.seq() != 0 && isReceiptDue(prepared));
  }

  private MultiBoardStep.Remind reminderOf(PreparedEdit prepared, PreparedEdit.Decider decider) {
    return participant
        .reminders()
        .of(prepared, isOlder(prepared, OVERDUE_TICKS) ? 0 : decider.view());
  }

  /** The entry is a fence, or this board's own part of an edit that it has decided. */
  private void finishIfAbandoned(PreparedEdit prepared) {
    if (prepared.awaitsRatification()) {
      if (finishing.add(prepared.vote())) {
        participant
            .ratifier()
            .ratify(
                requireNonNull(board.machine().decisions().find(prepared.part().id())),
                unused -> finishing.remove(prepared.vote()));
      }
    } else if (!prepared.isCommitted()
        && isOlder(prepared, OVERDUE_TICKS)
        && finishing.add(prepared.vote())) {
      counters.fencesAbandoned().increment();
      participant.multicast(
          new BoardMessage.Asked(
              new MultiBoardStep.Release(board.name(), prepared.part().id(), prepared.vote(), 0),
              board.timestamps()),
          unused -> finishing.remove(prepared.vote()));
    }
  }
}
