package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spreads out the view changes that can wait, so that one server's fate starts no flush storm. They
 * go in bursts, since changes that go together share their datagrams and syncs.
 */
final class Pace {
  private static final int BURST = 32;
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  private long burstNanos;
  private int booked = BURST;

  /** Books a place in the next burst that has one. */
  long book(long nowNanos) {
    if (booked == BURST || burstNanos < nowNanos) {
      burstNanos = Math.max(burstNanos + INTERVAL_NANOS, nowNanos);
      booked = 0;
    }
    booked++;
    return burstNanos;
  }
}
