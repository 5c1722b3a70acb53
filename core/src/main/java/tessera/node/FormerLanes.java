package tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.runtime.Clock;

/**
 * Finds out when the replicas of a lost disk have been rebuilt with their histories, if this server
 * was replaced meanwhile or has fewer lanes now. That happens on other lanes or servers, and the
 * rosters do not show its end, so it asks for the fleet's status, as a drain does.
 */
final class FormerLanes {
  /** Runs an operator's command, and answers exactly once. */
  interface Commands {
    void submit(Command command, long deadlineNanos, Consumer<Answer> answer);
  }

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long PAUSE_NANOS = SECONDS.toNanos(2);

  private final Commands directory;
  private final Clock clock;
  private boolean areMadeGood = true;
  private boolean isAsking;

  /**
   * Whether a copy has been found lacking since the last question, whose answer may not show it.
   */
  private boolean hasNews;

  FormerLanes(Commands directory, Clock clock) {
    this.directory = directory;
    this.clock = clock;
  }

  boolean areMadeGood() {
    return areMadeGood;
  }

  void onCopyLacking() {
    areMadeGood = false;
    hasNews = true;
  }

  /**
   * Asks, if there is a need, and calls back when they are made good or it is time to ask again.
   */
  void inquire(Runnable then) {
    if (!areMadeGood && !isAsking) {
      isAsking = true;
      hasNews = false;
      directory.submit(
          new Command.Status(), clock.nanos() + TIMEOUT_NANOS, answer -> onAnswer(answer, then));
    }
  }

  private void onAnswer(Answer answer, Runnable then) {
    areMadeGood = !hasNews && answer instanceof Report.Fleet status && status.hasAllCopies();
    clock
        .timer(
            () -> {
              isAsking = false;
              then.run();
            })
        .setAfter(areMadeGood ? 0 : PAUSE_NANOS);
  }
}
