package tessera.server.runtime;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.util.function.LongSupplier;

/**
 * Selects Netty's transport for clients: Linux's epoll if it is available, and otherwise the JDK's
 * NIO.
 */
public final class NettyTransport {
  private NettyTransport() {}

  /**
   * Returns handlers for event loops that sleep until woken, or follow a {@link ThreadPacer} while
   * the pacing interval is above zero.
   */
  public static IoHandlerFactory ioHandlers(LongSupplier pacingNanos) {
    SelectStrategyFactory strategies =
        () -> {
          var pacer = new ThreadPacer();
          return (poll, hasTasks) -> {
            long periodNanos = pacingNanos.getAsLong();
            if (periodNanos > 0) {
              pacer.await(periodNanos);
              return poll.get();
            }
            return hasTasks ? poll.get() : SelectStrategy.SELECT;
          };
        };
    return Epoll.isAvailable()
        ? EpollIoHandler.newFactory(0, strategies)
        : NioIoHandler.newFactory(SelectorProvider.provider(), strategies);
  }

  public static ServerChannel listener() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Turns a failure to bind into a line for the operator. */
  public static StartupException cannotListen(
      String protocol, InetSocketAddress address, Throwable cause) {
    String why = String.valueOf(cause.getMessage());
    return new StartupException(
        "cannot listen on %s:%d (%s): %s; stop what is using the port, or change --listen"
            .formatted(
                address.getHostString(),
                address.getPort(),
                protocol,
                why.substring(why.lastIndexOf(':') + 1).strip()));
  }
}
