package tessera.board.multiboard;

import java.util.List;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;

/**
 * Reminds one decider of the prepared edits that wait for it, and acts on its verdicts.
 *
 * <p>The oldest edit goes first, and alone. The others follow only if it gets a verdict, and only
 * if their coordinators have not dealt with them in the meantime. A decider that is unreachable or
 * merely late thus gets one reminder, however many edits wait.
 */
final class ReminderRound {
  private final Reminders sender;
  private final ReminderSchedule schedule;
  private int unanswered;

  ReminderRound(Reminders sender, ReminderSchedule schedule) {
    this.sender = sender;
    this.schedule = schedule;
  }

  void begin(List<MultiBoardStep.Remind> oldestFirst) {
    sender.send(
        oldestFirst.get(0),
        given -> {
          if (Reminders.isFinal(given)) {
            sendAll(oldestFirst.stream().skip(1).filter(sender::isStillNeeded).toList());
          } else {
            schedule.onRoundEnded(given instanceof Answer.Verdict);
          }
        });
  }

  private void sendAll(List<MultiBoardStep.Remind> reminders) {
    unanswered = reminders.size() + 1;
    reminders.forEach(reminder -> sender.send(reminder, unused -> countDown()));
    countDown();
  }

  private void countDown() {
    if (--unanswered == 0) {
      schedule.onRoundEnded(true);
    }
  }
}
