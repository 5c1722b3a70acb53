package tessera.link;

/**
 * Finds out whether a path silently drops large datagrams. Only those count as lost that later ones
 * have overtaken, so an outage teaches it little. The result outlasts the link's dormancy.
 */
final class PathWidth {
  /** What an MTU of 1,280 bytes, the least that IPv6 allows, leaves for a datagram. */
  static final int NARROW_BYTES = 1232;

  /** At 30% loss, one datagram in 15,000 begins such a run by chance. */
  private static final int ROUNDS_OF_FEW = 8;

  /** An outage or a full buffer can take many datagrams, but not their retransmissions too. */
  private static final int ROUNDS_OF_MANY = 2;

  private static final int MANY = 40;

  // These count the large datagrams that were lost since one last arrived.
  private int losses;
  private int rounds;
  private long roundBeganNanos = Long.MIN_VALUE;
  private boolean isNarrow;

  boolean isNarrow() {
    return isNarrow;
  }

  void onAcked(int bytes) {
    if (bytes > NARROW_BYTES) {
      losses = 0;
      rounds = 0;
    }
  }

  /** Returns true if this loss has shown the path to be narrow. */
  boolean onLost(int bytes, long sentNanos, long nowNanos) {
    if (isNarrow || bytes <= NARROW_BYTES) {
      return false;
    }
    losses++;
    if (sentNanos >= roundBeganNanos) {
      rounds++;
      roundBeganNanos = nowNanos;
    }
    isNarrow = rounds >= (losses >= MANY ? ROUNDS_OF_MANY : ROUNDS_OF_FEW);
    return isNarrow;
  }
}
