package tessera.bench.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The client side of the WebSocket protocol (RFC 6455), without extensions. It parses bytes
 * incrementally, and throws {@link IllegalStateException} when the connection must be closed.
 */
public final class WebSocketFrames {
  public static final int TEXT = 1;
  public static final int PONG = 10;

  /** A board's 16 MiB, with room for JSON's escapes and for whatever shares its frame. */
  public static final int MAX_MESSAGE_BYTES = 128 << 20;

  private static final int MAX_HANDSHAKE_BYTES = 8 << 10;
  private static final int CONTINUATION = 0;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int FINAL = 0x80;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;
  private static final byte[] NOTHING = {};

  /** Receives what the server sends. The byte arrays are valid only during the call. */
  public interface Reader {
    void onOpen();

    void onText(byte[] bytes, int from, int to);

    void onPing(byte[] payload);
  }

  private final Reader reader;

  /** The key of the handshake, until it is answered. */
  private @Nullable String key;

  /** Buffers an incomplete frame. The buffer is released between frames. */
  private byte[] held = NOTHING;

  private int heldBytes;
  private @Nullable ByteArrayOutputStream fragments;

  public WebSocketFrames(Reader reader) {
    this.reader = reader;
  }

  /** The HTTP request that opens the WebSocket. */
  public String upgrade(String authority, String path) {
    var nonce = new byte[16];
    ThreadLocalRandom.current().nextBytes(nonce);
    key = Base64.getEncoder().encodeToString(nonce);
    return ("GET " + path + " HTTP/1.1\r\nHost: " + authority + "\r\nUpgrade: websocket\r\n")
        + ("Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + key)
        + "\r\n\r\n";
  }

  /** Appends one frame, masking {@code payload} in place. */
  public static void write(ByteBuf out, int opcode, byte[] payload) {
    out.writeByte(FINAL | opcode);
    if (payload.length < TWO_BYTE_LENGTH) {
      out.writeByte(MASKED | payload.length);
    } else if (payload.length <= 0xffff) {
      out.writeByte(MASKED | TWO_BYTE_LENGTH).writeShort(payload.length);
    } else {
      out.writeByte(MASKED | EIGHT_BYTE_LENGTH).writeLong(payload.length);
    }
    int mask = ThreadLocalRandom.current().nextInt();
    ByteBuffer words = ByteBuffer.wrap(payload);
    int at = 0;
    for (; at + Integer.BYTES <= payload.length; at += Integer.BYTES) {
      words.putInt(at, words.getInt(at) ^ mask);
    }
    for (int shift = 24; at < payload.length; shift -= Byte.SIZE) {
      payload[at++] ^= (byte) (mask >> shift);
    }
    out.writeInt(mask).writeBytes(payload);
  }

  /** Allocates nothing for whole frames that fit the scratch array, which it does not keep. */
  public void onBytes(ByteBuf arrived, byte[] scratch) {
    int end = heldBytes + arrived.readableBytes();
    byte[] room = heldBytes == 0 ? scratch : held;
    byte[] bytes = end <= room.length ? room : Arrays.copyOf(held, Math.max(end, 2 * heldBytes));
    arrived.readBytes(bytes, heldBytes, end - heldBytes);
    int at = key == null ? 0 : readHandshake(key, bytes, end);
    for (int next; key == null && (next = readFrame(bytes, at, end)) > at; ) {
      at = next;
    }
    heldBytes = end - at;
    boolean mayKeep = at == 0 && bytes != scratch;
    held = heldBytes == 0 ? NOTHING : mayKeep ? bytes : Arrays.copyOfRange(bytes, at, end);
  }

  /** Like {@link #readFrame}, returns how far it got. */
  private int readHandshake(String sent, byte[] bytes, int end) {
    String text = new String(bytes, 0, end, ISO_8859_1);
    int blankLine = text.indexOf("\r\n\r\n");
    if (blankLine < 0) {
      require(end < MAX_HANDSHAKE_BYTES, "the handshake has no end");
      return 0;
    }
    require(
        text.startsWith("HTTP/1.1 101") && text.substring(0, blankLine).contains(acceptance(sent)),
        "no WebSocket: " + text.substring(0, text.indexOf('\r')));
    key = null;
    reader.onOpen();
    return blankLine + 4;
  }

  private int readFrame(byte[] bytes, int at, int end) {
    if (end - at < 2) {
      return at;
    }
    require((bytes[at] & 0x70) == 0 && (bytes[at + 1] & MASKED) == 0, "a malformed frame");
    long length = bytes[at + 1];
    int from = at + (length == TWO_BYTE_LENGTH ? 4 : length == EIGHT_BYTE_LENGTH ? 10 : 2);
    if (from > end) {
      return at;
    } else if (length >= TWO_BYTE_LENGTH) {
      length = 0;
      for (int i = at + 2; i < from; i++) {
        length = length << Byte.SIZE | (bytes[i] & 0xff);
      }
    }
    int earlier = fragments == null ? 0 : fragments.size();
    require(length >= 0 && length <= MAX_MESSAGE_BYTES - earlier, "a message is too long");
    int to = from + (int) length;
    if (to > end) {
      return at;
    }
    onFrame(bytes[at] & 0x0f, (bytes[at] & FINAL) != 0, bytes, from, to);
    return to;
  }

  private void onFrame(int opcode, boolean last, byte[] bytes, int from, int to) {
    if (opcode == TEXT && last && fragments == null) {
      reader.onText(bytes, from, to);
    } else if (opcode == (fragments == null ? TEXT : CONTINUATION)) {
      ByteArrayOutputStream soFar = fragments == null ? new ByteArrayOutputStream() : fragments;
      soFar.write(bytes, from, to - from);
      fragments = last ? null : soFar;
      if (last) {
        reader.onText(soFar.toByteArray(), 0, soFar.size());
      }
    } else if (opcode == PING) {
      reader.onPing(Arrays.copyOfRange(bytes, from, to));
    } else {
      require(opcode != CLOSE, "the server closed the connection");
      require(opcode == PONG, "a frame of an unexpected kind");
    }
  }

  public static String acceptance(String key) {
    try {
      byte[] salted = (key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(ISO_8859_1);
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(salted));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-1", e);
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException(otherwise);
    }
  }
}
