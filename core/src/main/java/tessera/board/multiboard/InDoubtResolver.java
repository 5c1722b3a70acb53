package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.PreparedEdit;
import tessera.board.machine.TimestampQueue;
import tessera.runtime.Clock;

/**
 * Resolves prepared edits that stay open, which happens only after a failure. Its timer runs only
 * while there are any, and it escalates with their age:
 *
 * <ul>
 *   <li>First, they are shown to watchers, and the sequencer sends reminders to their deciders.
 *   <li>Next, the reminders ask for an abort, and a fence whose reader has vanished is released.
 *   <li>Finally, every member sends reminders, and the board is <em>in doubt</em>. It may never
 *       abort unilaterally, as the decider may have committed, so it refuses requests that would
 *       only queue behind the prepared edit.
 * </ul>
 *
 * <p>A board that is {@linkplain TimestampQueue#isStuck stuck} is in doubt as well.
 */
public final class InDoubtResolver {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final int NOTICED_TICKS = 1;
  private static final int OVERDUE_TICKS = 6;
  private static final int DOUBT_TICKS = 10;
  private static final long REMINDER_NANOS = SECONDS.toNanos(1);

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final StepSender stepSender;
  private final BoardCounters counters;
  private final Clock.Timer timer;

  /**
   * The logical clock at each recent tick. Votes only increase, so this gives the age of every
   * prepared edit.
   */
  private final long[] clockTicksAgo = new long[DOUBT_TICKS + 1];

  private final Set<Long> underWay = new TreeSet<>();
  private boolean isInDoubt;

  public InDoubtResolver(
      ParticipatingBoard board,
      CommitParticipant participant,
      StepSender stepSender,
      BoardCounters counters,
      Clock clock) {
    this.board = board;
    this.participant = participant;
    this.stepSender = stepSender;
    this.counters = counters;
    this.timer = clock.timer(this::tick);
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
            .filter(prepared -> !prepared.isCommitted())
            .map(PreparedEdit::decider)
            .filter(Objects::nonNull)
            .map(PreparedEdit.Decider::board)
            .distinct()
            .toList();
  }

  /** Is called when a prepared edit may have been added or removed. */
  public void onPreparedEditsChanged() {
    setInDoubt(isInDoubt && hasEditInDoubt());
    if (!board.machine().timestampQueue().isEmpty()) {
      timer.setWithin(TICK_NANOS);
    } else if (timer.isSet()) {
      timer.cancel();
      board.onHoldsChecked(false);
    }
  }

  public void close() {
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
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    System.arraycopy(clockTicksAgo, 0, clockTicksAgo, 1, DOUBT_TICKS);
    clockTicksAgo[0] = timestampQueue.clock();
    if (!isInDoubt && hasEditInDoubt()) {
      setInDoubt(true);
      counters.doubts().increment();
    }
    if (board.canTakeEdits()) {
      // Eventually every member sends reminders, because the sequencer may be the one that cannot
      // reach a decider.
      int ticks = board.group().isSequencer() ? NOTICED_TICKS : DOUBT_TICKS;
      timestampQueue.all().stream()
          .takeWhile(prepared -> isOlder(prepared, ticks))
          .toList()
          .forEach(this::resolve);
    }
    board.onHoldsChecked(
        timestampQueue.pending().limit(1).anyMatch(prepared -> isOlder(prepared, NOTICED_TICKS)));
    onPreparedEditsChanged();
  }

  private boolean hasEditInDoubt() {
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    return timestampQueue.isStuck()
        || timestampQueue
            .pending()
            .takeWhile(prepared -> isOlder(prepared, DOUBT_TICKS))
            .anyMatch(prepared -> !prepared.isCommitted());
  }

  private boolean isOlder(PreparedEdit prepared, int ticks) {
    return prepared.vote() <= clockTicksAgo[ticks];
  }

  private void resolve(PreparedEdit prepared) {
    PreparedEdit.Decider decider = prepared.decider();
    boolean isOverdue = isOlder(prepared, OVERDUE_TICKS);
    boolean awaitsTurn = prepared.isCommitted() && prepared.seq() == 0;
    if (awaitsTurn || (decider == null && !isOverdue) || !underWay.add(prepared.vote())) {
      return;
    }
    if (decider == null) {
      counters.fencesAbandoned().increment();
      take(prepared, new MultiBoardStep.Release(board.name(), prepared.vote()));
      return;
    }
    counters.reminders().increment();
    var remind =
        new MultiBoardStep.Remind(
            decider.board(),
            prepared.part().id(),
            decider.atMillis(),
            board.name(),
            prepared.vote(),
            prepared.seq(),
            isOverdue ? 0 : decider.view());
    stepSender.send(remind, REMINDER_NANOS, given -> follow(prepared, asVerdict(given)));
  }

  /**
   * Treats a deleted decider as a release. A decider is deleted only once all that it committed has
   * been applied everywhere.
   */
  private static Answer asVerdict(Answer given) {
    return given instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD
        ? Answer.Verdict.RELEASE
        : given;
  }

  private void follow(PreparedEdit prepared, Answer given) {
    if (!(given instanceof Answer.Verdict verdict) || verdict.equals(Answer.Verdict.WAIT)) {
      underWay.remove(prepared.vote());
    } else if (verdict.equals(Answer.Verdict.RELEASE)) {
      counters.holdsDropped().add(prepared.isCommitted() ? 0 : 1);
      take(prepared, new MultiBoardStep.Release(board.name(), prepared.vote()));
    } else {
      counters.commitsLearned().increment();
      take(prepared, new MultiBoardStep.Commit(board.name(), prepared.vote(), verdict.timestamp()));
    }
  }

  private void take(PreparedEdit prepared, MultiBoardStep step) {
    participant.multicast(new BoardMessage.Asked(step), unused -> underWay.remove(prepared.vote()));
  }
}
