package tessera.server.gateway.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import tessera.server.gateway.connection.ServiceBridge;

/**
 * Stands before an {@link HttpConnection} that is beyond the limit of connections. It lets one
 * request for {@code /healthz} through, so that a busy server is not taken for dead, and refuses
 * any other. The connection is closed either way, and soon if it asks nothing.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is to be done about a failed close.
public final class SpareConnection extends ChannelInboundHandlerAdapter {
  private static final int PATIENCE_SECONDS = 2;

  private final ServiceBridge bridge;
  private boolean isRefused;

  public SpareConnection(ServiceBridge bridge) {
    this.bridge = bridge;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Future<?> end =
        context.executor().schedule(() -> context.close(), PATIENCE_SECONDS, TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(closed -> end.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (!isRefused && part instanceof HttpRequest head) {
      if (HttpRoutes.asksHealth(head)) {
        HttpUtil.setKeepAlive(head, false);
      } else {
        refuse(context, head);
      }
    }
    if (isRefused) {
      ReferenceCountUtil.release(part);
    } else {
      context.fireChannelRead(part);
    }
  }

  private void refuse(ChannelHandlerContext context, HttpRequest head) {
    isRefused = true;
    FullHttpResponse response =
        HttpResponses.of(bridge.overloaded("this server has too many connections; try another"));
    HttpUtil.setKeepAlive(response, false);
    if (head.method().equals(HttpMethod.HEAD)) {
      response.content().clear();
    }
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
