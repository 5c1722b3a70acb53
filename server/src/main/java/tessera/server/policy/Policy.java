package tessera.server.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import tessera.api.Quota;
import tessera.server.auth.Revocations;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The content of a policy file.
 *
 * @param fingerprint the first digits of the text's SHA-256, or {@code none} without a file
 */
public record Policy(String fingerprint, Revocations revocations, List<Quota> quotas) {
  public static final Policy NONE = new Policy("none", Revocations.NONE, List.of());

  private static final int MAX_QUOTAS = 1_000;
  private static final int MAX_GLOB_CHARS = 128;

  /** In milliseconds this is in 1973, and in seconds it is 3,000 years from now. */
  private static final long LEAST_MILLIS = 100_000_000_000L;

  /**
   * Reads strictly, since a misspelled field would leave a token valid or a quota open.
   *
   * @throws IllegalArgumentException with the mistake. It quotes no value, as this might be the
   *     secret's file
   */
  public static Policy parse(String text) {
    JsonNode root;
    try {
      root =
          JsonMapper.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .build()
              .readTree(text);
    } catch (JacksonException e) {
      String where = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException("it is not JSON, or names a field twice," + where);
    }
    requireFields(root, "the policy", "revoked", "quotas");
    var revoked = new HashMap<String, Long>();
    for (JsonNode entry : listIn(root, "revoked")) {
      requireFields(entry, "each of \"revoked\"", "subject", "issuedBefore");
      long before = numberIn(entry, "issuedBefore");
      require(
          before == 0 || before >= LEAST_MILLIS,
          "\"issuedBefore\" is in Unix milliseconds, not seconds");
      revoked.merge(textIn(entry, "subject"), before, Math::max);
    }
    List<Quota> quotas = listIn(root, "quotas").stream().map(Policy::quotaOf).toList();
    require(quotas.size() <= MAX_QUOTAS, "there can be at most " + MAX_QUOTAS + " quotas");
    return new Policy(fingerprintOf(text), new Revocations(revoked), quotas);
  }

  private static Quota quotaOf(JsonNode entry) {
    requireFields(entry, "each of \"quotas\"", "boards", "maxBoards", "maxBytes", "maxRetainDays");
    var quota =
        new Quota(
            textIn(entry, "boards"),
            numberIn(entry, "maxBoards"),
            numberIn(entry, "maxBytes"),
            numberIn(entry, "maxRetainDays"));
    require(
        quota.boards().length() <= MAX_GLOB_CHARS,
        "\"boards\" has at most " + MAX_GLOB_CHARS + " characters");
    require(quota.maxRetainDays() >= 1, "\"maxRetainDays\" must be 1 or more");
    return quota;
  }

  private static void requireFields(JsonNode node, String what, String... known) {
    require(node.isObject(), what + " must be an object");
    for (String name : node.propertyNames()) {
      require(
          List.of(known).contains(name) || name.startsWith("x-"),
          "%s takes %s, and not \"%s\"".formatted(what, String.join(", ", known), name));
    }
  }

  private static List<JsonNode> listIn(JsonNode node, String name) {
    require(!node.has(name) || node.get(name).isArray(), '"' + name + "\" must be an array");
    return node.path(name).valueStream().toList();
  }

  private static String textIn(JsonNode node, String name) {
    String text = node.path(name).stringValueOpt().orElse("");
    require(!text.isEmpty(), "an entry needs \"" + name + "\", as a text");
    return text;
  }

  /** A missing number is the largest. */
  private static long numberIn(JsonNode node, String name) {
    JsonNode value = node.get(name);
    if (value == null) {
      return Long.MAX_VALUE;
    }
    require(
        value.isNumber() && value.canConvertToLong() && value.asLong() >= 0,
        '"' + name + "\" must be a whole number, 0 or more");
    return value.asLong();
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new IllegalArgumentException(advice);
    }
  }

  private static String fingerprintOf(String text) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return HexFormat.of().formatHex(hash, 0, 8);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
