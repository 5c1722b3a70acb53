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

  void end() {
    datagrams = 0;
  }
}
