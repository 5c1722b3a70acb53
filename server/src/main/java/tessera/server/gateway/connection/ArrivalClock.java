package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when the request that one event loop is reading arrived, so that its timeout can start
 * then. Bytes in a socket carry no time. They wait there while the loop is held up, which a late
 * tick reveals, and while their connection has more than one pass of the loop reads.
 *
 * <p>The estimate errs on the early side, except that it ignores two ticks. A request is therefore
 * charged nothing on a loop that keeps up. That loop owns this clock.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The ticks end when the loop does.
public final class ArrivalClock {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  /** No socket holds more than this. Linux lets a receive buffer grow to 6 MiB by default. */
  private static final long SOCKET_BYTES = 8 << 20;

  private static final long UNKNOWN = Long.MIN_VALUE;

  /**
   * The earliest time at which a connection may have entered the listener's queue, if it has
   * waited.
   */
  private static final AttributeKey<Long> QUEUED = AttributeKey.valueOf("queued");

  /** A loop reads a new connection within so many ticks, if bytes were waiting in it. */
  private static final int TICKS_TO_FIRST_READ = 20;

  private final EventExecutor loop;
  private final Ticker ticker;
  private long ticks;
  private long lastTickNanos;

  /** The loop has polled its sockets since this tick, but maybe not since the last. */
  private long earlierTickNanos;

  /** When the request that is being handled arrived, or {@link #UNKNOWN} between requests. */
  private long currentNanos = UNKNOWN;

  public ArrivalClock(EventExecutor loop) {
    this.loop = loop;
    ticker = loop.ticker();
    lastTickNanos = ticker.nanoTime();
    earlierTickNanos = lastTickNanos;
    loop.scheduleWithFixedDelay(this::tick, TICK_NANOS, TICK_NANOS, NANOSECONDS);
  }

  private void tick() {
    ticks++;
    earlierTickNanos = lastTickNanos;
    lastTickNanos = ticker.nanoTime();
  }

  /** Returns the earliest time at which the request that is being handled can have arrived. */
  public long arrivalNanos() {
    return currentNanos == UNKNOWN ? earlierTickNanos : currentNanos;
  }

  /** Handles a request that was read earlier, and has kept its {@link #arrivalNanos}. */
  public void handle(long arrivalNanos, Runnable handler) {
    long outerNanos = currentNanos;
    currentNanos = arrivalNanos;
    try {
      handler.run();
    } finally {
      currentNanos = outerNanos;
    }
  }

  /** Runs a task once the request that is being handled has waited this long. */
  public Future<?> afterWaiting(long millis, Runnable task) {
    return loop.schedule(task, millis - waitedMillis(), MILLISECONDS);
  }

  /** Returns for how long the request that is being handled may have waited. */
  long waitedMillis() {
    long nanos = ticker.nanoTime() - arrivalNanos();
    return NANOSECONDS.toMillis(Math.max(0, nanos - 2 * TICK_NANOS));
  }

  /**
   * Returns what tells any thread for how long the request that is being handled may have been
   * here. One that has not waited counts from now, so that it never seems older than the answer
   * which its client had awaited.
   */
  LongSupplier newAgeMeter() {
    long sinceNanos = waitedMillis() > 0 ? arrivalNanos() : ticker.nanoTime();
    // The monotonic clock stops while a machine is suspended.
    long sinceMillis = System.currentTimeMillis();
    return () ->
        Math.max(
            NANOSECONDS.toMillis(ticker.nanoTime() - sinceNanos),
            System.currentTimeMillis() - sinceMillis);
  }

  /** Returns the handler for one connection. It must come before any that decodes. */
  public ChannelHandler newHandler() {
    return new BacklogMeter();
  }

  /** Returns the handler for the listener. A request can arrive before it is accepted. */
  public ChannelHandler newListenerHandler() {
    return new QueueMeter();
  }

  /** Netty may accept one connection in a pass, so only a poll in vain shows an empty queue. */
  private final class QueueMeter extends ChannelInboundHandlerAdapter {
    private long accepted;
    private long acceptedWhenEmpty;
    private long sinceNanos;

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
      // Even if the queue is never empty, it has been through by now.
      if ((accepted++ - acceptedWhenEmpty) % NetUtil.SOMAXCONN == 0) {
        sinceNanos = earlierTickNanos;
      }
      if (ticker.nanoTime() - sinceNanos > 3 * TICK_NANOS) {
        ((Channel) connection).attr(QUEUED).set(sinceNanos);
      }
      context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      long acceptedNow = accepted;
      Runnable afterPoll =
          () -> {
            if (accepted == acceptedNow) {
              acceptedWhenEmpty = accepted;
            }
          };
      // A task that another task schedules runs only after the loop's next poll.
      loop.execute(() -> loop.schedule(afterPoll, 0, NANOSECONDS));
      context.fireChannelReadComplete();
    }
  }

  private final class BacklogMeter extends ChannelInboundHandlerAdapter {
    private @Nullable Long queuedNanos;
    private int readsInPass;
    private boolean isBacklogged;
    private long ticksAtPass;
    private long lastReadNanos = earlierTickNanos;

    /** The bytes that are read now arrived no earlier than this. */
    private long arrivedNanos = earlierTickNanos;

    private long markNanos = earlierTickNanos;
    private long bytesSinceMark;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      queuedNanos = context.channel().attr(QUEUED).get();
      ticksAtPass = ticks;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      // A socket that the loop has polled in vain was emptied by its last, full pass.
      if (readsInPass++ == 0 && (!isBacklogged || ticks - ticksAtPass > 2)) {
        arrivedNanos = Math.max(earlierTickNanos, lastReadNanos);
      }
      if (queuedNanos != null && ticks - ticksAtPass <= TICKS_TO_FIRST_READ) {
        arrivedNanos = Math.min(arrivedNanos, queuedNanos);
      }
      queuedNanos = null;
      lastReadNanos = ticker.nanoTime();
      // Even if the socket is never empty, all that it held at the mark has now been read.
      if (bytesSinceMark > SOCKET_BYTES) {
        arrivedNanos = Math.max(arrivedNanos, markNanos);
        markNanos = lastReadNanos;
        bytesSinceMark = 0;
      }
      bytesSinceMark += ((ByteBuf) bytes).readableBytes();
      currentNanos = arrivedNanos;
      context.fireChannelRead(bytes);
      currentNanos = UNKNOWN;
    }

    /** Netty reads only so many times in one pass. A shorter pass has emptied the socket. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      MaxMessagesRecvByteBufAllocator limit = context.channel().config().getRecvByteBufAllocator();
      isBacklogged =
          readsInPass >= limit.maxMessagesPerRead() && context.channel().config().isAutoRead();
      readsInPass = 0;
      ticksAtPass = ticks;
      context.fireChannelReadComplete();
    }
  }
}
