package tessera.link;

/**
 * An acknowledgement of received datagrams. Every datagram of a session carries one.
 *
 * @param ranges the received datagram numbers, as inclusive pairs (high, low), highest first
 * @param timed the highest datagram that required an ack, which is used to measure the round-trip
 *     time
 * @param heldMicros how long ago {@code timed} arrived
 * @param framesBelow every lower frame has been delivered. This acknowledges the frames of a
 *     datagram that arrived after its sender declared it lost.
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
