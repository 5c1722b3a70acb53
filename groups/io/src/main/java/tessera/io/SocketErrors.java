package tessera.io;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.util.function.Consumer;
import tessera.runtime.Network;

/**
 * The error queue of a UDP socket on Linux. A machine answers a datagram for a closed port with an
 * ICMP message that quotes it, which is called a <em>bounce</em> here.
 *
 * <p>While the queue is on, each error also fails the socket's next call, whichever peer that is
 * for. Java would drop such a datagram and report it as sent, so {@link #trySend} must come first.
 */
final class SocketErrors {
  private static final int SOL_IP = 0;
  private static final int IP_RECVERR = 11;
  private static final int SOL_IPV6 = 41;
  private static final int IPV6_RECVERR = 25;
  private static final int MSG_ERRQUEUE = 0x2000;
  private static final int ECONNREFUSED = 111;
  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;

  private static final int MAX_ERRORS_PER_TURN = 64;

  // The places and sizes of the structures in memory. The two threads have separate cache lines.
  private static final int MESSAGE = 0;
  private static final int VECTOR = 64;
  private static final int CONTROL = 128;
  private static final int CONTROL_BYTES = 128;
  private static final int QUOTE = 256;
  private static final int QUOTE_BYTES = 64;
  private static final int RECIPIENT = 384;
  private static final int RECIPIENT_BYTES = 28;
  private static final int DATAGRAM = 448;

  // The fields of a msghdr, and the errno in the control message.
  private static final int MSG_IOV = MESSAGE + 16;
  private static final int MSG_IOVLEN = MESSAGE + 24;
  private static final int MSG_CONTROL = MESSAGE + 32;
  private static final int MSG_CONTROLLEN = MESSAGE + 40;
  private static final int EE_ERRNO = CONTROL + 16;

  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(DATAGRAM + Network.JUMBO_DATAGRAM_BYTES)
          .order(ByteOrder.LITTLE_ENDIAN);
  private final long base = Libc.addressOf(memory);
  private final int socket;

  /** Needs a successful {@link Libc#load}. */
  SocketErrors(DatagramChannel channel) {
    socket = Libc.descriptorOf(channel);
    memory.putLong(MSG_IOV, base + VECTOR).putLong(MSG_IOVLEN, 1);
    memory.putLong(MSG_CONTROL, base + CONTROL);
    memory.putLong(VECTOR, base + QUOTE).putLong(VECTOR + Long.BYTES, QUOTE_BYTES);
  }

  /** Turns the queue on, for each version of IP that the socket speaks. */
  void enable() {
    Libc.setsockopt(socket, SOL_IP, IP_RECVERR, 1);
    Libc.setsockopt(socket, SOL_IPV6, IPV6_RECVERR, 1);
  }

  /** Passes on the first bytes of each datagram that has bounced, and discards other errors. */
  void takeBounces(Consumer<byte[]> receiver) {
    for (int i = 0; i < MAX_ERRORS_PER_TURN; i++) {
      memory.putLong(MSG_CONTROLLEN, CONTROL_BYTES).putInt(EE_ERRNO, 0);
      int length = (int) Libc.recvmsg(socket, base + MESSAGE, MSG_ERRQUEUE);
      if (length < 0) {
        return;
      } else if (memory.getInt(EE_ERRNO) == ECONNREFUSED) {
        byte[] quote = new byte[length];
        memory.get(QUOTE, quote);
        receiver.accept(quote);
      }
    }
  }

  /** Returns whether the datagram was sent. One thread at a time may call this. */
  boolean trySend(ByteBuffer datagram, InetSocketAddress to) {
    byte[] host = to.getAddress().getAddress();
    memory.putShort(RECIPIENT + 2, Short.reverseBytes((short) to.getPort()));
    if (to.getAddress() instanceof Inet6Address scoped) {
      memory.putShort(RECIPIENT, AF_INET6).putInt(RECIPIENT + 4, 0).put(RECIPIENT + 8, host);
      memory.putInt(RECIPIENT + 24, scoped.getScopeId());
    } else {
      memory.putShort(RECIPIENT, AF_INET).put(RECIPIENT + 4, host);
    }
    int length = datagram.remaining();
    memory.put(DATAGRAM, datagram, datagram.position(), length);
    return Libc.sendto(socket, base + DATAGRAM, length, base + RECIPIENT, RECIPIENT_BYTES) >= 0;
  }
}
