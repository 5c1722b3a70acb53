package tessera.backup;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;

/** The way to a cluster. */
public interface ClusterClient {
  /**
   * Answers once, and never within the call. It tries again through other servers while the answer
   * is "refused" or "unknown", so either of those means that it has given up.
   */
  void ask(BackupRequest request, Consumer<Answer> answer);
}
