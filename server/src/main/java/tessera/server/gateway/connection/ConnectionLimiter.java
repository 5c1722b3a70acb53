package tessera.server.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Counts connections as the listener accepts them, and closes the excess on the spot. If that were
 * left to a connection's own event loop, any number of them could wait for a busy loop, each with a
 * file descriptor that the log may need.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener is added for its effect.
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private final GatewayResources resources;

  public ConnectionLimiter(GatewayResources resources) {
    this.resources = resources;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    if (resources.connections.get() >= resources.maxConnections()) {
      resources.overloads.increment();
      connection.unsafe().closeForcibly(); // The usual way to close needs an event loop.
      return;
    }
    resources.connections.incrementAndGet();
    var isCounted = new AtomicBoolean(true);
    Runnable onClosed = () -> resources.connections.addAndGet(isCounted.getAndSet(false) ? -1 : 0);
    connection.closeFuture().addListener(closed -> onClosed.run());
    context.fireChannelRead(connection);
    if (!connection.isOpen()) {
      onClosed.run(); // Netty tells no listener if it gives up on a connection while setting it up.
    }
  }
}
