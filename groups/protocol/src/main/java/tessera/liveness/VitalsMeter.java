package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Keeps this server's {@link Vitals} as moving averages of the failure detector's ticks. */
final class VitalsMeter {
  private static final long AVERAGED_NANOS = MILLISECONDS.toNanos(1_000);

  /** One long turn or one long write, as in a pause, must not outweigh all that came before. */
  private static final long LONGEST_SAMPLE_NANOS = MILLISECONDS.toNanos(250);

  /** A heartbeat has one byte for it. */
  private static final int MAX_DISK_MILLIS = 127;

  private static final long LATE_WRITE_NANOS = MILLISECONDS.toNanos(15);

  /** Writes that each take two ticks may be seen late at only half of them. */
  private static final double LATE_SHARE = 0.4;

  /**
   * An event loop that shares full processors may seem to have time, since the other threads are
   * what is behind. Batching frees more of a processor than of a loop, so they count for less.
   */
  private static final int PROCESSOR_DISCOUNT = 20;

  private long sampledNanos;
  private long busyNanosBefore;
  private double busyShare;
  private double writeNanos;
  private double tickDelayNanos;
  private double lateWriteShare;
  private long pendingNanosBefore;
  private boolean hasLateWrites;
  private int processorPercent;
  private int stolenPercent;
  private Vitals vitals = Vitals.IDLE;

  /** Takes the tick's delay, the event loop's total working time, and the oldest write's age. */
  void onTick(long nowNanos, long delayNanos, long busyNanos, long pendingNanos) {
    long elapsedNanos = nowNanos - sampledNanos;
    if (elapsedNanos <= 0) {
      return;
    }
    double weight = (double) Math.min(elapsedNanos, LONGEST_SAMPLE_NANOS) / AVERAGED_NANOS;
    double share = Math.min(1, (double) (busyNanos - busyNanosBefore) / elapsedNanos);
    busyShare += weight * (share - busyShare);
    writeNanos += weight * (Math.min(pendingNanos, LONGEST_SAMPLE_NANOS) - writeNanos);
    // Threads that wait for a processor make writes look late too, and they delay the ticks.
    tickDelayNanos += weight * (Math.min(delayNanos, LONGEST_SAMPLE_NANOS) - tickDelayNanos);
    boolean isLate = pendingNanos >= LATE_WRITE_NANOS + 4 * tickDelayNanos;
    lateWriteShare += weight * ((isLate ? 1 : 0) - lateWriteShare);
    if (pendingNanos < pendingNanosBefore + elapsedNanos) {
      hasLateWrites = lateWriteShare > LATE_SHARE;
    }
    pendingNanosBefore = pendingNanos;
    sampledNanos = nowNanos;
    busyNanosBefore = busyNanos;
    vitals =
        new Vitals(
            (int) Math.max(Math.round(100 * busyShare), processorPercent - PROCESSOR_DISCOUNT),
            (int) Math.min(MAX_DISK_MILLIS, writeNanos / 1e6),
            stolenPercent);
  }

  void setProcessors(int busyPercent, int stolenPercent) {
    this.processorPercent = busyPercent;
    this.stolenPercent = stolenPercent;
  }

  /** Whether the event loop itself has much to do, and not only some other thread or program. */
  boolean isLoopBusy() {
    return busyShare >= 0.5;
  }

  /** Whether writes do end, but were late for much of the last second. */
  boolean hasLateWrites() {
    return hasLateWrites;
  }

  Vitals vitals() {
    return vitals;
  }
}
