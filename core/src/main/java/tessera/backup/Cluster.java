package tessera.backup;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Archival;

/** The way to a cluster. */
public interface Cluster {
  /**
   * Answers once, and never within the call. It tries again through other servers while the answer
   * is "refused" or "unknown", so either of those means that it has given up.
   */
  void ask(Archival request, Consumer<Answer> answer);
}
