package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;

/**
 * Asks the voters whether a rejection is true, before a decider that has lost entries gives it to a
 * client. The lost entries may have committed the edit, and "rejected" says that it is applied
 * nowhere.
 */
public final class RejectionCheck {
  private static final long INQUIRY_NANOS = SECONDS.toNanos(1);

  private final Answer ifCommitted;
  private final Consumer<Answer> answer;
  private Answer result;
  private boolean isCommitted;
  private int unanswered;

  /** Prepares a check whose answer is "unknown" if a silent voter leaves it open. */
  public RejectionCheck(Answer.Rejected rejection, Answer ifCommitted, Consumer<Answer> answer) {
    this.result = rejection;
    this.ifCommitted = ifCommitted;
    this.answer = answer;
  }

  public void begin(EditId id, List<Request.Part> others, StepSender stepSender) {
    unanswered = others.size();
    for (Request.Part part : others) {
      stepSender.send(
          new MultiBoardStep.Inquire(part.board(), id),
          INQUIRY_NANOS,
          given -> onAnswer(part.board(), given));
    }
  }

  private void onAnswer(String voter, Answer given) {
    boolean isGone =
        given instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD;
    if (given instanceof Answer.Reached) {
      isCommitted = true;
    } else if (!isGone && !given.equals(Answer.Verdict.RELEASE)) {
      result = new Answer.Unknown("board " + voter + " has not said whether it applied its part");
    }
    if (--unanswered == 0) {
      answer.accept(isCommitted ? ifCommitted : result);
    }
  }
}
