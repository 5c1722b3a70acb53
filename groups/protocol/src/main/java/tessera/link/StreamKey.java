package tessera.link;

import tessera.link.Links.Protocol;

/** Packs a protocol and one of its stream numbers into the number that frames carry. */
final class StreamKey {
  private static final int PROTOCOL_BITS = 3;

  /** How many protocols the wire format has room for. */
  static final int PROTOCOLS = 1 << PROTOCOL_BITS;

  private StreamKey() {}

  static long of(Protocol protocol, int stream) {
    return Integer.toUnsignedLong(stream) << PROTOCOL_BITS | protocol.ordinal();
  }

  static int protocolOrdinal(long key) {
    return (int) (key & (PROTOCOLS - 1));
  }

  static int stream(long key) {
    return (int) (key >>> PROTOCOL_BITS);
  }

  /**
   * Returns the protocol's next stream. Stream numbers wrap around only after a full window of
   * frames.
   */
  static long next(long key) {
    return (key + PROTOCOLS) % (PROTOCOLS * StreamFrame.WINDOW);
  }
}
