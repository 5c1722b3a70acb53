package tessera.bench.rig;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Puts a distance between the zones of servers that run on one machine. Each server advertises an
 * address of the relay, which delays whatever crosses zones. Clients count as in zone 0. Not every
 * kernel has a queueing discipline that can delay packets.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write is a lost packet, or ends in a close.
final class ZoneRelay implements AutoCloseable {
  private static final int THREADS = 4;
  private static final int LARGEST_DATAGRAM = 1 << 16;
  private static final int SOCKET_BYTES = 4 << 20;

  private record Site(int zone, Channel socket) {}

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(THREADS, EpollIoHandler.newFactory());
  private final Map<InetSocketAddress, Site> sites = new ConcurrentHashMap<>();
  private final long oneWayNanos;

  ZoneRelay(Duration roundTrip) {
    this.oneWayNanos = roundTrip.toNanos() / 2;
  }

  /** Relays the connections and datagrams that reach {@code advertised} to the server. */
  void add(InetSocketAddress advertised, InetSocketAddress server, int zone) {
    sites.put(server, new Site(zone, relayDatagrams(advertised, server, zone)));
    new ServerBootstrap()
        .group(loop)
        .channel(EpollServerSocketChannel.class)
        .childOption(ChannelOption.AUTO_READ, false)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel client) {
                relayConnection(client, server, delayBetween(0, zone));
              }
            })
        .bind(advertised)
        .syncUninterruptibly();
  }

  private Channel relayDatagrams(InetSocketAddress advertised, InetSocketAddress server, int zone) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, SOCKET_BYTES)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(LARGEST_DATAGRAM))
        .handler(
            new SimpleChannelInboundHandler<DatagramPacket>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                Site from = sites.get(packet.sender());
                if (from != null) {
                  var relayed = new DatagramPacket(packet.content().copy(), server);
                  after(
                      context,
                      delayBetween(from.zone, zone),
                      () -> from.socket.writeAndFlush(relayed));
                }
              }
            })
        .bind(advertised)
        .syncUninterruptibly()
        .channel();
  }

  private void relayConnection(Channel client, InetSocketAddress server, long delayNanos) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .handler(new Pipe(client, delayNanos))
            .connect(server);
    client.pipeline().addLast(new Pipe(connecting.channel(), delayNanos));
    connecting.addListener(
        attempt -> {
          if (attempt.isSuccess()) {
            client.config().setAutoRead(true);
          } else {
            client.close();
          }
        });
  }

  private long delayBetween(int zone, int other) {
    return zone == other ? 0 : oneWayNanos;
  }

  private static void after(ChannelHandlerContext context, long delayNanos, Runnable task) {
    context.executor().schedule(task, delayNanos, NANOSECONDS);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, NANOSECONDS);
  }

  /** One direction of a connection. */
  private static final class Pipe extends ChannelInboundHandlerAdapter {
    private final Channel to;
    private final long delayNanos;

    Pipe(Channel to, long delayNanos) {
      this.to = to;
      this.delayNanos = delayNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      after(context, delayNanos, () -> to.writeAndFlush(bytes));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      after(context, delayNanos, to::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
