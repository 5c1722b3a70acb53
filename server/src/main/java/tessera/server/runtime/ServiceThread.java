package tessera.server.runtime;

import java.util.List;
import tessera.api.Request;
import tessera.base.Metrics;
import tessera.server.audit.AuditLog;

/**
 * The threads that own a server's services, as the gateway sees them. Every lane answers for the
 * whole server, and what is offered here goes to the first.
 */
public interface ServiceThread extends ServiceLane {
  /** False while the server is still reading its log. */
  boolean hasStarted();

  /**
   * Returns the pacing interval, for which it pays to batch work under high load. It is usually 0.
   * Any thread may call this.
   */
  long pacingNanos();

  /** Returns how long events should wait to share their writes. Any thread may call this. */
  default long eventDelayNanos() {
    return pacingNanos();
  }

  default List<? extends ServiceLane> lanes() {
    return List.of(this);
  }

  /** Returns the lane that serves a board with the least work. Any thread may call this. */
  default ServiceLane laneFor(String board) {
    return this;
  }

  /** Returns the lane that serves a request with the least work. Any thread may call this. */
  default ServiceLane laneFor(Request request) {
    return this;
  }

  /** Runs a task when the current turn of the lane that calls this has ended. */
  void afterTurn(Runnable task);

  /** Only the first lane may call this. */
  Metrics metrics();

  /** Only the first lane may call this. */
  AuditLog auditLog();
}
