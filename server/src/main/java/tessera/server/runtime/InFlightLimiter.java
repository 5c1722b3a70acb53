package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.api.Answer;

/**
 * Holds back new edits while the rest of the cluster is behind with those already admitted: that
 * is, when many await their outcome and none has recently been confirmed promptly.
 *
 * <p>Unhealthy boards must not block healthy ones. So one board can fill only a part of the limit,
 * one prompt answer opens the limiter however full it is, and while it is closed it lets probes
 * through to find such an answer.
 */
final class InFlightLimiter {
  /** This still allows 40,000 edits a second per server when each takes 100 ms. */
  static final int MAX_EDITS = 4096;

  static final int MAX_EDITS_PER_BOARD = MAX_EDITS / 8;
  static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);
  static final long PROBE_NANOS = MILLISECONDS.toNanos(2);

  /**
   * Boards are hashed into this many buckets. A collision only makes their edits count for less.
   */
  private static final int BUCKETS = 1024;

  private final int[] editsByBucket = new int[BUCKETS];
  private int size;
  private long openUntilNanos;
  private long nextProbeNanos;

  int size() {
    return size;
  }

  /** Zero if an edit may enter now. An answer may open it sooner. */
  long opensInNanos(long nowNanos) {
    boolean isOpen = size < MAX_EDITS || nowNanos < openUntilNanos;
    return isOpen ? 0 : Math.max(0, nextProbeNanos - nowNanos);
  }

  /** Counts an edit as in flight, and returns the bucket to pass to {@link #leave}. */
  int enter(String board, long nowNanos) {
    int bucket = board.hashCode() & (BUCKETS - 1);
    size += editsByBucket[bucket]++ < MAX_EDITS_PER_BOARD ? 1 : 0;
    nextProbeNanos = nowNanos + PROBE_NANOS;
    return bucket;
  }

  void leave(int bucket, Answer answer, long enteredNanos, long nowNanos) {
    size -= --editsByBucket[bucket] < MAX_EDITS_PER_BOARD ? 1 : 0;
    // An instant answer came from the deduplication table, and says nothing about the followers.
    long tookNanos = nowNanos - enteredNanos;
    if (answer instanceof Answer.Confirmed && tookNanos > 0 && tookNanos < PROMPT_NANOS) {
      openUntilNanos = nowNanos + PROMPT_NANOS;
    }
  }
}
