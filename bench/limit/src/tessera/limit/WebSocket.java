package tessera.limit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import tessera.limit.Linux.Call;

/** One end of a WebSocket connection (RFC 6455), with unfragmented text frames of under 64 KiB. */
class WebSocket {
  /** Receives one message, which is a range of the bytes. */
  interface Handler {
    void onMessage(WebSocket from, byte[] bytes, int at, int end);
  }

  /** The buffers that all the connections of one thread share. */
  static final class Buffers {
    private final MemorySegment transfer = Linux.allocate(TRANSFER_BYTES);
    private final Bytes received = new Bytes(2 * TRANSFER_BYTES);
  }

  static final int UNMASKED = 0;

  private static final int TRANSFER_BYTES = 1 << 16;
  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int LONGEST_HEADER = 8;
  private static final String UPGRADE = "Upgrade: websocket\r\nConnection: Upgrade\r\n";
  private static final String KEY_HEADER = "Sec-WebSocket-Key: ";
  private static final String END_OF_HEADERS = "\r\n\r\n";

  final int socket;
  private final Buffers buffers;
  private final Bytes partialFrame = new Bytes(0);
  private final Bytes unsent = new Bytes(1024);
  private boolean upgraded;

  WebSocket(int socket, Buffers buffers) {
    this.socket = socket;
    this.buffers = buffers;
  }

  /** Makes a client's handshake, on a blocking socket. */
  final void requestUpgrade() {
    unsent.put(
        "GET /v1/ws HTTP/1.1\r\nHost: limit\r\n" + UPGRADE + "Sec-WebSocket-Version: 13\r\n");
    unsent.put(KEY_HEADER + "dGhlIHNhbXBsZSBub25jZQ==" + END_OF_HEADERS);
    flush();
    Linux.call(Call.RECVFROM, socket, buffers.transfer.address(), TRANSFER_BYTES, 0);
    upgraded = true;
  }

  /** Reads all that has arrived. It returns false if the other end has closed the connection. */
  final boolean read(Handler handler) {
    int count;
    do {
      count =
          Linux.attempt(
              Call.RECVFROM,
              socket,
              buffers.transfer.address(),
              TRANSFER_BYTES,
              Linux.MSG_DONTWAIT);
      if (count > 0) {
        Bytes received = buffers.received.clear().put(partialFrame).put(buffers.transfer, 0, count);
        int used = upgraded ? decodeFrames(received, handler) : acceptUpgrade(received);
        partialFrame.clear().put(received.array, used, received.length - used);
      }
    } while (count == TRANSFER_BYTES);
    return count != 0;
  }

  /** Adds a frame to those that the next flush sends. Only a client masks its frames. */
  final void queue(byte[] bytes, int at, int length, int mask) {
    int maskBit = mask == UNMASKED ? 0 : MASKED;
    unsent.putByte(FINAL_TEXT_FRAME);
    if (length < TWO_BYTE_LENGTH) {
      unsent.putByte(maskBit | length);
    } else {
      unsent.putByte(maskBit | TWO_BYTE_LENGTH).putByte(length >> Byte.SIZE).putByte(length);
    }
    if (mask == UNMASKED) {
      unsent.put(bytes, at, length);
    } else {
      unsent.putInt(mask).put(bytes, at, length);
      applyMask(unsent.array, unsent.length - length, length, mask);
    }
  }

  /** Makes at most one write, and returns whether everything has been sent. */
  final boolean flush() {
    if (unsent.length > 0) {
      int count = Math.min(unsent.length, TRANSFER_BYTES);
      unsent.copyTo(buffers.transfer, 0, count);
      int sent =
          Linux.attempt(Call.SENDTO, socket, buffers.transfer.address(), count, Linux.MSG_NOSIGNAL);
      unsent.dropFirst(Math.max(0, sent));
    }
    return unsent.length == 0;
  }

  /** Returns how many bytes were whole frames. Every message is longer than the longest header. */
  private int decodeFrames(Bytes received, Handler handler) {
    byte[] bytes = received.array;
    int at = 0;
    while (received.length - at >= LONGEST_HEADER) {
      boolean masked = (bytes[at + 1] & MASKED) != 0;
      int length = bytes[at + 1] & (MASKED - 1);
      int body = at + (masked ? 6 : 2);
      if (length == TWO_BYTE_LENGTH) {
        length = (bytes[at + 2] & 0xff) << Byte.SIZE | (bytes[at + 3] & 0xff);
        body += 2;
      }
      if (body + length > received.length) {
        break;
      } else if (masked) {
        applyMask(bytes, body, length, Bytes.getInt(bytes, body - Integer.BYTES));
      }
      at = body + length;
      handler.onMessage(this, bytes, body, at);
    }
    return at;
  }

  private int acceptUpgrade(Bytes received) {
    var request = new String(received.array, 0, received.length, US_ASCII);
    if (!request.endsWith(END_OF_HEADERS)) {
      return 0;
    }
    String key =
        request.split(KEY_HEADER)[1].split("\r")[0] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
    try {
      byte[] digest = MessageDigest.getInstance("SHA-1").digest(key.getBytes(US_ASCII));
      unsent.put("HTTP/1.1 101 Switching Protocols\r\n" + UPGRADE + "Sec-WebSocket-Accept: ");
      unsent.put(Base64.getEncoder().encode(digest)).put(END_OF_HEADERS);
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
    upgraded = true;
    flush();
    return received.length;
  }

  private static void applyMask(byte[] bytes, int at, int length, int mask) {
    long twice = Integer.toUnsignedLong(mask) * 0x1_0000_0001L;
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      Bytes.setLong(bytes, at + i, Bytes.getLong(bytes, at + i) ^ twice);
    }
    for (; i < length; i++) {
      bytes[at + i] ^= (byte) (mask >> Byte.SIZE * (i % Integer.BYTES));
    }
  }
}
