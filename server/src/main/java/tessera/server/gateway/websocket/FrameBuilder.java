package tessera.server.gateway.websocket;

import java.nio.ByteBuffer;

/**
 * Builds the bytes of one write to a WebSocket: a text frame of several messages, or a piece of a
 * large message's frame. One event loop uses it for all its connections, so a result lasts only
 * until the next call.
 */
final class FrameBuilder {
  /** The most text in one write. */
  static final int MAX_BYTES = 64 << 10;

  private static final byte FINAL_TEXT_FRAME = (byte) 0x81;
  private static final int MAX_HEADER_BYTES = 10;

  private final ByteBuffer bytes = ByteBuffer.allocateDirect(MAX_HEADER_BYTES + MAX_BYTES + 2);
  private int messages;

  void begin() {
    bytes.clear().position(MAX_HEADER_BYTES);
    messages = 0;
  }

  int size() {
    return bytes.position() - MAX_HEADER_BYTES;
  }

  void add(byte[] json) {
    bytes.put((byte) (messages++ == 0 ? '[' : ',')).put(json);
  }

  /** Returns the frame of the messages that were added: an array, unless there is only one. */
  ByteBuffer finish() {
    if (messages > 1) {
      bytes.put((byte) ']');
    }
    int start = messages > 1 ? MAX_HEADER_BYTES : MAX_HEADER_BYTES + 1;
    return withHeader(start, bytes.position() - start);
  }

  /** Returns a piece of the frame of one message. The first piece includes the header. */
  ByteBuffer piece(byte[] json, int offset, int length) {
    begin();
    bytes.put(json, offset, length);
    return offset == 0
        ? withHeader(MAX_HEADER_BYTES, json.length)
        : bytes.flip().position(MAX_HEADER_BYTES);
  }

  /** Puts the header of RFC 6455, section 5.2, before the text that begins at {@code start}. */
  private ByteBuffer withHeader(int start, int length) {
    int header;
    if (length < 126) {
      header = start - 2;
      bytes.put(header + 1, (byte) length);
    } else if (length <= 0xffff) {
      header = start - 4;
      bytes.put(header + 1, (byte) 126).putShort(header + 2, (short) length);
    } else {
      header = start - MAX_HEADER_BYTES;
      bytes.put(header + 1, (byte) 127).putLong(header + 2, length);
    }
    return bytes.put(header, FINAL_TEXT_FRAME).flip().position(header);
  }
}
