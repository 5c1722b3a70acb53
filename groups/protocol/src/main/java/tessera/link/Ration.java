package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a session is <em>rationed</em>, because one of its ends cannot read all that it is sent.
 * Such a server spends nearly all of its time on heartbeats, acks and hellos, which no congestion
 * window limits. On a rationed session both ends send few and full datagrams instead.
 *
 * <p>A server asks for that by naming {@link #GAP_NANOS} as the gap in each of its datagrams.
 */
final class Ration {
  /** The least time between two bursts of datagrams that carry messages. */
  static final long GAP_NANOS = MILLISECONDS.toNanos(150);

  /** The least time before a datagram that carries none. */
  private static final long EMPTY_GAP_NANOS = SECONDS.toNanos(1);

  /** A request outlasts the loss of several datagrams. */
  private static final long REQUEST_NANOS = SECONDS.toNanos(6);

  /** The peer goes on for that long after our last request, which it may have read late. */
  private static final long AFTERMATH_NANOS = REQUEST_NANOS + SECONDS.toNanos(2);

  private final LocalEndpoint endpoint;
  private long peerAsksUntilNanos;

  Ration(LocalEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  void onPeersGap(long gapNanos, long nowNanos) {
    if (gapNanos >= GAP_NANOS) {
      peerAsksUntilNanos = nowNanos + REQUEST_NANOS;
    }
  }

  boolean isAskedForHere(long nowNanos) {
    return nowNanos < endpoint.asksForRationsUntilNanos;
  }

  /** Returns whether this end must keep to the ration. */
  boolean applies(long nowNanos) {
    return nowNanos < peerAsksUntilNanos || isAskedForHere(nowNanos);
  }

  /** Returns whether the peer may be keeping to the ration, so that its silences mean little. */
  boolean mayApplyToPeer(long nowNanos) {
    return applies(nowNanos)
        || (endpoint.asksForRationsUntilNanos > 0
            && nowNanos < endpoint.asksForRationsUntilNanos + AFTERMATH_NANOS);
  }

  long gapNanos(boolean hasMessages) {
    return hasMessages ? GAP_NANOS : EMPTY_GAP_NANOS;
  }
}
