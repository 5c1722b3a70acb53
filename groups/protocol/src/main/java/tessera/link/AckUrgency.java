package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long the receiver of a datagram may hold its ack, in the hope of piggybacking it. The sender
 * chooses, because it can detect the loss of its last datagram only that much later.
 */
enum AckUrgency {
  /** The usual case, in which an ack rarely needs a datagram of its own. */
  LAZY(Links.MAX_LAZY_NANOS),
  /** Someone is waiting for the datagram, and the link has lost others recently. */
  SOON(MILLISECONDS.toNanos(4)),
  /** The sender itself is waiting for the ack. */
  NOW(0);

  private final long delayNanos;

  AckUrgency(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  long delayNanos() {
    return delayNanos;
  }
}
