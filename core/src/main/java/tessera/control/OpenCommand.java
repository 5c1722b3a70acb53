package tessera.control;

import java.util.List;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.directory.DirectoryChange;

/** An operator's command that has yet to be answered, as its steps see it. */
public interface OpenCommand {
  long deadlineNanos();

  /**
   * Submits a change, and continues once both the directory and the mirror have it. If it fails,
   * the operator is answered.
   */
  void change(DirectoryChange change, Runnable then);

  /** Sets what the operator is told, as an unknown outcome, if the time runs out from now on. */
  void onTimeoutSay(String message);

  /** Runs the step again shortly, unless the command has been answered by then. */
  void retry(Runnable step);

  /** Answers the operator. Only the first answer counts. */
  void finish(Answer answer);

  default void refuse(String why) {
    finish(new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why));
  }

  default void refuseUnknown(List<ServerId> servers) {
    finish(
        new Answer.Invalid(
            Answer.Invalid.Reason.NO_SUCH_SERVER, "there is no server " + servers.get(0)));
  }
}
