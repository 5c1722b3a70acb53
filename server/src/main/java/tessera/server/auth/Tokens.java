package tessera.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Issues and verifies JWTs (HS256), with the claims {@code sub, exp, admin, read, write}. */
public final class Tokens {
  /** Beyond this the cache starts afresh. Only genuine tokens enter it. */
  private static final int MAX_CACHED = 20_000;

  private final byte[] key;
  private final Map<String, Rights> verified = new ConcurrentHashMap<>();

  public Tokens(Secret secret) {
    this.key = secret.keyFor("tessera token v1");
  }

  public String issue(Rights rights) {
    // A JWT counts in seconds. Rounding up lets a token last at least as long as was asked.
    var expiry = Instant.ofEpochSecond((rights.expiresAtMillis() + 999) / 1000);
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).type(JOSEObjectType.JWT).build(),
            new JWTClaimsSet.Builder()
                .subject(rights.subject())
                .expirationTime(Date.from(expiry))
                .claim("admin", rights.admin())
                .claim("read", rights.read())
                .claim("write", rights.write())
                .build());
    try {
      token.sign(new MACSigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("a 256-bit key suits HS256", e);
    }
    return token.serialize();
  }

  public Rights verify(String token, long nowMillis) throws BadTokenException {
    Rights rights = verified.get(token);
    if (rights == null) {
      rights = decode(token);
      if (verified.size() >= MAX_CACHED) {
        verified.clear();
      }
      verified.put(token, rights);
    }
    if (rights.hasExpired(nowMillis)) {
      throw new BadTokenException("the token has expired; get a new one from `tessera token`");
    }
    return rights;
  }

  private Rights decode(String token) throws BadTokenException {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      if (!JWSAlgorithm.HS256.equals(jwt.getHeader().getAlgorithm())
          || !jwt.verify(new MACVerifier(key))) {
        throw new BadTokenException(
            "the token was not signed with this cluster's secret; get one from `tessera token`");
      }
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      if (claims.getSubject() == null || claims.getExpirationTime() == null) {
        throw new BadTokenException("the token needs the claims `sub` and `exp`");
      }
      return new Rights(
          claims.getSubject(),
          Boolean.TRUE.equals(claims.getBooleanClaim("admin")),
          globs(claims, "read"),
          globs(claims, "write"),
          claims.getExpirationTime().toInstant().toEpochMilli());
    } catch (ParseException | JOSEException | RuntimeException e) {
      // Nimbus lets some garbage, such as a header of `null`, out as an unchecked exception.
      throw new BadTokenException("the token is not a signed JWT; get one from `tessera token`");
    }
  }

  private static List<String> globs(JWTClaimsSet claims, String name) throws ParseException {
    List<String> globs = claims.getStringListClaim(name);
    return globs == null ? List.of() : List.copyOf(globs);
  }
}
