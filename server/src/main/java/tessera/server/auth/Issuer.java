package tessera.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jwt.JWTClaimsSet;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The claims that an identity provider's tokens must have, and how they grant rights. Rights come
 * from roles named {@code tessera:admin}, {@code tessera:metrics}, {@code tessera:backup}, {@code
 * tessera:read:GLOB}, {@code tessera:write:GLOB}, {@code tessera:create:GLOB} and {@code
 * tessera:manage:GLOB}. A provider serves other applications too, so a bare claim such as {@code
 * admin} is ignored.
 *
 * @param rolesClaim the claim that lists the roles; dots select nested objects
 */
public record Issuer(String name, String audience, String rolesClaim) {
  /** A token is used the moment it is issued, and the provider's clock may be ahead. */
  private static final long MAX_SKEW_MILLIS = 60_000;

  private static final String ADMIN = "tessera:admin";
  private static final String READ = "tessera:read:";
  private static final String WRITE = "tessera:write:";
  private static final String CREATE = "tessera:create:";
  private static final String MANAGE = "tessera:manage:";
  private static final String METRICS = "tessera:metrics";
  private static final String BACKUP = "tessera:backup";

  /**
   * Maps claims to rights. The caller has checked the signature, and that there is a subject and an
   * expiry.
   */
  Rights rightsOf(JWTClaimsSet claims, long nowMillis) throws BadTokenException {
    if (!name.equals(claims.getIssuer()) || !claims.getAudience().contains(audience)) {
      throw new BadTokenException("the token's `iss` or `aud` is not this cluster's");
    }
    Date start = claims.getNotBeforeTime();
    if (start != null && start.toInstant().toEpochMilli() > nowMillis + MAX_SKEW_MILLIS) {
      throw new BadTokenException("the token is not valid yet");
    }
    String subject = claims.getSubject();
    // A lone surrogate has no UTF-8 encoding, so two subjects that differed only there would
    // collide.
    if (subject.isEmpty()
        || subject.length() > Rights.MAX_SUBJECT_CHARS
        || !UTF_8.newEncoder().canEncode(subject)) {
      throw new BadTokenException("the token's `sub` must be a text of 1 to 256 characters");
    }
    List<String> roles = rolesIn(claims.getClaims());
    return new Rights(
        subject,
        claims.getClaim("name") instanceof String person ? person : "",
        roles.contains(ADMIN),
        globs(roles, READ),
        globs(roles, WRITE),
        globs(roles, CREATE),
        globs(roles, MANAGE),
        roles.contains(METRICS),
        roles.contains(BACKUP),
        claims.getExpirationTime().toInstant().toEpochMilli());
  }

  private List<String> rolesIn(Map<String, Object> claims) {
    // Some providers name a claim by a URL, whose dots do not mean nesting.
    Object value = claims.containsKey(rolesClaim) ? claims.get(rolesClaim) : nestedIn(claims);
    var roles = new ArrayList<String>();
    if (value instanceof String words) {
      roles.addAll(List.of(words.split(" ", -1)));
    } else if (value instanceof List<?> items) {
      items.forEach(item -> roles.add(String.valueOf(item)));
    }
    return roles;
  }

  private @Nullable Object nestedIn(Map<String, Object> claims) {
    Object value = claims;
    for (String step : rolesClaim.split("\\.", -1)) {
      value = value instanceof Map<?, ?> object ? object.get(step) : null;
    }
    return value;
  }

  private static List<String> globs(List<String> roles, String prefix) {
    return roles.stream()
        .filter(role -> role.startsWith(prefix))
        .map(role -> role.substring(prefix.length()))
        .toList();
  }
}
