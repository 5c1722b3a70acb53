package tessera.server.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.server.audit.AuditLog;

/** The thread that owns a {@link Service}, as other threads see it. */
public interface ServiceThread {
  /** False while the server is still reading its log. */
  boolean hasStarted();

  /**
   * Returns the pacing interval, for which it pays to batch work under high load. It is usually 0.
   * Any thread may call this.
   */
  long pacingNanos();

  /** Returns whether events should wait to share their writes. Any thread may call this. */
  default boolean batchesEvents() {
    return pacingNanos() > 0;
  }

  /** Returns the refusal of an edit that need not be offered, or null. Any thread may call this. */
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

  /** Runs a task when the current turn has ended. Only the service's thread may call this. */
  void afterTurn(Runnable task);

  /** Only the service's thread may call this. */
  Metrics metrics();

  /** Only the service's thread may call this. */
  AuditLog auditLog();
}
