package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps a small machine within a budget of datagrams per second in each direction. Above the
 * budget, the server and its peers leave a minimum interval, the <em>gap</em>, between the
 * datagrams of each link, so that they send fewer and fuller ones. Only links that would send more
 * often than the gap allows are affected.
 *
 * <p>Batches also grow without pacing once a core is saturated. But by then clients, heartbeats and
 * the log are all waiting for that core, and the socket is dropping incoming datagrams.
 */
final class DatagramPacer {
  /** An edit crosses about three links, so this adds at most 9 ms to its latency. */
  static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(3);

  private static final long STEP_NANOS = MICROSECONDS.toNanos(100);
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(20);

  private long perWindow = Long.MAX_VALUE;
  private long windowEndNanos;
  private long sent;
  private long received;
  private long gapNanos;

  void setBudget(int datagramsPerSecond) {
    perWindow = datagramsPerSecond * WINDOW_NANOS / SECONDS.toNanos(1);
  }

  long gapNanos() {
    return gapNanos;
  }

  void onSent() {
    sent++;
  }

  /**
   * Counts a received datagram. The measurement window also ends here, because every server that
   * sends a lot also receives.
   */
  void onReceived(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      boolean isOver = Math.max(sent, received) > perWindow;
      // The gap grows quickly and shrinks slowly, so the rate settles just under the budget.
      gapNanos =
          isOver
              ? Math.min(MAX_GAP_NANOS, gapNanos + gapNanos / 4 + STEP_NANOS)
              : Math.max(0, gapNanos - STEP_NANOS);
      windowEndNanos = nowNanos + WINDOW_NANOS;
      sent = 0;
      received = 0;
    }
    received++;
  }
}
