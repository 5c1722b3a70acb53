package tessera.server.gateway.connection;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Flushes the {@link WebSocketWriteBuffer}s of one event loop, with one task for all that are due.
 * That loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
final class WriteFlusher {
  /** On a busy server an event waits one or two of these periods, to be batched with others. */
  private static final long ROUND_MICROS = 3_000;

  private final ScheduledExecutorService loop;

  // A buffer is in each of these queues at most once.
  private final Queue<WebSocketWriteBuffer> soon = new ArrayDeque<>();
  private final Queue<WebSocketWriteBuffer> later = new ArrayDeque<>();

  private final Runnable flushAllSoon = this::flushAllSoon;

  /** How many of {@link #later} have waited for a whole round by the end of this one. */
  private int due;

  private boolean isRoundUnderWay;

  WriteFlusher(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  /** Flushes the buffer after the current task, which may add more messages. */
  void flushSoon(WebSocketWriteBuffer writeBuffer) {
    if (soon.isEmpty()) {
      loop.execute(flushAllSoon);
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
      due = later.size();
      loop.schedule(this::endRound, ROUND_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void endRound() {
    for (; due > 0; due--) {
      later.remove().onDelayElapsed();
    }
    isRoundUnderWay = false;
    beginRound();
  }
}
