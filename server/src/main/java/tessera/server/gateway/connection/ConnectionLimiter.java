package tessera.server.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Counts connections as the listener accepts them, and closes the excess on the spot. If that were
 * left to a connection's own event loop, any number of them could wait for a busy loop, each with a
 * file descriptor that the log may need.
 *
 * <p>A few connections beyond the limit are let in briefly, so that {@code /healthz} is answered.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener is added for its effect.
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  public static final int SPARE_CONNECTIONS = 64;

  private static final AttributeKey<Boolean> SPARE = AttributeKey.valueOf("tessera.spare");

  private final GatewayResources resources;

  public ConnectionLimiter(GatewayResources resources) {
    this.resources = resources;
  }

  /** Returns whether the connection was let in beyond the limit. */
  public static boolean isSpare(Channel connection) {
    return connection.hasAttr(SPARE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    long limit = resources.maxConnections();
    if (resources.connections.get() >= limit + Math.min(SPARE_CONNECTIONS, limit / 4)) {
      resources.overloads.increment();
      connection.unsafe().closeForcibly(); // The usual way to close needs an event loop.
      return;
    }
    if (resources.connections.incrementAndGet() > limit) {
      connection.attr(SPARE).set(true);
    }
    var isCounted = new AtomicBoolean(true);
    Runnable onClosed = () -> resources.connections.addAndGet(isCounted.getAndSet(false) ? -1 : 0);
    connection.closeFuture().addListener(closed -> onClosed.run());
    context.fireChannelRead(connection);
    if (!connection.isOpen()) {
      onClosed.run(); // Netty tells no listener if it gives up on a connection while setting it up.
    }
  }
}
