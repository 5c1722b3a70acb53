package tessera.sim.world;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

/** Drops what comes faster than a rate, as a firewall's limit does. */
public final class Policer {
  private static final long BURST_NANOS = 100 * MILLIS;

  private final long bytesPerSecond;
  private long spentUntilNanos;

  public Policer(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public boolean admits(int bytes, long nowNanos) {
    long untilNanos =
        Math.max(spentUntilNanos, nowNanos - BURST_NANOS) + bytes * SECONDS / bytesPerSecond;
    if (untilNanos > nowNanos) {
      return false;
    }
    spentUntilNanos = untilNanos;
    return true;
  }
}
