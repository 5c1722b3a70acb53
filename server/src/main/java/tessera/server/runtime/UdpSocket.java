package tessera.server.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import tessera.base.Address;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.runtime.Network;

/** The socket to all peers. It gathers what arrives, and sends once a turn. */
final class UdpSocket implements Network {
  /** Enough for a burst from every neighbour. Linux grants at most {@code net.core.rmem_max}. */
  private static final int SOCKET_BUFFER_BYTES = 8 << 20;

  /** Held here while the kernel's buffer is full. Beyond it datagrams are dropped and counted. */
  private static final int MAX_UNSENT_BYTES = 8 << 20;

  /** Longer than any lawful datagram, so that one that was cut short can't pass for whole. */
  private static final int SLOT_BYTES = 2048;

  private static final int SLOTS_PER_SYSTEM_CALL = 32;

  private record Arrival(InetSocketAddress from, byte[] datagram) {}

  private final AddressBook addresses;
  private final Channel channel;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final Counter unsent = new Counter();
  private boolean needsFlush;

  /** Binds. Must be called on the thread that owns {@code loop}. */
  UdpSocket(InetSocketAddress address, ManualIoEventLoop loop, Executor owner) {
    addresses = new AddressBook(owner);
    ChannelFactory<Channel> channels = Transport::datagramChannel;
    var bootstrap =
        new Bootstrap()
            .group(loop)
            .channelFactory(channels)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES))
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(SLOT_BYTES * SLOTS_PER_SYSTEM_CALL)
                    .maxMessagesPerRead(SLOTS_PER_SYSTEM_CALL))
            .handler(new Receiver());
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, SLOT_BYTES);
    }
    ChannelFuture bind = bootstrap.bind(address);
    while (!bind.isDone()) {
      loop.runNow();
    }
    Transport.requireBound(bind, "UDP", address);
    channel = bind.channel();
  }

  void report(Metrics metrics) {
    metrics.gauge(
        "datagrams_unsent_total",
        "Datagrams that the socket could not send: no route, no room, or an unresolved name.",
        unsent::value);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches exceptionCaught.
  public void send(Address to, byte[] datagram) {
    InetSocketAddress recipient = addresses.socketOf(to);
    if (recipient == null || !channel.isWritable()) {
      unsent.increment();
      return;
    }
    ByteBuf bytes = channel.alloc().directBuffer(datagram.length).writeBytes(datagram);
    channel.write(new DatagramPacket(bytes, recipient), channel.voidPromise());
    needsFlush = true;
  }

  void flush() {
    if (needsFlush) {
      needsFlush = false;
      channel.flush();
    }
  }

  int arrived() {
    return arrivals.size();
  }

  void drainTo(BiConsumer<Address, byte[]> receiver) {
    for (Arrival arrival : arrivals) {
      receiver.accept(AddressBook.addressOf(arrival.from()), arrival.datagram());
    }
    arrivals.clear();
  }

  /** Only gathers: Netty would swallow a broken invariant thrown from inside a handler. */
  private final class Receiver extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      arrivals.add(new Arrival(packet.sender(), ByteBufUtil.getBytes(packet.content())));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      unsent.increment();
    }
  }
}
