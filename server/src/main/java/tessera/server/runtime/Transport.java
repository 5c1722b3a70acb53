package tessera.server.runtime;

import io.netty.channel.ChannelFuture;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;

/** Linux's epoll, which moves many datagrams in one system call, or else the JDK's NIO. */
public final class Transport {
  private Transport() {}

  public static IoHandlerFactory ioHandlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static ServerChannel listener() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static DatagramChannel datagramChannel() {
    return Epoll.isAvailable() ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  /** Turns a finished attempt to bind, if it failed, into a line for the operator. */
  public static void requireBound(ChannelFuture bind, String protocol, InetSocketAddress address) {
    if (!bind.isSuccess()) {
      String why = String.valueOf(bind.cause().getMessage());
      throw new StartupException(
          "cannot listen on %s:%d (%s): %s; stop what is using the port, or change --listen"
              .formatted(
                  address.getHostString(),
                  address.getPort(),
                  protocol,
                  why.substring(why.lastIndexOf(':') + 1).strip()));
    }
  }
}
