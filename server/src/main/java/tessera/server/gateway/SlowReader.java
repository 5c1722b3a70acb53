package tessera.server.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.concurrent.TimeUnit;

/**
 * Takes memory back from a client that has stopped reading, when others need it. Nothing else
 * would: a connection is found too slow only as more is sent to it, and its board may be quiet.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is to be done about a failed close.
final class SlowReader extends ChannelInboundHandlerAdapter {
  /** Asks a connection to say why it closes. If the client does not read that either, it is cut. */
  static final Object STALLED = new Object();

  /** Low, since what a writable channel holds is charged to nobody. */
  static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(4 << 10, 8 << 10);

  static final int PATIENCE_SECONDS = 3;

  private final Shared shared;
  private boolean isWatched;
  private boolean hasDrained;
  private boolean wasTold;

  SlowReader(Shared shared) {
    this.shared = shared;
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
    context.executor().schedule(() -> review(context), PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private void review(ChannelHandlerContext context) {
    isWatched = false;
    if (context.channel().isWritable() || !context.channel().isOpen()) {
      return;
    }
    boolean isInTheWay = !hasDrained && shared.unsent.isTight();
    watch(context);
    if (isInTheWay && wasTold) {
      context.close();
    } else if (isInTheWay) {
      wasTold = true;
      context.fireUserEventTriggered(STALLED);
    }
  }
}
