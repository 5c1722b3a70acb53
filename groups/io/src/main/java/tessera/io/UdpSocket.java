package tessera.io;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Metrics;
import tessera.link.LaneTag;
import tessera.runtime.Network;

/**
 * The UDP socket through which the event loop reaches all peers. Outgoing datagrams are queued, and
 * sent once per turn.
 */
final class UdpSocket implements Network, Closeable {
  /** Takes one datagram. The address and the bytes are valid only during the call. */
  interface Receiver {
    void onDatagram(Supplier<Address> from, byte[] buffer, int length);
  }

  /** Formats a source address on demand, because a datagram within a session does not need it. */
  private record Source(InetSocketAddress socket) implements Supplier<Address> {
    @Override
    public Address get() {
      return AddressResolver.addressOf(socket);
    }
  }

  private record HandedOver(Supplier<Address> from, byte[] datagram) {}

  /** Beyond this many, datagrams from other lanes are dropped and counted, as by a full socket. */
  private static final int MAX_HANDED_OVER = 4096;

  /** Enough for a burst from every neighbour. Linux grants at most {@code net.core.rmem_max}. */
  private static final int SOCKET_BUFFER_BYTES = 8 << 20;

  /** This is longer than any valid datagram, so that a truncated one cannot look complete. */
  private final ByteBuffer arriving = ByteBuffer.allocateDirect(JUMBO_DATAGRAM_BYTES + 1);

  private final byte[] arrived = new byte[arriving.capacity()];
  private final AddressResolver addresses;
  private final DatagramChannel channel;
  private final Selector selector;
  private final DatagramSender sender;
  private final ProbePacer probes = new ProbePacer(this::halfOfSendBuffer, new SplittableRandom());
  private final SharedPort port;
  private final int lane;
  private final Supplier<Address> ownAddress;
  private final Queue<HandedOver> inbox = new MpscArrayQueue<>(MAX_HANDED_OVER);
  private final Set<UdpSocket> siblingsToWake = new HashSet<>();
  private volatile boolean isWaiting;
  private @Nullable SocketErrors errors;
  private boolean isBacklogged;
  private long misdirected;
  private long notHandedOver;

  UdpSocket(SharedPort port, Executor owner) throws IOException {
    this.port = port;
    ownAddress = port::advertised;
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      lane = port.bind(channel, this);
      channel.configureBlocking(false);
      selector = Selector.open();
      channel.register(selector, SelectionKey.OP_READ);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    addresses = new AddressResolver(owner, port.listen().getAddress());
    sender = new DatagramSender(channel);
  }

  /** Starts to collect bounces. It needs a successful {@link Libc#load}. */
  void collectBounces() {
    errors = new SocketErrors(channel);
    sender.sendThrough(errors);
    errors.enable();
  }

  /** Passes on the quotes in the bounces that have come, which may be for any lane of the port. */
  void takeBounces(Consumer<byte[]> receiver) {
    if (errors != null) {
      errors.takeBounces(receiver);
    }
  }

  void report(Metrics metrics) {
    metrics.gauge(
        "datagrams_unsent_total",
        "Datagrams that the socket could not send: no route, no room, or an unresolved name.",
        Metrics.Merge.SUM,
        () -> sender.unsent() + notHandedOver);
    metrics.gauge(
        "datagrams_misdirected_total",
        "Datagrams that the kernel gave to the wrong thread, which handed them over.",
        Metrics.Merge.SUM,
        () -> misdirected);
  }

  @Override
  public void send(Address to, byte[] datagram) {
    sendCopy(to, datagram, datagram.length);
  }

  @Override
  public void sendCopy(Address to, byte[] buffer, int length) {
    UdpSocket sibling = port.sibling(lane, to.lane());
    if (sibling != null && to.sharesPortWith(port.advertised())) {
      handOver(sibling, ownAddress, buffer, length);
    } else {
      sender.add(addresses.socketOf(to), buffer, length);
    }
  }

  private void handOver(UdpSocket sibling, Supplier<Address> from, byte[] buffer, int length) {
    if (!sibling.inbox.offer(new HandedOver(from, Arrays.copyOf(buffer, length)))) {
      notHandedOver++;
    }
    siblingsToWake.add(sibling);
  }

