package tessera.server.auth;

import static java.util.Objects.requireNonNullElse;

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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies the cluster's own JWTs (HS256), with the claims {@code sub, iat, exp, admin,
 * read, write, create, manage, metrics, backup}, and verifies those of the operator's identity
 * provider.
 */
public final class Tokens {
  private static final String PURPOSE = "tessera token v1";

  /** {@code iat} counts in seconds, which would revoke a token that is made just afterwards too. */
  private static final String ISSUED_MILLIS = "iatMs";

  private static final int MAX_TOKEN_CHARS = 32 << 10;

  /** Nimbus skips other characters, so a token could be padded without breaking its signature. */
  private static final Pattern THREE_PARTS_IN_BASE_64 =
      Pattern.compile("[\\w+/-]*+={0,2}(\\.[\\w+/-]*+={0,2}){2}");

  /** The cache is bounded by size rather than by count, because tokens may be long. */
  private static final int MAX_CACHED_CHARS = 16 << 20;

  private record Provider(Issuer issuer, PublicKeys keys) {}

  /**
   * Verified tokens. The whole cache is replaced when a key changes, so that a concurrent
   * verification cannot add a stale result.
   */
  private record Cache(Map<String, Rights> rights, AtomicLong chars) {
    Cache() {
      this(new ConcurrentHashMap<>(), new AtomicLong());
    }
  }

