package tessera.board;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.runtime.Clock;

/**
 * The values of a board's logical clock that this replica has observed during the last ten minutes.
 * The minutes are measured by the monotonic clock, so they have really passed, whatever the wall
 * clocks did.
 *
 * <p>It is not replicated, and a restart or a snapshot clears it. That only makes the board keep
 * outcomes for longer.
 */
final class TickHistory {
  /**
   * Five minutes in which a client may resend, and five in which the last resend is still fresh.
   */
  private static final long AGE_NANOS = MINUTES.toNanos(10);

  /** There is at most one sample for each such period, and so there are at most 61. */
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  private record Sample(long reachedByNanos, long tick) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(1);
  private final Clock clock;
  private long periodEndNanos;
  private long latestTick;
  private long agedTick;

  TickHistory(Clock clock) {
    this.clock = clock;
  }

  /**
   * The state was replaced. After an accepted loss, the new one may count its ticks differently.
   */
  void clear() {
    samples.clear();
    agedTick = 0;
    latestTick = 0;
  }

  void record(long tick) {
    long nowNanos = clock.nanos();
    if (nowNanos >= periodEndNanos) {
      samples.add(new Sample(periodEndNanos, latestTick));
      periodEndNanos = (nowNanos / PERIOD_NANOS + 1) * PERIOD_NANOS;
      // The age is a whole number of periods, so a sample reaches it only when a period ends.
      while (!samples.isEmpty() && nowNanos - samples.element().reachedByNanos() >= AGE_NANOS) {
        agedTick = samples.remove().tick();
      }
    }
    latestTick = tick;
  }

  /**
   * A tick that had been reached ten minutes before the last {@link #record}; 0 if none is known.
   */
  long agedTick() {
    return agedTick;
  }
}
