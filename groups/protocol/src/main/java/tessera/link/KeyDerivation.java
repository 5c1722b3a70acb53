package tessera.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;

/** Derives the links' keys from one cluster secret with HKDF-SHA256 (RFC 5869). */
final class KeyDerivation {
  private static final String HMAC = "HmacSHA256";

  private final Mac expander;
  private final Mac signer;

  KeyDerivation(byte[] secret) {
    // The salt separates these keys from the secret's other use, which is signing tokens.
    expander = hmac(hmac("tessera link".getBytes(UTF_8)).doFinal(secret));
    signer = hmac(expand(new Encoder().string("handshake")));
  }

  /** Writes the HMAC into the last bytes of a datagram that belongs to no session. */
  byte[] sign(byte[] datagram) {
    System.arraycopy(tagOf(datagram), 0, datagram, signedBytes(datagram), DatagramHeader.TAG_BYTES);
    return datagram;
  }

  boolean isSigned(byte[] datagram) {
    byte[] claimed = Arrays.copyOfRange(datagram, signedBytes(datagram), datagram.length);
    return MessageDigest.isEqual(tagOf(datagram), claimed);
  }

  /**
   * Returns the cipher for two incarnations. It depends only on them and the secret, so concurrent
   * or repeated handshakes all produce the same one.
   */
  SessionCipher cipher(Member self, Member peer) {
    long id = sessionHalf(self, peer) ^ sessionHalf(peer, self);
    return new SessionCipher(id, derive("key", self, peer), derive("key", peer, self));
  }

  private long sessionHalf(Member from, Member to) {
    return new Decoder(derive("session", from, to)).fixed64();
  }

  private byte[] derive(String purpose, Member from, Member to) {
    var info = new Encoder().string(purpose);
    from.write(info);
    to.write(info);
    return expand(info);
  }

  private byte[] expand(Encoder info) {
    expander.update(info.toBytes());
    expander.update((byte) 1);
    return expander.doFinal();
  }

  private byte[] tagOf(byte[] datagram) {
    signer.update(datagram, 0, signedBytes(datagram));
    return Arrays.copyOf(signer.doFinal(), DatagramHeader.TAG_BYTES);
  }

  private static int signedBytes(byte[] datagram) {
    return datagram.length - DatagramHeader.TAG_BYTES;
  }

  private static Mac hmac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
