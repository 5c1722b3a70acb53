package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.PreparedEdit;

/**
 * Reminds one decider of the prepared edits that wait for it, and acts on its verdicts.
 *
 * <p>The oldest edit goes first, and alone. The others follow only if it gets a verdict, and only
 * if their coordinators have not dealt with them in the meantime. A decider that is unreachable or
 * merely late thus gets one reminder, however many edits wait.
 */
final class ReminderRound {
  private static final long REMINDER_NANOS = SECONDS.toNanos(1);

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final StepSender stepSender;
  private final BoardCounters counters;
  private final ReminderSchedule schedule;
  private int unanswered;

  ReminderRound(
      ParticipatingBoard board,
      CommitParticipant participant,
      StepSender stepSender,
      BoardCounters counters,
      ReminderSchedule schedule) {
    this.board = board;
    this.participant = participant;
    this.stepSender = stepSender;
    this.counters = counters;
    this.schedule = schedule;
  }

  void begin(List<MultiBoardStep.Remind> oldestFirst) {
    send(
        oldestFirst.get(0),
        given -> {
          if (isFinal(given)) {
            sendAll(oldestFirst.stream().skip(1).filter(this::isStillNeeded).toList());
          } else {
            schedule.onRoundEnded(given instanceof Answer.Verdict);
          }
        });
  }

  private void sendAll(List<MultiBoardStep.Remind> reminders) {
    unanswered = reminders.size() + 1;
    reminders.forEach(reminder -> send(reminder, unused -> countDown()));
    countDown();
  }

  private void countDown() {
    if (--unanswered == 0) {
      schedule.onRoundEnded(true);
    }
  }

  /** Passes on the decider's answer once this board has acted on it. */
  private void send(MultiBoardStep.Remind reminder, Consumer<Answer> done) {
    counters.reminders().increment();
    stepSender.send(reminder, REMINDER_NANOS, given -> follow(reminder, asVerdict(given), done));
  }

  private void follow(MultiBoardStep.Remind reminder, Answer given, Consumer<Answer> done) {
    if (!isFinal(given) || !isStillNeeded(reminder)) {
      done.accept(given);
      return;
    }
    long vote = reminder.vote();
    MultiBoardStep step;
    if (given.equals(Answer.Verdict.RELEASE)) {
      counters.holdsDropped().add(reminder.seq() == 0 ? 1 : 0);
      step = new MultiBoardStep.Release(board.name(), reminder.id(), vote, 0);
    } else {
      counters.commitsLearned().increment();
      step =
          new MultiBoardStep.Commit(
              board.name(), reminder.id(), vote, ((Answer.Verdict) given).timestamp());
    }
    participant.multicast(
        new BoardMessage.Asked(step, board.timestamps()), unused -> done.accept(given));
  }

  /** Returns whether the edit is still in the state that the reminder describes. */
  private boolean isStillNeeded(MultiBoardStep.Remind reminder) {
    PreparedEdit now =
        board.canTakeEdits()
            ? board.machine().timestampQueue().find(reminder.vote(), reminder.id())
            : null;
    return now != null && (reminder.seq() != 0 || !now.isCommitted());
  }

  private static boolean isFinal(Answer given) {
    return given instanceof Answer.Verdict && !given.equals(Answer.Verdict.WAIT);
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
}
