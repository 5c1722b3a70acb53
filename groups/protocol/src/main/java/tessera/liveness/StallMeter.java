package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Adds up the time for which this server has lately stood still or waited for its disk. It only
 * informs operators. Such stalls can be too short for a suspicion, and still delay every edit.
 */
final class StallMeter {
  /** A planner does not notice a shorter one. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  /** A server that loses this much of its last two windows is stalling. */
  private static final long LIMIT_NANOS = MILLISECONDS.toNanos(500);

  private long window;
  private long presentNanos;
  private long previousNanos;

  /** Takes the delay of a tick that was due after {@code tickNanos}, and the oldest write's age. */
  void onTick(long nowNanos, long tickNanos, long lateNanos, long writeNanos) {
    roll(nowNanos);
    if (lateNanos >= MIN_STALL_NANOS) {
      presentNanos += lateNanos;
    } else if (writeNanos >= MIN_STALL_NANOS) {
      presentNanos += tickNanos;
    }
  }

  boolean isStalling(long nowNanos) {
    roll(nowNanos);
    return presentNanos + previousNanos >= LIMIT_NANOS;
  }

  private void roll(long nowNanos) {
    long now = nowNanos / WINDOW_NANOS;
    if (now != window) {
      previousNanos = now == window + 1 ? presentNanos : 0;
      presentNanos = 0;
      window = now;
    }
  }
}
