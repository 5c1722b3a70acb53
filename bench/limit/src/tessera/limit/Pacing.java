package tessera.limit;

/**
 * How much a server waits on purpose, so that more edits share each wake-up and system call.
 *
 * @param turnNanos the least time between the starts of a loop's turns, or 0 to wake on arrival
 * @param eventDelayNanos how long an event may wait for more bytes to the same connection
 */
record Pacing(long turnNanos, long eventDelayNanos) {
  /** The servers are told the rate in advance, which a real server is not. */
  static Pacing forRate(int rate) {
    if (rate < 75_000) {
      return new Pacing(0, 0);
    }
    return rate <= 200_000 ? new Pacing(250_000, 0) : new Pacing(500_000, 4_000_000);
  }
}