  /** A time that runs on with the monotonic clock, whatever is done to the wall clock. */
  private record Reading(long millis, long takenNanos) {
    long millisNow() {
      return millis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - takenNanos);
    }
  }

  private final @Nullable Provider provider;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Secrets secrets;
  private volatile Revocations revocations = Revocations.NONE;
  private volatile Cache cache = new Cache();
  private volatile boolean isServerRemoved;
  private volatile @Nullable Reading fleetTime;

  public Tokens(Secret secret) {
    this(Secrets.of(secret));
  }

  public Tokens(Secrets secrets) {
    this(secrets, null);
  }

  private Tokens(Secrets secrets, @Nullable Provider provider) {
    this.secrets = secrets;
    this.provider = provider;
  }

  /**
   * Returns a verifier that also accepts what {@code issuer} signs, and starts fetching its keys.
   */
  public static Tokens trusting(Secrets secrets, Issuer issuer, PublicKeys keys) {
    var tokens = new Tokens(secrets, new Provider(issuer, keys));
    keys.start(tokens::onKeysChanged);
    return tokens;
  }

  public Secrets secrets() {
    return secrets;
  }

  public void use(Secrets next) {
    secrets = next;
    onKeysChanged();
  }

  public void use(Revocations next) {
    if (!next.equals(revocations)) {
      revocations = next;
      onKeysChanged();
    }
  }

  /**
   * A rotation passes a removed server by, so its other secrets may have been retired. It then
   * accepts only the one that it signs with, without which its peers would not obey it.
   */
  public void setServerRemoved(boolean isRemoved) {
    if (isServerRemoved != isRemoved) {
      isServerRemoved = isRemoved;
      onKeysChanged();
    }
  }

  /** Is false until the keys of the identity provider, if there is one, have been fetched. */
  public boolean hasAllKeys() {
    return provider == null || provider.keys().areKnown();
  }

  /** Returns the time since the identity provider's keys were fetched, or 0 without a provider. */
  public long keysAgeSeconds() {
    return provider == null ? 0 : provider.keys().age().toSeconds();
  }

  /** Takes note of the time that most servers' clocks have reached by now. */
  public void onFleetTime(long millis) {
    fleetTime = new Reading(millis, System.nanoTime());
  }

  public boolean hasExpired(Rights rights, long nowMillis) {
    return millisLeft(rights, nowMillis) <= 0;
  }

  /** Goes by the fleet's time if that is later, or a slow clock would accept expired tokens. */
  public long millisLeft(Rights rights, long nowMillis) {
    Reading fleet = fleetTime;
    return rights.expiresAtMillis()
        - (fleet == null ? nowMillis : Math.max(nowMillis, fleet.millisNow()));
  }

  /** The listener is called, on any thread, when tokens that were valid may no longer be. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  private void onKeysChanged() {
    cache = new Cache();
    listeners.forEach(Runnable::run);
  }

  public String issue(Rights rights) {
    // A JWT counts in seconds. Rounding up lets a token last at least as long as was asked.
    var expiry = Instant.ofEpochSecond((rights.expiresAtMillis() + 999) / 1000);
    Instant now = Instant.now();
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).type(JOSEObjectType.JWT).build(),
            new JWTClaimsSet.Builder()
                .subject(rights.subject())
                .issueTime(Date.from(now))
                .claim(ISSUED_MILLIS, now.toEpochMilli())
                .expirationTime(Date.from(expiry))
                .claim("admin", rights.admin())
                .claim("read", rights.read())
                .claim("write", rights.write())
                .claim("create", rights.create())
                .claim("manage", rights.manage())
                .claim("metrics", rights.metrics())
                .claim("backup", rights.backup())
                .build());
    try {
      token.sign(new MACSigner(secrets.current().keyFor(PURPOSE)));
    } catch (JOSEException e) {
      throw new IllegalStateException("a 256-bit key suits HS256", e);
    }
    return token.serialize();
  }

  /** White space around the token is ignored. */
  public Rights verify(String text, long nowMillis) throws BadTokenException {
    String token = text.strip();
    Cache known = cache;
    Rights rights = known.rights().get(token);
    if (rights == null) {
      rights = decode(token, nowMillis);
      if (known.chars().addAndGet(token.length()) > MAX_CACHED_CHARS) {
        known.chars().set(token.length());
        known.rights().clear();
      }
      known.rights().put(token, rights);
    }
    if (hasExpired(rights, nowMillis)) {
      throw new BadTokenException(
          rights.hasExpired(nowMillis)
              ? "the token has expired; get a new one from `tessera token`"
              : "the token has expired by most servers' clocks, which are ahead of this one's");
    }
    return rights;
  }

  private Rights decode(String token, long nowMillis) throws BadTokenException {
    if (token.length() > MAX_TOKEN_CHARS) {
      throw new BadTokenException("a token is at most 32 KiB");
    }
    if (!THREE_PARTS_IN_BASE_64.matcher(token).matches()) {
      throw notAJwt();
    }
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      if (provider != null && PublicKeys.couldVerify(jwt.getHeader().getAlgorithm())) {
        provider.keys().verify(jwt);
        JWTClaimsSet claims = claimsOf(jwt);
        Rights rights = provider.issuer().rightsOf(claims, nowMillis);
        requireNotRevoked(claims, null);
        return rights;
      }
      verifyOwn(jwt);
      JWTClaimsSet claims = claimsOf(jwt);
      requireNotRevoked(claims, claims.getLongClaim(ISSUED_MILLIS));
      return new Rights(
          claims.getSubject(),
          "",
          isTrue(claims, "admin"),
          globs(claims, "read"),
          globs(claims, "write"),
          globs(claims, "create"),
          globs(claims, "manage"),
          isTrue(claims, "metrics"),
          isTrue(claims, "backup"),
          claims.getExpirationTime().toInstant().toEpochMilli());
    } catch (ParseException | JOSEException | RuntimeException e) {
      // Nimbus throws unchecked exceptions for some garbage, such as a header of `null`.
      throw notAJwt();
    }
  }

  /** Only the cluster's own tokens can have an exact time. */
  private void requireNotRevoked(JWTClaimsSet claims, @Nullable Long exactMillis)
      throws BadTokenException {
    Date issued = claims.getIssueTime();
    long issuedMillis =
        issued == null
            ? Revocations.UNDATED
            : exactMillis != null ? exactMillis : issued.toInstant().toEpochMilli();
    if (revocations.includes(claims.getSubject(), issuedMillis)) {
      throw new BadTokenException(
          "the operator has revoked this token", BadTokenException.Kind.REVOKED);
    }
  }

  /** Returns the subject that a token names, unchecked, or an empty string. */
  public static String subjectClaimedBy(String token) {
    try {
      return requireNonNullElse(SignedJWT.parse(token).getJWTClaimsSet().getSubject(), "");
    } catch (ParseException e) {
      return "";
    }
  }

  private static BadTokenException notAJwt() {
    return new BadTokenException("the token is not a signed JWT; get one from `tessera token`");
  }

  private void verifyOwn(SignedJWT jwt) throws BadTokenException, JOSEException {
    if (JWSAlgorithm.HS256.equals(jwt.getHeader().getAlgorithm())) {
      Secrets held = secrets;
      for (Secret secret : held.all()) {
        if (jwt.verify(new MACVerifier(secret.keyFor(PURPOSE)))) {
          if (isServerRemoved && !secret.equals(held.current())) {
            throw BadTokenException.forNow(
                "this server has been removed, and cannot tell whether the token's secret is retired");
          }
          return;
        }
      }
      for (Secret near : held.current().withOtherEndings()) {
        if (jwt.verify(new MACVerifier(near.keyFor(PURPOSE)))) {
          throw new BadTokenException(
              "the token's secret differs from this server's only by a final newline, which counts; copy the secret's file exactly");
        }
      }
    }
    throw new BadTokenException(
        "the token was not signed with this cluster's secret; get one from `tessera token`");
  }

  private static JWTClaimsSet claimsOf(SignedJWT jwt) throws BadTokenException, ParseException {
    JWTClaimsSet claims = jwt.getJWTClaimsSet();
    if (claims.getSubject() == null || claims.getExpirationTime() == null) {
      throw new BadTokenException("the token needs the claims `sub` and `exp`");
    }
    return claims;
  }

  private static boolean isTrue(JWTClaimsSet claims, String name) throws ParseException {
    return Boolean.TRUE.equals(claims.getBooleanClaim(name));
  }

  private static List<String> globs(JWTClaimsSet claims, String name) throws ParseException {
    List<String> globs = claims.getStringListClaim(name);
    return globs == null ? List.of() : List.copyOf(globs);
  }
}
