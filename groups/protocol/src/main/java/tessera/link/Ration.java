package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Clock;

/**
 * Decides how few datagrams this server asks for while it cannot read them all. Such a server
 * spends nearly all of its time on heartbeats, acks, probes and hellos, which no congestion window
 * limits, and its lateness brings more of them. So it names a <em>ration</em> in each datagram: the
 * least time before the next one of that link, in both directions. The ration doubles while the
 * backlog lasts, and halves while there is none. See journal/decisions/rations.md.
 */
final class Ration {
  /** Any gap that a peer asks for is a ration if it is at least this long. */
  static final long MIN_NANOS = MILLISECONDS.toNanos(80);

  static final long MAX_NANOS = 16 * MIN_NANOS;

  /** A datagram that carries messages waits only for the ration divided by this. */
  static final int MESSAGE_DIVISOR = 8;

  /** A peer that learns late of a change may keep to a longer ration than this end does. */
  static final int SLACK_FACTOR = 4;

  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(150);
  private static final long HALVING_NANOS = MILLISECONDS.toNanos(1_500);

  /** Fewer datagrams would save little if they are this full already. */
  private static final int FULL_BYTES = 512;

  private long nanos;
  private long backloggedSinceNanos = Clock.NEVER;
  private long calmSinceNanos;
  private long backlogBytes;
  private long backlogDatagrams;

  /** Returns the ration, or 0 if there is none. */
  long nanos() {
    return nanos;
  }

  void onDatagram(int bytes) {
    backlogBytes += bytes;
    backlogDatagrams++;
  }

  /** Takes whether a turn has left datagrams unread. */
  void onTurn(boolean isBacklogged, long nowNanos) {
    if (!isBacklogged || backloggedSinceNanos == Clock.NEVER) {
      restart(isBacklogged ? nowNanos : Clock.NEVER);
    } else if (nowNanos - backloggedSinceNanos >= DOUBLING_NANOS) {
      if (backlogBytes < FULL_BYTES * backlogDatagrams) {
        nanos = Math.min(Math.max(2 * nanos, MIN_NANOS), MAX_NANOS);
        calmSinceNanos = nowNanos;
      }
      restart(nowNanos);
    }
    if (nanos > 0 && !isBacklogged && nowNanos - calmSinceNanos >= HALVING_NANOS) {
      nanos = nanos > MIN_NANOS ? nanos / 2 : 0;
      calmSinceNanos = nowNanos;
    }
  }

  private void restart(long sinceNanos) {
    backloggedSinceNanos = sinceNanos;
    backlogBytes = 0;
    backlogDatagrams = 0;
  }
}
