package tessera.limit;

/**
 * A period at one rate. Edits are due from its start to its end, and are measured from {@code
 * measuredNanos} on.
 */
record Step(int rate, long startNanos, long measuredNanos, long endNanos) {
  /** At this rate, each edit is sent when the one before has been confirmed. */
  static final int ONE_AT_A_TIME = 0;

  private static final long NOTICE_NANOS = 20_000_000;
  private static final long SETTLING_NANOS = 500_000_000;

  static Step startingNow(int rate, double seconds) {
    long startNanos = System.nanoTime() + NOTICE_NANOS;
    long measuredNanos = startNanos + SETTLING_NANOS;
    return new Step(rate, startNanos, measuredNanos, measuredNanos + (long) (seconds * 1e9));
  }
}
