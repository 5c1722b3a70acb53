package tessera.server.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/**
 * Closes the connection of a client that has stopped reading, when others need its memory. Nothing
 * else would do so: a connection is otherwise found too slow only when more is sent to it, and its
 * board may be idle.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // Nothing is to be done about a failed close.
final class SlowReaderGuard extends ChannelInboundHandlerAdapter {
  /**
   * Asks a connection to close and tell the client why. If the client does not read that either,
   * the socket is closed.
   */
  public static final Object STALLED = new Object();

  /** The marks are low, because the bytes in a writable channel are not charged to any budget. */
  public static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(4 << 10, 8 << 10);

  static final int PATIENCE_SECONDS = 3;

  private final GatewayResources resources;
  private boolean isWatched;
  private boolean hasDrained;
  private boolean wasTold;
  private long unsentBytesBefore;

  public SlowReaderGuard(GatewayResources resources) {
    this.resources = resources;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      hasDrained = true;
    } else if (!isWatched) {
      watch(context);
    }
    context.fireChannelWritabilityChanged();
  }

  private void watch(ChannelHandlerContext context) {
    isWatched = true;
    hasDrained = false;
    // The write that has filled the channel is still under way, and fills the socket too.
    context.executor().execute(() -> unsentBytesBefore = unsentBytes(context.channel()));
    context.executor().schedule(() -> review(context), PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private void review(ChannelHandlerContext context) {
    isWatched = false;
    if (context.channel().isWritable() || !context.channel().isOpen()) {
      return;
    }
    boolean isInTheWay = resources.unsent.isTight() && !hasRead(context.channel());
    watch(context);
    if (isInTheWay && wasTold) {
      context.close();
    } else if (isInTheWay) {
      wasTold = true;
      context.fireUserEventTriggered(STALLED);
    }
  }

  private boolean hasRead(Channel channel) {
    return hasDrained || unsentBytes(channel) < unsentBytesBefore || hasKernelSent(channel);
  }

  private static long unsentBytes(Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes() - unsent.currentProgress();
  }

  /**
   * A full socket asks for more only once a third of its buffer is free, which may be over a
   * megabyte. Until then only the kernel sees a slow client's progress.
   */
  private static boolean hasKernelSent(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return false;
    }
    EpollTcpInfo tcp = socket.tcpInfo();
    return tcp.retransmits() == 0
        && tcp.lastDataSent() < TimeUnit.SECONDS.toMillis(PATIENCE_SECONDS);
  }
}
