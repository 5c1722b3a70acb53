package tessera.api;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The SHA-256 of a state. Unlike the running hash, it cannot be forged, and no app computes it. It
 * takes a pass over the whole state, so the protocol thread never calls this.
 */
public final class StateDigest {
  private StateDigest() {}

  /** Returns the digest of the state's {@link CanonicalJson}, in lower-case hexadecimal. */
  public static String of(byte[] stateJson) {
    MessageDigest digest = newSha256();
    digest.update(CanonicalJson.of(stateJson));
    return HexFormat.of().formatHex(digest.digest());
  }

  public static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
