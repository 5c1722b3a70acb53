package tessera.link;

/**
 * What has arrived. Every datagram of a session carries one.
 *
 * @param ranges of datagram numbers, as inclusive pairs (high, low), highest first
 * @param timed the highest datagram that called for an ack, to measure the round trip by
 * @param heldMicros how long ago {@code timed} arrived
 * @param framesBelow every lower frame has been delivered. Thanks to this, a datagram that arrives
 *     after its sender gave it up for lost still counts.
 */
record Ack(long[] ranges, long timed, long heldMicros, long framesBelow) {
  static final int MAX_RANGES = 32;

  long highest() {
    return ranges.length == 0 ? 0 : ranges[0];
  }

  boolean covers(long number) {
    for (int i = 0; i < ranges.length && number <= ranges[i]; i += 2) {
      if (number >= ranges[i + 1]) {
        return true;
      }
    }
    return false;
  }
}
