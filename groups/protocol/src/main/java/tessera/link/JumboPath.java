package tessera.link;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.runtime.Backoff;

/**
 * Finds out whether a path carries jumbo datagrams, as in RFC 8899. The kernel and the cipher cost
 * nearly as much for a small datagram as for a large one, so a busy link gains by them.
 *
 * <p>A probe has only padding, so no message waits for one that is lost. The first lost jumbo
 * datagram ends their use until another probe has passed. No frame is larger than an ordinary
 * datagram, so all that was lost can be sent again in those.
 */
final class JumboPath {
  private static final long MIN_PAUSE_NANOS = SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = MINUTES.toNanos(10);

  /** A loss after this long says nothing against the path, and the pauses begin anew. */
  private static final long STEADY_NANOS = SECONDS.toNanos(10);

  private static final long NO_PROBE = -1;

  private boolean isOpen;
  private long openedNanos;
  private long probe = NO_PROBE;
  private long nextProbeNanos;
  private final Backoff pause = new Backoff(MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);

  boolean isOpen() {
    return isOpen;
  }

  /** Returns whether a probe may be sent now, and if so begins a longer pause. */
  boolean tryProbe(long nowNanos) {
    if (isOpen || nowNanos < nextProbeNanos) {
      return false;
    }
    pauseFrom(nowNanos);
    return true;
  }

  void onProbeSent(long number) {
    probe = number;
  }

  void onAck(Ack ack, long nowNanos) {
    if (probe != NO_PROBE && ack.covers(probe)) {
      probe = NO_PROBE;
      isOpen = true;
      openedNanos = nowNanos;
    }
  }

  void onLost(long nowNanos) {
    if (isOpen) {
      isOpen = false;
      if (nowNanos - openedNanos >= STEADY_NANOS) {
        pause.reset();
      }
      pauseFrom(nowNanos);
    }
  }

  private void pauseFrom(long nowNanos) {
    nextProbeNanos = nowNanos + pause.next();
  }
}
