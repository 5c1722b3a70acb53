package tessera.io;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.Collection;
import java.util.function.Consumer;
import tessera.runtime.Network;

/**
 * Two features of a UDP socket on Linux that Java does not offer.
 *
 * <p><b>Trains.</b> Several datagrams for one peer pass through the kernel as one, if all but the
 * last have {@link Network#TRAIN_DATAGRAM_BYTES} (segmentation and receive offload). In a train of
 * four, each costs a quarter as much. On the wire they are ordinary datagrams.
 *
 * <p><b>Bounces.</b> A machine answers a datagram for a closed port with an ICMP message that
 * quotes it, which the socket's error queue collects. While that queue is on, each error also fails
 * the socket's next call, whichever peer that is for. Java would drop such a datagram and report it
 * as sent, so {@link #trySend} must come first.
 */
final class LinuxSocket {
  static final int MAX_TRAIN_DATAGRAMS = 16;

  private static final int SOL_IP = 0;
  private static final int IP_RECVERR = 11;
  private static final int SOL_IPV6 = 41;
  private static final int IPV6_RECVERR = 25;
  private static final int SOL_UDP = 17;
  private static final int UDP_SEGMENT = 103;
  private static final int UDP_GRO = 104;
  private static final int MSG_ERRQUEUE = 0x2000;
  private static final int ECONNREFUSED = 111;

  private static final int MAX_ERRORS_PER_TURN = 64;
  private static final int QUOTE_BYTES = 64;

  /** The kernel joins no more than this. */
  private static final int MAX_ARRIVING_BYTES = 64 << 10;

  private final SocketMessage error;
  private final SocketMessage leaving;
  private final SocketMessage arriving;
  private final boolean hasTrains;

  // The part of the arriving train that has yet to be read, and the size of its datagrams.
  private int offset;
  private int end;
  private int datagramBytes;

  /** Turns both features on. It needs a successful {@link Libc#load}. */
  LinuxSocket(DatagramChannel channel) {
    int socket = Libc.descriptorOf(channel);
    error = new SocketMessage(socket, QUOTE_BYTES);
    arriving = new SocketMessage(socket, MAX_ARRIVING_BYTES);
    leaving = new SocketMessage(socket, MAX_TRAIN_DATAGRAMS * Network.TRAIN_DATAGRAM_BYTES);
    leaving.setControl(SOL_UDP, UDP_SEGMENT, (short) Network.TRAIN_DATAGRAM_BYTES);
    Libc.setsockopt(socket, SOL_IP, IP_RECVERR, 1);
    Libc.setsockopt(socket, SOL_IPV6, IPV6_RECVERR, 1);
    // A kernel that has this also knows UDP_SEGMENT, and will not send a train as one datagram.
    hasTrains = Libc.setsockopt(socket, SOL_UDP, UDP_GRO, 1);
  }

  boolean hasTrains() {
    return hasTrains;
  }

  /** Passes on the first bytes of each datagram that has bounced, and discards other errors. */
  void takeBounces(Consumer<byte[]> receiver) {
    for (int i = 0; i < MAX_ERRORS_PER_TURN; i++) {
      int length = error.receive(MSG_ERRQUEUE);
      if (length < 0) {
        return;
      } else if (error.controlValue() == ECONNREFUSED) {
        byte[] quote = new byte[length];
        error.content().get(0, quote);
        receiver.accept(quote);
      }
    }
  }

  /**
   * Sends one datagram or a train, and returns whether it did. One thread at a time may call this.
   */
  boolean trySend(Collection<DatagramSender.OutgoingDatagram> datagrams) {
    InetSocketAddress to = null;
    int length = 0;
    for (DatagramSender.OutgoingDatagram datagram : datagrams) {
      leaving.content().put(length, datagram.bytes, 0, datagram.bytes.limit());
      length += datagram.bytes.limit();
      to = datagram.to;
    }
    return leaving.send(requireNonNull(to), length, datagrams.size() > 1);
  }

  /**
   * Copies as much of the next datagram as fits, and returns that length, or -1 if there is none.
   */
  int receive(byte[] target) {
    if (!hasUnreadDatagram()) {
      offset = 0;
      end = arriving.receive(0);
      if (end < 0) {
        return -1;
      }
      datagramBytes = arriving.controlValue() > 0 ? arriving.controlValue() : end;
    }
    int length = Math.min(Math.min(datagramBytes, end - offset), target.length);
    arriving.content().get(offset, target, 0, length);
    offset += datagramBytes;
    return length;
  }

  /** Returns whether part of a train is left, which the kernel counts as read. */
  boolean hasUnreadDatagram() {
    return offset < end;
  }

  /** Returns the source of the datagram that was received last. */
  InetSocketAddress source() {
    return arriving.source();
  }
}
