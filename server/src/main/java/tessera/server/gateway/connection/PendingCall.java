package tessera.server.gateway.connection;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.routing.TimeoutQueue;

/**
 * A call that its event loop owes an answer for. The service keeps deadlines too, and gives better
 * reasons, but its thread can be held up for seconds while a server starts. So the loop keeps a
 * slightly later one, and whichever answer the loop has first is the only one.
 */
public final class PendingCall {
  /** Told on the loop that time is up. */
  interface Expiry {
    /** Unless {@code wasTaken}, the service has not seen the call and never will. */
    void onExpired(boolean wasTaken);
  }

  /** Of the time that was kept for the way back, the service's own answer may use this much. */
  private static final long MAX_GRACE_MILLIS = 100;

  private final long issuedNanos = System.nanoTime();
  private final TimeoutQueue.Deadline deadline;

  /** Set by the service as it takes the call, or by the loop as it withdraws it. */
  private final AtomicBoolean claimed = new AtomicBoolean();

  /** Owned by the loop. */
  private boolean answered;

  PendingCall(EventLoopTimeouts timeouts, long timeoutMillis, Expiry expiry) {
    deadline =
        timeouts.after(
            issuedNanos,
            timeoutMillis + Math.min(timeoutMillis / 20, MAX_GRACE_MILLIS),
            () -> {
              answered = true;
              expiry.onExpired(claimed.getAndSet(true));
            });
  }

  long waitedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - issuedNanos);
  }

  /** On the service's thread. If false, the client was told that the call had no effect. */
  public boolean take() {
    return !claimed.getAndSet(true);
  }

  /** On the loop. If false, the client has had its answer. */
  public boolean redeem() {
    deadline.cancel();
    boolean first = !answered;
    answered = true;
    return first;
  }
}
