package tessera.link;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tessera.base.Formats;

/**
 * The unencrypted header of a datagram. Every datagram begins with the envelope version and its
 * kind. Spare bits hold a {@link LaneTag}.
 *
 * <pre>
 * HELLO   version kind  fields, padded to one size   HMAC
 * SEALED  version kind  session  number  ciphertext  GCM tag
 * PROMPT  version kind  session  number              HMAC
 * CALL    version kind  id       ticket  address, or a SEALED datagram  HMAC
 * RETURN  version kind  id       ticket  nothing, or a SEALED datagram  HMAC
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

  /** From the caller in one of the {@link SessionlessCalls}. */
  static final byte CALL = 4;

  /** From the callee in one of the {@link SessionlessCalls}. */
  static final byte RETURN = 5;

  static final int PREFIX_BYTES = 2;
  static final int HEADER_BYTES = PREFIX_BYTES + 2 * Long.BYTES;
  static final int TAG_BYTES = 16;

  /**
   * The size of a prompt. No datagram is smaller, so prompts cannot be used for an amplification
   * attack.
   */
  static final int MIN_DATAGRAM_BYTES = HEADER_BYTES + TAG_BYTES;

  private static final int SESSION = PREFIX_BYTES;
  private static final int NUMBER = SESSION + Long.BYTES;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private DatagramHeader() {}

  /** Allocates a datagram and fills in its header. */
  static byte[] allocate(byte kind, long session, long number, int bodyBytes) {
    byte[] datagram = new byte[MIN_DATAGRAM_BYTES + bodyBytes];
    write(datagram, kind, session, number);
    return datagram;
  }

  static void write(byte[] datagram, byte kind, long session, long number) {
    datagram[0] = VERSION;
    datagram[1] = kind;
    LONG.set(datagram, SESSION, session);
    LONG.set(datagram, NUMBER, number);
  }

  static long session(byte[] datagram) {
    return (long) LONG.get(datagram, SESSION);
  }

  static long number(byte[] datagram) {
    return (long) LONG.get(datagram, NUMBER);
  }
}
