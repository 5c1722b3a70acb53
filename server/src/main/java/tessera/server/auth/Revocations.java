package tessera.server.auth;

import java.util.Map;

/**
 * The tokens that the operator has revoked.
 *
 * @param issuedBeforeMillis for each subject, the time before which its tokens no longer count
 */
public record Revocations(Map<String, Long> issuedBeforeMillis) {
  public static final Revocations NONE = new Revocations(Map.of());

  /** The time of issue of a token that states none, which makes it older than any other. */
  static final long UNDATED = Long.MIN_VALUE;

  boolean includes(String subject, long issuedMillis) {
    return issuedMillis < issuedBeforeMillis.getOrDefault(subject, UNDATED);
  }
}
