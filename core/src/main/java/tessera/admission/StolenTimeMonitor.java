package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Measures the share of the server's time that a hypervisor withholds. A small share is averaged
 * over several seconds, since the stalls come at random. A large one is reported at once: the
 * server may then stand still for longer than the failure detector allows, and one that has passed
 * its tokens on by then costs no view change. See journal/decisions/limping-servers.md.
 */
public final class StolenTimeMonitor {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

  private static final double LARGE_SHARE = 0.3;
  private static final int AVERAGED_WINDOWS = 8;

  private final LongSupplier stolenNanos;
  private long windowStartNanos = -1;
  private long stolenNanosBefore;
  private double recentShare;
  private double lastingShare;

  public StolenTimeMonitor(LongSupplier stolenNanos) {
    this.stolenNanos = stolenNanos;
  }

  /** Returns the percentage that is being stolen. It is cheap to call in each turn. */
  public int percentAt(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (windowStartNanos < 0 || elapsedNanos >= WINDOW_NANOS) {
      long totalNanos = stolenNanos.getAsLong();
      if (windowStartNanos >= 0) {
        double share = Math.min(1, (double) (totalNanos - stolenNanosBefore) / elapsedNanos);
        recentShare += (share - recentShare) / 2;
        lastingShare += (share - lastingShare) / AVERAGED_WINDOWS;
      }
      windowStartNanos = nowNanos;
      stolenNanosBefore = totalNanos;
    }
    return (int) Math.round(100 * (recentShare >= LARGE_SHARE ? recentShare : lastingShare));
  }
}
