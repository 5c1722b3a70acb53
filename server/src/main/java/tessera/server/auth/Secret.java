package tessera.server.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's secret. Each use derives its own key from it, so that the output of one use cannot
 * be replayed in another.
 */
public final class Secret {
  public static final int MIN_BYTES = 32;

  private final byte[] bytes;

  public Secret(byte[] bytes) {
    this.bytes = bytes.clone();
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  /** Returns a short identifier by which operators tell secrets apart. It is safe to display. */
  public String fingerprint() {
    return HexFormat.of().formatHex(keyFor("tessera fingerprint"), 0, 4);
  }

  /** Returns whether the last byte is a newline, as editors and {@code echo} add one. */
  public boolean endsInNewline() {
    return bytes[bytes.length - 1] == '\n';
  }

  /** Returns the secrets that differ from this one only in their final newline. */
  List<Secret> withOtherEndings() {
    String text = new String(bytes, ISO_8859_1);
    String bare = text.replaceFirst("\r?\n\\z", "");
    return Stream.of(bare, bare + "\n", bare + "\r\n")
        .filter(other -> !other.equals(text))
        .map(other -> new Secret(other.getBytes(ISO_8859_1)))
        .toList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Secret secret && MessageDigest.isEqual(bytes, secret.bytes);
  }

  @Override
  public int hashCode() {
    return fingerprint().hashCode();
  }

  /**
   * Derives a 32-byte key that reveals nothing about the secret, or about the key for any other
   * purpose.
   */
  public byte[] keyFor(String purpose) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(bytes, "HmacSHA256"));
      return mac.doFinal(purpose.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }
}
