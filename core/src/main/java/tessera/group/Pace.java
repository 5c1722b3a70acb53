package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Spreads out the view changes that can wait, so that one server's fate starts no flush storm. */
final class Pace {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private long nextFreeNanos;

  /** Books the next free moment that is not before {@code earliestNanos}. */
  long book(long earliestNanos) {
    nextFreeNanos = Math.max(nextFreeNanos + INTERVAL_NANOS, earliestNanos);
    return nextFreeNanos;
  }
}
