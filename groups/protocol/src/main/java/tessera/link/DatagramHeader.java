package tessera.link;

import java.nio.ByteBuffer;
import tessera.base.Formats;

/**
 * The unencrypted header of a datagram. Every datagram begins with the envelope version and its
 * kind.
 *
 * <pre>
 * HELLO   version kind  fields, padded to one size   HMAC
 * SEALED  version kind  session  number  ciphertext  GCM tag
 * PROMPT  version kind  session  number              HMAC
 * </pre>
 */
final class DatagramHeader {
  static final byte VERSION = Formats.ENVELOPE;

  /** A handshake message. */
  static final byte HELLO = 1;

  /** An encrypted {@link DatagramPayload} within a session. */
  static final byte SEALED = 2;

  /**
   * The reply to a datagram of an unknown session, typically from a restarted server. See {@link
   * StatelessReset}.
   */
  static final byte PROMPT = 3;

  static final int PREFIX_BYTES = 2;
  static final int HEADER_BYTES = PREFIX_BYTES + 2 * Long.BYTES;
  static final int TAG_BYTES = 16;

  /**
   * The size of a prompt. No datagram is smaller, so prompts cannot be used for an amplification
   * attack.
   */
  static final int MIN_DATAGRAM_BYTES = HEADER_BYTES + TAG_BYTES;

  private DatagramHeader() {}

  /** Allocates a datagram and fills in its header. */
  static byte[] allocate(byte kind, long session, long number, int bodyBytes) {
    return ByteBuffer.allocate(MIN_DATAGRAM_BYTES + bodyBytes)
        .put(VERSION)
        .put(kind)
        .putLong(session)
        .putLong(number)
        .array();
  }

  static long session(byte[] datagram) {
    return ByteBuffer.wrap(datagram).getLong(PREFIX_BYTES);
  }

  static long number(byte[] datagram) {
    return ByteBuffer.wrap(datagram).getLong(PREFIX_BYTES + Long.BYTES);
  }
}
