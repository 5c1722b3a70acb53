package tessera.server.gateway.connection;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Flushes one event loop's {@link WebSocketWriteBuffer}es, with one task for all that are due.
 * Owned by the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
final class WriteFlusher {
  /** On a busy server an event waits for company for one or two of these. */
  private static final long ROUND_MICROS = 3_000;

  private final ScheduledExecutorService loop;

  // An outbox is at most once among the soon, and once among the others.
  private final Queue<WebSocketWriteBuffer> soon = new ArrayDeque<>();
  private final Queue<WebSocketWriteBuffer> later = new ArrayDeque<>();

  /** How many of {@link #later} have waited for a whole round by the end of this one. */
  private int ripe;

  private boolean isRoundUnderWay;

  WriteFlusher(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  /** After the task in hand, which may have more to add. */
  void flushSoon(WebSocketWriteBuffer writeBuffer) {
    if (soon.isEmpty()) {
      loop.execute(this::flushAllSoon);
    }
    soon.add(writeBuffer);
  }

  void flushLater(WebSocketWriteBuffer writeBuffer) {
    later.add(writeBuffer);
    beginRound();
  }

  private void flushAllSoon() {
    for (WebSocketWriteBuffer next = soon.poll(); next != null; next = soon.poll()) {
      next.flush();
    }
  }

  private void beginRound() {
    if (!isRoundUnderWay && !later.isEmpty()) {
      isRoundUnderWay = true;
      ripe = later.size();
      loop.schedule(this::endRound, ROUND_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void endRound() {
    for (; ripe > 0; ripe--) {
      later.remove().onPatienceEnded();
    }
    isRoundUnderWay = false;
    beginRound();
  }
}
