package tessera.server.gateway.websocket;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tessera.api.StallDetector;

/**
 * Stops reading from a connection that has too many open requests. Even a refusal costs parsing and
 * encoding, so a client that ignores refusals could otherwise take the whole processor. Its
 * requests now wait in its own socket, and TCP slows it down.
 *
 * <p>A pause is short even if nothing is answered, so that pings and requests for other boards
 * still get through.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A pause always ends by itself.
final class ReadBackpressure {
  /** This allows one connection 20,000 edits a second when each takes 100 ms. */
  static final int MAX_OPEN = 2_048;

  private static final long CHECK_MILLIS = 2;

  /** This is half of the time for which the clients wait for the answer to a ping. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Channel channel;
  private final StallDetector.Stamper stamper;
  private final AtomicInteger open = new AtomicInteger();
  private long pausedNanos;

  ReadBackpressure(Channel channel, StallDetector.Stamper stamper) {
    this.channel = channel;
    this.stamper = stamper;
  }

  /** Counts a request. It must be called on the connection's loop. */
  void onOpened() {
    if (open.incrementAndGet() >= MAX_OPEN && channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      pausedNanos = System.nanoTime();
      checkLater();
    }
  }

  /** Any thread may call this. */
  void onAnswered() {
    open.decrementAndGet();
  }

  private void checkLater() {
    channel.eventLoop().schedule(this::check, CHECK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void check() {
    long heldBackNanos = System.nanoTime() - pausedNanos;
    if (open.get() >= MAX_OPEN && heldBackNanos < MAX_PAUSE_NANOS) {
      checkLater();
    } else {
      // An edit without "at" may have waited in the socket through this pause and all earlier ones.
      stamper.onHeldBack(heldBackNanos);
      channel.config().setAutoRead(true);
    }
  }
}