  /**
   * Bypasses the address cache, because forged sender addresses would fill it and evict those of
   * the peers.
   */
  @Override
  public void reply(Address unauthenticatedSender, byte[] datagram) {
    sender.add(AddressResolver.literalOf(unauthenticatedSender), datagram, datagram.length);
  }

  @Override
  public boolean admitsProbe(Object stream, int bytes) {
    return probes.admits(stream, bytes, System.nanoTime());
  }

  @Override
  public boolean mayCarryJumbo(Address to) {
    InetSocketAddress socket = addresses.socketOf(to);
    boolean hasLibc = errors != null;
    return hasLibc && socket != null && RouteMtu.admits(socket, JUMBO_DATAGRAM_BYTES);
  }

  /** Linux grants twice the size that Java reports, and at most twice {@code net.core.wmem_max}. */
  private int halfOfSendBuffer() {
    try {
      return channel.getOption(StandardSocketOptions.SO_SNDBUF);
    } catch (IOException closed) {
      return SOCKET_BUFFER_BYTES;
    }
  }

  @Override
  public Address resolved(Address address) {
    InetSocketAddress socket = addresses.socketOf(address);
    return socket == null ? address : AddressResolver.addressOf(socket).withLane(address.lane());
  }

  void flush(boolean mayHandOff) {
    if (!siblingsToWake.isEmpty()) {
      for (UdpSocket sibling : siblingsToWake) {
        if (sibling.isWaiting) {
          sibling.wake();
        }
      }
      siblingsToWake.clear();
    }
    sender.flush(mayHandOff);
  }

  /**
   * Passes received datagrams to the receiver until there are no more or a limit is reached, and
   * returns their number.
   */
  int receive(int max, long maxNanos, Receiver receiver) {
    try {
      long startNanos = System.nanoTime();
      int count = 0;
      isBacklogged = false;
      // The two sources take turns, so that neither can starve the other.
      boolean mayHaveMore = true;
      while (!isBacklogged) {
        mayHaveMore = mayHaveMore && receiveFromKernel(receiver);
        int taken = (mayHaveMore ? 1 : 0) + (receiveFromSibling(receiver) ? 1 : 0);
        if (taken == 0) {
          break;
        }
        count += taken;
        isBacklogged = count >= max || System.nanoTime() - startNanos >= maxNanos;
      }
      return count;
    } catch (IOException e) {
      throw new IllegalStateException("cannot read the peers' socket", e);
    }
  }

  private boolean receiveFromKernel(Receiver receiver) throws IOException {
    if (!(receiveNext() instanceof InetSocketAddress from)) {
      return false;
    }
    int length = arriving.position();
    arriving.get(0, arrived, 0, length);
    UdpSocket sibling = port.sibling(lane, LaneTag.recipientOf(arrived, length));
    if (sibling == null) {
      receiver.onDatagram(new Source(from), arrived, length);
    } else {
      misdirected++;
      handOver(sibling, new Source(from), arrived, length);
    }
    return true;
  }

  private @Nullable SocketAddress receiveNext() throws IOException {
    try {
      return channel.receive(arriving.clear());
    } catch (SocketException | ProtocolException ofEarlierDatagram) {
      if (errors == null) {
        throw ofEarlierDatagram;
      }
      return null;
    }
  }

  private boolean receiveFromSibling(Receiver receiver) {
    HandedOver next = inbox.poll();
    if (next != null) {
      receiver.onDatagram(next.from(), next.datagram(), next.datagram().length);
    }
    return next != null;
  }

  /** Returns whether the last call of {@link #receive} ended at one of its limits. */
  boolean isBacklogged() {
    return isBacklogged;
  }

  /**
   * Sleeps until a datagram arrives, {@link #wake} is called, or the timeout passes. The timeout is
   * rounded up to a millisecond.
   */
  void await(long nanos) {
    isWaiting = true;
    try {
      if (inbox.isEmpty()) {
        selector.select(ready -> {}, TimeUnit.NANOSECONDS.toMillis(nanos - 1) + 1);
      }
    } catch (IOException e) {
      throw new IllegalStateException("cannot wait on the peers' socket", e);
    } finally {
      isWaiting = false;
    }
  }

  /** Ends {@link #await}. Any thread may call this. */
  void wake() {
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    sender.close();
    addresses.close();
    try (channel) {
      selector.close();
    }
  }
}
