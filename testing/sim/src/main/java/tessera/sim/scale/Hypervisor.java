package tessera.sim.scale;

import java.util.SplittableRandom;

/** Withholds a share of one machine's time, in stalls of exponentially distributed length. */
final class Hypervisor {
  private final double meanStallNanos;
  private final double meanRunNanos;
  private final SplittableRandom random;
  private long stallBeginsNanos;
  private long stallEndsNanos;
  private long stolenNanos;

  Hypervisor(int stolenPercent, long meanStallNanos, long nowNanos, SplittableRandom random) {
    this.meanStallNanos = (double) meanStallNanos;
    this.meanRunNanos = this.meanStallNanos * (100 - stolenPercent) / stolenPercent;
    this.random = random;
    this.stallBeginsNanos = nowNanos;
    this.stallEndsNanos = nowNanos;
  }

  boolean isWithholdingAt(long nanos) {
    while (nanos >= stallEndsNanos) {
      stolenNanos += stallEndsNanos - stallBeginsNanos;
      stallBeginsNanos = stallEndsNanos + (long) (meanRunNanos * random.nextExponential());
      stallEndsNanos = stallBeginsNanos + (long) (meanStallNanos * random.nextExponential());
    }
    return nanos >= stallBeginsNanos;
  }

  long stolenNanos() {
    return stolenNanos;
  }
}
