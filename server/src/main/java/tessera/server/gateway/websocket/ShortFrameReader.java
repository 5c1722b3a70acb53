package tessera.server.gateway.websocket;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads the usual frames of RFC 6455, section 5.2: whole, masked texts of under 64 KiB. One event
 * loop uses it for all its connections.
 */
final class ShortFrameReader {
  /** Takes the text of one frame, and must not refer to the array afterwards. */
  interface Receiver {
    void onText(byte[] utf8, int length);
  }

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_BYTES = 64 << 10;
  private static final byte FINAL_TEXT_FRAME = (byte) 0x81;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int MASK_BYTES = 4;
  private static final int MIN_HEADER_BYTES = 2 + MASK_BYTES;

  // A text is unmasked in whole words, which may reach beyond its end.
  private final byte[] frames = new byte[MAX_BYTES + Long.BYTES];
  private final byte[] text = new byte[MAX_BYTES + Long.BYTES];

  /** Consumes frames up to the first that is incomplete, or of another kind. */
  void read(ByteBuf in, Receiver receiver) {
    int end = Math.min(in.readableBytes(), MAX_BYTES);
    in.getBytes(in.readerIndex(), frames, 0, end);
    int at = 0;
    while (end - at >= MIN_HEADER_BYTES && frames[at] == FINAL_TEXT_FRAME) {
      int length = lengthOfFrameAt(at);
      int start = at + MIN_HEADER_BYTES + (length < TWO_BYTE_LENGTH ? 0 : 2);
      if (length < 0 || start + length > end) {
        break;
      }
      unmask(start, length);
      receiver.onText(text, length);
      at = start + length;
    }
    in.skipBytes(at);
  }

  /**
   * Returns less than 0 unless the frame is masked, and has a short length in its shortest form.
   */
  private int lengthOfFrameAt(int at) {
    int first = (frames[at + 1] & 0xff) - MASKED;
    if (first < TWO_BYTE_LENGTH) {
      return first;
    }
    int length = (frames[at + 2] & 0xff) << Byte.SIZE | (frames[at + 3] & 0xff);
    return first == TWO_BYTE_LENGTH && length >= TWO_BYTE_LENGTH ? length : -1;
  }

  private void unmask(int start, int length) {
    long mask = (long) WORDS.get(frames, start - MASK_BYTES) << Integer.SIZE;
    mask |= mask >>> Integer.SIZE;
    for (int i = 0; i < length; i += Long.BYTES) {
      WORDS.set(text, i, (long) WORDS.get(frames, start + i) ^ mask);
    }
  }
}
