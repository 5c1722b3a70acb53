package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Compares a subscription's position with what its source is known to have. The subscription is
 * delayed, until it has caught up, once the source says so or its feeds keep closing without
 * progress. Silence alone proves nothing, since the board may be idle.
 */
final class WatchLag {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final WatchCursor cursor;
  private final TimeoutQueue deadlines;
  private TimeoutQueue.@Nullable Deadline patience;
  private long dueSeq;
  private boolean isDelayed;

  WatchLag(WatchCursor cursor, TimeoutQueue deadlines) {
    this.cursor = cursor;
    this.deadlines = deadlines;
  }

  /** Forgets what the last source had, but not a delay. */
  void onFeedEnded() {
    dueSeq = 0;
  }

  void onDue(long seq) {
    dueSeq = Math.max(dueSeq, seq);
  }

  boolean isBehind() {
    return cursor.isBefore(dueSeq);
  }

  boolean isDelayed() {
    return isDelayed;
  }

  /** Returns false if it was delayed already. */
  boolean beginDelay() {
    boolean isNew = !isDelayed;
    isDelayed = true;
    return isNew;
  }

  /** Returns whether a delay has ended with this call. */
  boolean endDelayIfCaughtUp() {
    boolean ends = isDelayed && !isBehind();
    isDelayed &= !ends;
    return ends;
  }

  /** Runs the action in a few seconds, unless it is awaited already or the wait is stopped. */
  void awaitProgress(Runnable overdue) {
    if (patience == null) {
      patience = deadlines.after(PATIENCE_NANOS, overdue);
    }
  }

  void stopAwaiting() {
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
  }
}
