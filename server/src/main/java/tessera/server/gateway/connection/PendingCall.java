package tessera.server.gateway.connection;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.routing.TimeoutQueue;
import tessera.server.gateway.timing.EditStopwatch;
import tessera.server.gateway.timing.EditTimes;

/**
 * A call that its event loop has yet to answer. The service enforces deadlines too, and gives
 * better reasons, but its thread can be blocked for seconds while a server starts. So the loop
 * keeps a slightly later deadline, and sends only the first answer that it has.
 */
public final class PendingCall extends TimeoutQueue.Deadline {
  /** Is called on the event loop when the deadline passes. */
  public interface Expiry {
    /** Unless {@code wasTaken}, the service has not seen the call and never will. */
    void onExpired(boolean wasTaken);
  }

  /**
   * The service's own answer may use this much of the time that was reserved for the return trip.
   */
  private static final long MAX_GRACE_MILLIS = 100;

  private static final AtomicIntegerFieldUpdater<PendingCall> CLAIMED =
      AtomicIntegerFieldUpdater.newUpdater(PendingCall.class, "claimed");

  private final long issuedNanos = System.nanoTime();
  private final long timeoutMillis;
  private final Expiry expiry;

  /** Set by the service as it takes the call, or by the loop as it withdraws it. */
  private volatile int claimed;

  /** Owned by the loop. */
  private boolean answered;

  /** It is null unless the call is an edit. */
  private @Nullable EditStopwatch stopwatch;

  PendingCall(EventLoopTimeouts timeouts, long timeoutMillis, Expiry expiry) {
    this.timeoutMillis = timeoutMillis;
    long graceMillis = Math.min(timeoutMillis / 20, MAX_GRACE_MILLIS);
    this.expiry = expiry;
    timeouts.schedule(this, issuedNanos, timeoutMillis + graceMillis);
  }

  @Override
  protected void onDue() {
    answered = true;
    expiry.onExpired(!take());
  }

  void time(Request.Edit edit, EditTimes times, long socketMillis) {
    stopwatch = new EditStopwatch(times, edit, issuedNanos, socketMillis);
  }

  @Nullable EditStopwatch stopwatch() {
    return stopwatch;
  }

  long timeoutMillis() {
    return timeoutMillis;
  }

  long waitedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - issuedNanos);
  }

  /**
   * Claims the call, on the service's thread. If this returns false, the client was told that the
   * call had no effect.
   */
  public boolean take() {
    return claimed == 0 && CLAIMED.compareAndSet(this, 0, 1);
  }

  /**
   * Claims the right to answer, on the event loop. If this returns false, the client already has an
   * answer.
   */
  public boolean claimAnswer() {
    cancel();
    if (stopwatch != null) {
      stopwatch.onBack(System.nanoTime());
    }
    boolean first = !answered;
    answered = true;
    return first;
  }
}
