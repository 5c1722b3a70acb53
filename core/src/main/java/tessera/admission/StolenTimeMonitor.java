package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Notices when a hypervisor withholds much of the server's processor. Such a spell lasts for
 * seconds, and within it the server may stand still for longer than the failure detector allows. A
 * server that has passed its tokens on by then costs no view change. See
 * journal/runs/full-size-again.md.
 */
public final class StolenTimeMonitor {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** A busy machine on a healthy host loses up to a fifth of its time. */
  private static final double STARVED_SHARE = 0.3;

  private final LongSupplier stolenNanos;
  private long windowStartNanos = -1;
  private long stolenNanosBefore;
  private double share;

  public StolenTimeMonitor(LongSupplier stolenNanos) {
    this.stolenNanos = stolenNanos;
  }

  /** Returns whether much of the last second or so was stolen. It is cheap to call in each turn. */
  public boolean isStarved(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (windowStartNanos < 0 || elapsedNanos >= WINDOW_NANOS) {
      long totalNanos = stolenNanos.getAsLong();
      if (windowStartNanos >= 0) {
        share = (share + (double) (totalNanos - stolenNanosBefore) / elapsedNanos) / 2;
      }
      windowStartNanos = nowNanos;
      stolenNanosBefore = totalNanos;
    }
    return share >= STARVED_SHARE;
  }
}
