package tessera.backup;

import tessera.api.Answer;

/** Ends a backup or a restore. The message is for the operator. */
public class BackupException extends RuntimeException {
  /** The cluster has no boards, and can never take this backup. Nothing was written to it. */
  public static final class UsedCluster extends BackupException {
    UsedCluster(String message) {
      super(message);
    }
  }

  public BackupException(String message) {
    super(message);
  }

  /** Returns the answer if it has the expected type, and otherwise throws. */
  public static <T extends Answer> T expect(Class<T> kind, Answer answer, String subject) {
    if (kind.isInstance(answer)) {
      return kind.cast(answer);
    }
    throw new BackupException(explain(answer, subject));
  }

  static String explain(Answer failure, String subject) {
    if (failure instanceof Answer.Invalid invalid) {
      return invalid.message();
    } else if (failure instanceof Answer.Refused refused) {
      return "gave up waiting for " + subject + ": " + refused.message();
    } else if (failure instanceof Answer.Unknown unknown) {
      return "gave up waiting for " + subject + ": " + unknown.message();
    }
    return subject + " gave an unexpected answer: " + failure;
  }
}
