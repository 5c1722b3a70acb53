package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Clock;

/**
 * Keeps a group whose messages are expensive to apply from holding up its whole server. A replica
 * stops delivering when it has used up a slice of time, and waits for its next turn. Such replicas
 * take their turns in order, with a rest after each, so that the other groups and the heartbeats
 * get a third of the time.
 */
public final class DeliveryPacer {
  /** Ordinary messages never fill a slice. A single message may take longer, and is not cut. */
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(50);

  /**
   * The limit after one long slice, which also looks long if the process was paused in the middle
   * of it.
   */
  private static final long MAX_REST_NANOS = MILLISECONDS.toNanos(500);

  /** How long one replica's replay may hold up the start of its server. */
  private static final long REPLAY_NANOS = MILLISECONDS.toNanos(2_000);

  private final Clock clock;
  private long bookedUntilNanos;

  // What the deliveries of this turn have taken: in the latest slice, and before it.
  private long latestSliceNanos;
  private long earlierSlicesNanos;

  public DeliveryPacer(Clock clock) {
    this.clock = clock;
  }

  /** Returns the start of a slice, for {@link #overrunSince}. */
  public long beginSlice() {
    earlierSlicesNanos += latestSliceNanos;
    latestSliceNanos = 0;
    return clock.stopwatchNanos();
  }

  /** Returns how long the slice has taken if it is used up, and otherwise 0. */
  public long overrunSince(long start) {
    latestSliceNanos = clock.stopwatchNanos() - start;
    return latestSliceNanos > SLICE_NANOS ? latestSliceNanos : 0;
  }

  void beginTurn() {
    earlierSlicesNanos = 0;
    latestSliceNanos = 0;
  }

  /**
   * Returns whether the remaining steps must wait for the next turn. Many replicas that each stay
   * within their slice would otherwise keep the server from sending heartbeats.
   */
  boolean isTurnSpent() {
    return earlierSlicesNanos + latestSliceNanos > SLICE_NANOS;
  }

  /** Returns whether a replay that began at this {@link #beginSlice} may go on without a rest. */
  public boolean mayReplaySince(long start) {
    return clock.stopwatchNanos() - start < REPLAY_NANOS;
  }

  /**
   * Returns when a replica whose slice took this long may deliver again.
   *
   * @param previousNanos what its slice before took, or 0 if that was not used up
   */
  public long bookAfter(long sliceNanos, long previousNanos) {
    // Two long slices in a row are no accident. The members do not rest at the same time, so they
    // must rest for most of it if another group's messages are to get through.
    long bothNanos = Math.min(sliceNanos, previousNanos);
    long restNanos =
        bothNanos > MAX_REST_NANOS ? 3 * bothNanos : Math.min(sliceNanos / 2, MAX_REST_NANOS);
    bookedUntilNanos = Math.max(bookedUntilNanos, clock.nanos()) + sliceNanos + restNanos;
    return bookedUntilNanos;
  }
}
