package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.api.Answer;

/**
 * Holds new edits back while the rest of the cluster is behind with those that it was given: when
 * many await their outcome, and none has lately been confirmed promptly.
 *
 * <p>Sick boards must not close it on healthy ones. So one board fills only a part of it, one
 * prompt answer opens it however full it is, and while it is closed it lets probes through to find
 * one.
 */
final class InFlightLimiter {
  /** Still 40,000 edits a second for each server, where every one takes 100 ms. */
  static final int MAX_EDITS = 4096;

  static final int MAX_EDITS_PER_BOARD = MAX_EDITS / 8;
  static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);
  static final long PROBE_NANOS = MILLISECONDS.toNanos(2);

  /** Boards that share a place only count for less. */
  private static final int PLACES = 1024;

  private final int[] editsByPlace = new int[PLACES];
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

  /** Returns the place to leave. */
  int enter(String board, long nowNanos) {
    int place = board.hashCode() & (PLACES - 1);
    size += editsByPlace[place]++ < MAX_EDITS_PER_BOARD ? 1 : 0;
    nextProbeNanos = nowNanos + PROBE_NANOS;
    return place;
  }

  void leave(int place, Answer answer, long enteredNanos, long nowNanos) {
    size -= --editsByPlace[place] < MAX_EDITS_PER_BOARD ? 1 : 0;
    // An answer that took no time was remembered, and says nothing of the followers.
    long tookNanos = nowNanos - enteredNanos;
    if (answer instanceof Answer.Confirmed && tookNanos > 0 && tookNanos < PROMPT_NANOS) {
      openUntilNanos = nowNanos + PROMPT_NANOS;
    }
  }
}
