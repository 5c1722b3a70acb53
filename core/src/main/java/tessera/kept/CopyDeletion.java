package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/**
 * Ends the deletion of a kept copy by striking it off the directory's record. Its server may fail
 * before it has reported the deletion, or may have been removed and be off for good.
 */
public record CopyDeletion(DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
  /** A deletion needs no directory, so it waits no longer than this for one. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  private static final String UNLISTED =
      " is no longer listed. Its server is removed and did not answer, so its disk may still have it";

  /** Returns the deadline for the copy's server, which leaves time for the directory. */
  long deadlineOfServer(long deadlineNanos) {
    return deadlineNanos - Math.min(PATIENCE_NANOS, (deadlineNanos - clock.nanos()) / 4);
  }

  void conclude(String name, Answer ofServer, long deadlineNanos, Consumer<Answer> answer) {
    if (ofServer instanceof Answer.Invalid) {
      answer.accept(ofServer);
      return;
    }
    boolean isDeleted = ofServer instanceof Report;
    directory.submit(
        new DirectoryChange.ForgetCopy(name, isDeleted),
        Math.min(deadlineNanos, clock.nanos() + PATIENCE_NANOS),
        outcome ->
            answer.accept(
                !isDeleted && outcome instanceof Answer.Confirmed
                    ? new Report.Accepted(name + UNLISTED)
                    : ofServer));
  }
}
