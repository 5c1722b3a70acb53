package tessera.control;

import tessera.api.Answer;
import tessera.directory.DirectoryChange;

/** An operator's command that has yet to be answered, as its steps see it. */
interface OpenCommand {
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
}
