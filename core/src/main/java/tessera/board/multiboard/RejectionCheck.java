package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;

/**
 * Asks the voters whether a multi-board edit is committed there, for a decider that has lost
 * entries. Those may have committed the edit, and "rejected" says that it is applied nowhere.
 */
public final class RejectionCheck {
  private static final long INQUIRY_NANOS = SECONDS.toNanos(1);

  /** What the voters have said. */
  public enum Finding {
    NOT_COMMITTED,
    SILENT_VOTER,
    /** A voter has forgotten whether it has applied the edit, since its client has settled it. */
    SETTLED,
    COMMITTED
  }

  private final Consumer<Finding> done;
  private Finding finding = Finding.NOT_COMMITTED;
  private int unanswered;

  public RejectionCheck(Consumer<Finding> done) {
    this.done = done;
  }

  public void begin(BoardMessage.Edit edit, List<Request.Part> others, StepSender stepSender) {
    unanswered = others.size();
    for (Request.Part part : others) {
      stepSender.send(
          new MultiBoardStep.Inquire(part.board(), edit.id(), edit.fingerprint()),
          INQUIRY_NANOS,
          this::onAnswer);
    }
  }

  private void onAnswer(Answer given) {
    if (given.equals(MultiBoardStep.Inquire.SETTLED)) {
      finding = finding == Finding.COMMITTED ? finding : Finding.SETTLED;
    } else if (given instanceof Answer.Reached) {
      finding = Finding.COMMITTED;
    } else if (finding == Finding.NOT_COMMITTED
        && !BoardRefusals.saysPurged(given)
        && !given.equals(Answer.Verdict.RELEASE)) {
      finding = Finding.SILENT_VOTER;
    }
    if (--unanswered == 0) {
      done.accept(finding);
    }
  }
}
