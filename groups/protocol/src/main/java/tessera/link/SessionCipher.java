package tessera.link;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-GCM with a key for each direction, and the datagram's number as the nonce. */
final class SessionCipher {
  private static final String AES_GCM = "AES/GCM/NoPadding";
  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final long id;
  private final SecretKeySpec sealingKey;
  private final SecretKeySpec openingKey;
  private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);

  // Each key has its own Cipher, because a Cipher caches only the last key's schedule.
  private final Cipher sealer = newCipher();
  private final Cipher opener = newCipher();

  SessionCipher(long id, byte[] sealingKey, byte[] openingKey) {
    this.id = id;
    this.sealingKey = new SecretKeySpec(sealingKey, 0, KEY_BYTES, "AES");
    this.openingKey = new SecretKeySpec(openingKey, 0, KEY_BYTES, "AES");
  }

  /**
   * Returns the id that identifies the session in its datagrams. The source address cannot, since
   * it may be a proxy's.
   */
  long id() {
    return id;
  }

  /** Writes the header and the ciphertext into {@code datagram}, and returns their length. */
  int seal(long number, byte[] plaintext, int length, byte[] datagram) {
    DatagramHeader.write(datagram, DatagramHeader.SEALED, id, number);
    try {
      sealer.init(Cipher.ENCRYPT_MODE, sealingKey, parameters(number));
      sealer.updateAAD(datagram, 0, DatagramHeader.HEADER_BYTES);
      sealer.doFinal(plaintext, 0, length, datagram, DatagramHeader.HEADER_BYTES);
      return DatagramHeader.MIN_DATAGRAM_BYTES + length;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt", e);
    }
  }

  /**
   * Decrypts into {@code plaintext} and returns the length, or -1 if the datagram is not authentic.
   */
  int open(byte[] datagram, int length, byte[] plaintext) {
    try {
      opener.init(Cipher.DECRYPT_MODE, openingKey, parameters(DatagramHeader.number(datagram)));
      opener.updateAAD(datagram, 0, DatagramHeader.HEADER_BYTES);
      int sealedBytes = length - DatagramHeader.HEADER_BYTES;
      return opener.doFinal(datagram, DatagramHeader.HEADER_BYTES, sealedBytes, plaintext, 0);
    } catch (AEADBadTagException e) {
      return -1;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt", e);
    }
  }

  private GCMParameterSpec parameters(long number) {
    return new GCMParameterSpec(
        DatagramHeader.TAG_BYTES * Byte.SIZE, nonce.putLong(0, number).array());
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance(AES_GCM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + AES_GCM, e);
    }
  }
}
