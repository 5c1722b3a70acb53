package tessera.server.runtime;

import java.util.function.Consumer;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;

/** The thread that owns a {@link Service}, as other threads see it. */
public interface ServiceThread {
  /** False while the server is still reading its log. */
  boolean hasStarted();

  /** For how long it pays to let work gather, as so much is arriving; mostly 0. From any thread. */
  long beatNanos();

  /** Runs a client's call in a coming turn, or returns false if too many are waiting. */
  boolean offer(Consumer<Service> call);

  /** The same for the call that submits an edit, which waits in the {@link #admissionQueue}. */
  boolean offer(Request.Edit edit, Consumer<Service> call);

  AdmissionQueue admissionQueue();

  /** Runs a task in a coming turn, ahead of clients' calls. Its callers bound their own number. */
  void execute(Runnable task);

  /** Runs a task when the current turn has ended. Only from the thread itself. */
  void afterTurn(Runnable task);

  /** Only from the thread itself. */
  Metrics metrics();
}
