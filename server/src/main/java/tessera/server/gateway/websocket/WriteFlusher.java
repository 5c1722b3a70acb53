package tessera.server.gateway.websocket;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Decides when the {@link WebSocketWriteBuffer}s of one event loop are flushed. That loop owns it.
 *
 * <p>Answers go at once. The events of a crowd go in the background: in short slices, between which
 * the loop reads its sockets and leaves the core to other threads. The longer a pass over them
 * takes, the more events share each write.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timers are never cancelled.
final class WriteFlusher {
  /**
   * Delayed events go out after each batch of answers, or this often: a wake-up costs as much as a
   * write.
   */
  private static final long ROUND_MICROS = 3_000;

  /** Background writes delay a request or an answer by about this much at most. */
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(400);

  private static final long REST_NANOS = SLICE_NANOS / 2;

  private record Delayed(WebSocketWriteBuffer writeBuffer, int flushes, long dueNanos) {}

  private final EventExecutor loop;
  private final LongSupplier pacingNanos;

  // A buffer is in each of these queues at most once between two of its flushes.
  private final Queue<WebSocketWriteBuffer> soon = new ArrayDeque<>();
  private final Queue<Delayed> later = new ArrayDeque<>();
  private final Queue<WebSocketWriteBuffer> background = new ArrayDeque<>();

  private final Runnable flushAllSoon = this::flushAllSoon;
  private final Runnable endRound = this::endRound;

  private boolean isRoundUnderWay;
  private boolean isSliceDue;

  WriteFlusher(EventExecutor loop, LongSupplier pacingNanos) {
    this.loop = loop;
    this.pacingNanos = pacingNanos;
  }

  /** Flushes the buffer after the current task, which may add more messages. */
  void flushSoon(WebSocketWriteBuffer writeBuffer) {
    if (soon.isEmpty()) {
      loop.execute(flushAllSoon);
    }
    soon.add(writeBuffer);
  }

  /** Flushes the buffer after the delay, unless it has had more than so many flushes by then. */
  void flushLater(WebSocketWriteBuffer writeBuffer, int flushes, long delayNanos) {
    later.add(new Delayed(writeBuffer, flushes, loop.ticker().nanoTime() + delayNanos));
    beginRound();
  }

  void flushInBackground(WebSocketWriteBuffer writeBuffer) {
    background.add(writeBuffer);
    if (!isSliceDue) {
      isSliceDue = true;
      loop.execute(this::runSlice);
    }
  }

  private void flushAllSoon() {
    for (WebSocketWriteBuffer next = soon.poll(); next != null; next = soon.poll()) {
      next.onSoon();
    }
    flushDue();
  }

  private void beginRound() {
    if (!isRoundUnderWay && !later.isEmpty()) {
      isRoundUnderWay = true;

      loop.schedule(endRound, ROUND_MICROS, MICROSECONDS);
    }
  }

  private void flushDue() {
    long nowNanos = loop.ticker().nanoTime();
    while (!later.isEmpty() && nowNanos - later.element().dueNanos() >= 0) {
      Delayed due = later.remove();
      due.writeBuffer().onDelayElapsed(due.flushes());
    }
  }

  private void endRound() {
    flushDue();
    isRoundUnderWay = false;
    beginRound();
  }

  private void runSlice() {

    flushAllSoon();
    // A paced loop gets to only one slice in each of its intervals.
    long sliceNanos = Math.max(SLICE_NANOS, pacingNanos.getAsLong() / 2);
    long startNanos = loop.ticker().nanoTime();
    do {
      background.remove().onBackgroundTurn();
    } while (!background.isEmpty() && loop.ticker().nanoTime() - startNanos < sliceNanos);
    isSliceDue = !background.isEmpty();
    if (isSliceDue) {
      loop.schedule(this::runSlice, REST_NANOS, NANOSECONDS);
    }
  }
}
