package tessera.link;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Counts what a peer has been sent since its last sign of life. It outlasts the link's dormancy,
 * since a dead peer may be asked briefly again and again.
 */
final class Silence {
  private static final long LONG_NANOS = SECONDS.toNanos(2);

  /** A live peer leaves the last acks and answers of an exchange unanswered, but not this many. */
  private static final int MANY_DATAGRAMS = 8;

  private static final int FEW_DATAGRAMS = 3;

  private int datagrams;
  private long sinceNanos;

  /** Counts a datagram, and returns whether the peer seems to be dead. */
  boolean isLongAfterAnother(long nowNanos) {
    if (datagrams < MANY_DATAGRAMS) {
      datagrams++;
      sinceNanos = nowNanos;
    }
    return nowNanos - sinceNanos >= LONG_NANOS;
  }

  /** Counts a datagram, and returns whether a few have gone unanswered. */
  boolean hasBegunAfterAnother(long nowNanos) {
    return isLongAfterAnother(nowNanos) || datagrams > FEW_DATAGRAMS;
  }

  void end() {
    datagrams = 0;
  }
}
