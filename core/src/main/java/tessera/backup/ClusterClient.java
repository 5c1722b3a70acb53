package tessera.backup;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.routing.RoutingRefusals;

/** The connection through which a backup or a restore sends requests to a cluster. */
public interface ClusterClient {
  /**
   * Answers exactly once, and never before this call returns. It retries through other servers
   * while the answer is "refused" or "unknown", so either of those answers means that it has given
   * up.
   */
  void ask(BackupRequest request, Consumer<Answer> answer);

  /** A backup must not wait for a dead server over every board's expired edits. */
  static boolean isWorthRetrying(Answer answer) {
    return answer instanceof Answer.Unknown
        || (answer instanceof Answer.Refused && !answer.equals(RoutingRefusals.historyInDoubt()));
  }
}
