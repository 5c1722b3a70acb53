package tessera.server.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;

/** The thread that owns one lane's {@link Service}, as other threads see it. */
public interface ServiceLane {
  /** Returns the refusal of an edit that need not be offered, or null. */
  default @Nullable Reply earlyRefusal(Request request) {
    return null;
  }

  /** Runs a client's call in a coming turn, or returns false if too many are waiting. */
  boolean offer(Consumer<Service> call);

  /**
   * Runs a task in a coming turn, ahead of clients' calls. Callers must bound the number of their
   * own tasks.
   */
  void execute(Runnable task);
}
