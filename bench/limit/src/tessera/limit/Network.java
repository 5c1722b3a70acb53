package tessera.limit;

import java.lang.foreign.MemorySegment;
import java.security.GeneralSecurityException;
import tessera.limit.Linux.Call;
import tessera.limit.Linux.Option;

/**
 * A server's UDP socket, and its links to its peers. One system call sends all of a turn's
 * datagrams, and those for one peer pass through the kernel as one message (GSO and GRO).
 */
final class Network {
  /** Receives one record from a peer. */
  interface Handler {
    void onRecord(int peer, byte[] bytes, int at);
  }

  /** A buffer this large takes the place of flow control. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 20;

  private static final int DATAGRAMS_PER_MESSAGE = 44;
  private static final int MESSAGE_BYTES = 1 << 16;
  private static final int MESSAGES_PER_CALL = 32;

  /**
   * The buffers are staggered, so that their first bytes do not compete for the same cache sets.
   */
  private static final long STRIDE_BYTES = MESSAGE_BYTES + 1472;

  final int socket = Linux.socket(Linux.SOCK_DGRAM);
  final int port;
  private final int self;
  private final Link[] links = new Link[Layout.SERVERS];
  private final Bytes datagram = new Bytes(0);
  private final MemorySegment sendBuffers = Linux.allocate(MESSAGES_PER_CALL * STRIDE_BYTES);
  private final MemorySegment receiveBuffers = Linux.allocate(MESSAGES_PER_CALL * STRIDE_BYTES);
  private final MessageVector toSend = new MessageVector(MESSAGES_PER_CALL);
  private final MessageVector toReceive = new MessageVector(MESSAGES_PER_CALL);
  private int unsentMessages;

  Network(int self) {
    this.self = self;
    if (!Linux.setOption(socket, Option.SO_RCVBUFFORCE, SOCKET_BUFFER_BYTES)) {
      Linux.setOption(socket, Option.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    }
    if (!Linux.setOption(socket, Option.UDP_SEGMENT, Link.DATAGRAM_BYTES)
        || !Linux.setOption(socket, Option.UDP_GRO, 1)) {
      throw new IllegalStateException("this kernel has no UDP segmentation offload");
    }
    port = Linux.bind(socket, self);
    for (int i = 0; i < MESSAGES_PER_CALL; i++) {
      toReceive.set(
          i, MemorySegment.NULL, receiveBuffers.address() + i * STRIDE_BYTES, MESSAGE_BYTES);
    }
  }

  void connect(int[] ports) throws GeneralSecurityException {
    for (int peer = 0; peer < links.length; peer++) {
      links[peer] = new Link(self, peer, ports[peer]);
    }
  }

  /** Returns the stream to the peer. What the caller appends will leave by the deadline. */
  Bytes streamTo(int peer, long deadlineNanos) {
    Link link = links[peer];
    if (link.outgoing.length == 0 || deadlineNanos < link.deadlineNanos) {
      link.deadlineNanos = deadlineNanos;
    }
    return link.outgoing;
  }

  void sendWhatIsDue(long nowNanos) {
    for (Link link : links) {
      if (link.outgoing.length > 0 && link.deadlineNanos <= nowNanos) {
        for (int at = 0;
            at < link.outgoing.length;
            at += DATAGRAMS_PER_MESSAGE * Link.PAYLOAD_BYTES) {
          addMessage(link, at);
        }
        link.outgoing.clear();
      }
    }
    sendMessages();
  }

  void receive(Handler handler) {
    int messages;
    do {
      messages =
          Linux.attempt(
              Call.RECVMMSG, socket, toReceive.address(), MESSAGES_PER_CALL, Linux.MSG_DONTWAIT);
      for (int i = 0; i < messages; i++) {
        int length = toReceive.transferred(i);
        for (int at = 0; at < length; at += Link.DATAGRAM_BYTES) {
          int count = Math.min(Link.DATAGRAM_BYTES, length - at);
          datagram.clear().put(receiveBuffers, i * STRIDE_BYTES + at, count);
          onDatagram(handler);
        }
      }
    } while (messages == MESSAGES_PER_CALL);
  }

  private void onDatagram(Handler handler) {
    int peer = Link.senderOf(datagram);
    links[peer].decrypt(datagram);
    Bytes stream = links[peer].incoming;
    int at = 0;
    while (at + Integer.BYTES <= stream.length
        && at + Records.length(stream.array, at) <= stream.length) {
      handler.onRecord(peer, stream.array, at);
      at += Records.length(stream.array, at);
    }
    stream.dropFirst(at);
  }

  private void addMessage(Link link, int from) {
    long buffer = unsentMessages * STRIDE_BYTES;
    int to = Math.min(link.outgoing.length, from + DATAGRAMS_PER_MESSAGE * Link.PAYLOAD_BYTES);
    int length = 0;
    for (int at = from; at < to; at += Link.PAYLOAD_BYTES) {
      link.encrypt(at, datagram);
      datagram.copyTo(sendBuffers, buffer + length, datagram.length);
      length += datagram.length;
    }
    toSend.set(unsentMessages++, link.address, sendBuffers.address() + buffer, length);
    if (unsentMessages == MESSAGES_PER_CALL) {
      sendMessages();
    }
  }

  private void sendMessages() {
    if (unsentMessages > 0
        && Linux.call(Call.SENDMMSG, socket, toSend.address(), unsentMessages, 0)
            < unsentMessages) {
      throw new IllegalStateException("some datagrams were not sent");
    }
    unsentMessages = 0;
  }
}
