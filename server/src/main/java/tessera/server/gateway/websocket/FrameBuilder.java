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

  private final byte[] bytes = new byte[MAX_HEADER_BYTES + MAX_BYTES + 2];
  private final ByteBuffer result = ByteBuffer.allocateDirect(bytes.length);
  private int end;
  private int messages;

  void begin() {
    end = MAX_HEADER_BYTES;
    messages = 0;
  }

  int size() {
    return end - MAX_HEADER_BYTES;
  }

  void add(byte[] json) {
    bytes[end++] = (byte) (messages++ == 0 ? '[' : ',');
    put(json, 0, json.length);
  }

  /** Returns the frame of the messages that were added: an array, unless there is only one. */
  ByteBuffer finish() {
    if (messages > 1) {
      bytes[end++] = ']';
    }
    int start = messages > 1 ? MAX_HEADER_BYTES : MAX_HEADER_BYTES + 1;
    return from(putHeader(start, end - start));
  }

  /** Returns a piece of the frame of one message. The first piece includes the header. */
  ByteBuffer piece(byte[] json, int offset, int length) {
    begin();
    put(json, offset, length);
    return from(offset == 0 ? putHeader(MAX_HEADER_BYTES, json.length) : MAX_HEADER_BYTES);
  }

  private void put(byte[] json, int offset, int length) {
    System.arraycopy(json, offset, bytes, end, length);
    end += length;
  }

  /** Puts the header of RFC 6455, section 5.2, before a text, and returns where it begins. */
  private int putHeader(int textStart, int length) {
    int at = textStart;
    int extraBytes = length < 126 ? 0 : length <= 0xffff ? Short.BYTES : Long.BYTES;
    for (int i = 0; i < extraBytes; i++) {
      bytes[--at] = (byte) ((long) length >> (i * Byte.SIZE));
    }
    bytes[--at] = (byte) (extraBytes == 0 ? length : extraBytes == Short.BYTES ? 126 : 127);
    bytes[--at] = FINAL_TEXT_FRAME;
    return at;
  }

  private ByteBuffer from(int start) {
    return result.clear().put(bytes, start, end - start).flip();
  }
}
