package tessera.server.gateway.connection;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.api.StallDetector;

/**
 * Drives each event loop's {@link StallDetector}. One tick visits all loops in turn, so a stall of
 * any of them makes it late for all: a connection may wait for the listener's loop before it
 * reaches its own. As the listener's handler, this also sees whether connections are left waiting
 * in the accept queue.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // The ticks end when the loops do.
final class StallTicker extends ChannelInboundHandlerAdapter {
  private record Loop(
      EventExecutor executor, StallDetector detector, AtomicBoolean wasBacklogged) {}

  private final List<Loop> loops = new ArrayList<>();

  /** Owned by the listener's loop. */
  private int acceptedInPass;

  public StallTicker(long maxWaitMillis, EventLoopGroup group) {
    for (EventExecutor executor : group) {
      var detector =
          new StallDetector(maxWaitMillis, System.nanoTime(), System.currentTimeMillis());
      loops.add(new Loop(executor, detector, new AtomicBoolean()));
    }
  }

  public void start() {
    visit(0);
  }

  /** Returns a loop's detector, which only that loop may use. */
  public StallDetector detectorOf(EventExecutor executor) {
    return loops.stream()
        .filter(loop -> loop.executor().equals(executor))
        .findFirst()
        .orElseThrow()
        .detector();
  }

  private void visit(int index) {
    long delayMicros = TimeUnit.MILLISECONDS.toMicros(StallDetector.TICK_MILLIS) / loops.size();
    loops.get(index).executor().schedule(() -> tick(index), delayMicros, TimeUnit.MICROSECONDS);
  }

  private void tick(int index) {
    Loop loop = loops.get(index);
    loop.detector()
        .tick(System.nanoTime(), System.currentTimeMillis(), loop.wasBacklogged().getAndSet(false));
    visit((index + 1) % loops.size());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    acceptedInPass++;
    context.fireChannelRead(connection);
  }

  /** Netty accepts only so many connections in one pass. A shorter pass has emptied the queue. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    MaxMessagesRecvByteBufAllocator limit = context.channel().config().getRecvByteBufAllocator();
    if (acceptedInPass >= limit.maxMessagesPerRead()) {
      loops.forEach(loop -> loop.wasBacklogged().set(true));
    }
    acceptedInPass = 0;
    context.fireChannelReadComplete();
  }
}
