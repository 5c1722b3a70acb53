package tessera.server.auth;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that an identity provider publishes (a JWKS, RFC 7517). A dedicated thread fetches them
 * each minute and whenever a token names an unknown key, so no client waits for the provider. While
 * the provider is down, the last keys stay in force.
 */
public final class PublicKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PublicKeys.class);
  private static final long REFRESH_SECONDS = 60;
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_BYTES = 256 << 10;
  private static final int MIN_RSA_BITS = 2048;

  private final URI url;
  private final Duration rest;
  private final ScheduledExecutorService fetcher =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("jwks", true));
  private volatile @Nullable List<JWK> keys;

  // Guarded by this.
  private boolean fetching;
  private long restsUntilNanos = System.nanoTime();

  /** Owned by the fetcher. */
  private boolean failing;

  private Runnable onChange = () -> {};

  /** Fetches are at least {@code rest} apart, however many forged tokens name unknown keys. */
  public PublicKeys(URI url, Duration rest) {
    this.url = url;
    this.rest = rest;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void start(Runnable onChange) {
    this.onChange = onChange;
    fetcher.scheduleWithFixedDelay(this::fetchSoon, 0, REFRESH_SECONDS, SECONDS);
  }

  /**
   * Excludes HMAC algorithms, since a forger could use one of these public keys as the HMAC key.
   */
  static boolean couldVerify(JWSAlgorithm algorithm) {
    return JWSAlgorithm.Family.RSA.contains(algorithm)
        || JWSAlgorithm.Family.EC.contains(algorithm);
  }

  /**
   * Verifies the signature against the published keys only, never against a key that the token's
   * header embeds or links to.
   */
  void verify(SignedJWT token) throws BadTokenException, JOSEException {
    List<JWK> known = keys;
    List<JWK> candidates =
        new JWKSelector(JWKMatcher.forJWSHeader(token.getHeader()))
            .select(new JWKSet(known == null ? List.of() : known));
    for (JWK key : candidates) {
      if (token.verify(verifierFor(key))) {
        return;
      }
    }
    if (candidates.isEmpty() && (fetchSoon() || known == null || !known.equals(keys))) {
      throw BadTokenException.forNow("this server is fetching the identity provider's keys");
    }
    throw new BadTokenException("the token was not signed with a key of the identity provider's");
  }

  /** Starts a fetch if the rate limit allows, and returns whether one is in progress. */
  private synchronized boolean fetchSoon() {
    if (!fetching && System.nanoTime() - restsUntilNanos >= 0) {
      fetching = true;
      fetcher.execute(this::fetch);
    }
    return fetching;
  }

  private void fetch() {
    try {
      List<JWK> fetched =
          JWKSet.load(url.toURL(), TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES).getKeys().stream()
              .filter(PublicKeys::isStrong)
              .toList();
      if (!fetched.equals(keys) || failing) {
        LOG.info("The identity provider has {} usable keys", fetched.size());
        keys = fetched;
        onChange.run();
      }
      failing = false;
    } catch (IOException | ParseException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Cannot fetch the identity provider's keys; keeping the last: {}", e.toString());
      }
      failing = true;
    } finally {
      onFetched();
    }
  }

  private synchronized void onFetched() {
    fetching = false;
    restsUntilNanos = System.nanoTime() + rest.toNanos();
  }

  private static boolean isStrong(JWK key) {
    return key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_BITS);
  }

  private static JWSVerifier verifierFor(JWK key) throws JOSEException {
    return key instanceof RSAKey rsa ? new RSASSAVerifier(rsa) : new ECDSAVerifier(key.toECKey());
  }

  @Override
  public void close() {
    fetcher.shutdownNow();
  }
}
