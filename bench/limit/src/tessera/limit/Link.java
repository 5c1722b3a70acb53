package tessera.limit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.foreign.MemorySegment;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The byte streams to and from one peer, and their encryption. Nothing is ever resent. */
final class Link {
  static final int DATAGRAM_BYTES = 1400;

  /** A datagram begins with its sender and its number, which are also its nonce. */
  private static final int NONCE_BYTES = Integer.BYTES + Long.BYTES;

  private static final int TAG_BITS = 128;
  static final int PAYLOAD_BYTES = DATAGRAM_BYTES - NONCE_BYTES - TAG_BITS / Byte.SIZE;

  final MemorySegment address;
  final Bytes outgoing = new Bytes(0);
  final Bytes incoming = new Bytes(0);

  /** The time by which the outgoing bytes must leave, if there are any. */
  long deadlineNanos;

  private final int self;
  private final SecretKeySpec key;
  private final Cipher encryptor;
  private final Cipher decryptor;
  private long sent;
  private long received;

  /** The keys are no secret, since only the cost of encryption matters here. */
  Link(int self, int peer, int port) throws GeneralSecurityException {
    this.self = self;
    address = Linux.address(peer, port);
    byte[] pair = ("key" + (1 << self | 1 << peer)).getBytes(US_ASCII);
    key = new SecretKeySpec(MessageDigest.getInstance("SHA-256").digest(pair), "AES");
    encryptor = Cipher.getInstance("AES/GCM/NoPadding");
    decryptor = Cipher.getInstance("AES/GCM/NoPadding");
  }

  static int senderOf(Bytes datagram) {
    return Bytes.getInt(datagram.array, 0);
  }

  /** Fills the datagram with the outgoing bytes from that index on, as far as they fit. */
  void encrypt(int at, Bytes datagram) {
    byte[] bytes = datagram.clear().reserve(DATAGRAM_BYTES).putInt(self).putLong(++sent).array;
    int count = Math.min(PAYLOAD_BYTES, outgoing.length - at);
    try {
      encryptor.init(
          Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, bytes, 0, NONCE_BYTES));
      datagram.length += encryptor.doFinal(outgoing.array, at, count, bytes, NONCE_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Appends the datagram's payload to the incoming bytes. */
  void decrypt(Bytes datagram) {
    byte[] bytes = datagram.array;
    if (Bytes.getLong(bytes, Integer.BYTES) != ++received) {
      throw new IllegalStateException(
          "a datagram was lost: run as root, or raise net.core.rmem_max");
    }
    int count = datagram.length - NONCE_BYTES;
    incoming.reserve(count);
    try {
      decryptor.init(
          Cipher.DECRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, bytes, 0, NONCE_BYTES));
      incoming.length +=
          decryptor.doFinal(bytes, NONCE_BYTES, count, incoming.array, incoming.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
