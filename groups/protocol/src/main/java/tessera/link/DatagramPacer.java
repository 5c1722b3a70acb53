package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps a small machine within a budget of datagrams a second, each way. Over it, the server and
 * its peers leave a <em>gap</em> between the datagrams of each link, so that fewer and fuller ones
 * go. Only a link that is busier than the gap notices.
 *
 * <p>Batches do grow by themselves once a core is saturated. But by then clients, heartbeats and
 * the log all wait for that core, and the socket drops what comes.
 */
final class DatagramPacer {
  /** An edit crosses about three links, so this adds 9 ms to its wait at the worst. */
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

  /** Every server that sends much also receives, so the window is ended here. */
  void onReceived(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      boolean isOver = Math.max(sent, received) > perWindow;
      // Quickly up and slowly down, so that it settles just under the budget.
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
