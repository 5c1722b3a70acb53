package tessera.server.auth;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.SignedJWT;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that an identity provider publishes (a JWKS, RFC 7517). A dedicated thread fetches them
 * each minute and whenever a token fits none of them, so no client waits for the provider. While
 * the provider is down, the last keys stay in force.
 */
public final class PublicKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PublicKeys.class);
  private static final long REFRESH_SECONDS = 60;
  private static final int MAX_WITHDRAWN_KEYS = 4;

  /** A token that is forgotten to make room is only refused for longer before it is called bad. */
  private static final int MAX_UNKNOWN_TOKENS = 4_096;

  private final URI url;
  private final Duration rest;
  private final ScheduledExecutorService fetcher =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("jwks", true));
  private volatile List<JWK> keys = List.of();

  /** The latest keys that the provider has ceased to publish. Their tokens are bad at once. */
  private volatile List<JWK> withdrawn = List.of();

  private volatile long fetchedNanos = System.nanoTime();

  // Guarded by this.
  private final Map<Long, Long> firstSeen = new LinkedHashMap<>();
  private long fetchesBegun;
  private long latestGoodFetch;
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
    long fetchOfKeys = latestGoodFetch(); // The keys that are read next are at least this new.
    if (isSignedByOneOf(candidatesFor(token, keys), token)) {
      return;
    }
    // The token may be of a new key, also if that has the id of an old one.
    long firstSeenAt = fetchesBegunWhenFirstSeen(token);
    fetchSoon();
    if (fetchOfKeys <= firstSeenAt && !isSignedByOneOf(candidatesFor(token, withdrawn), token)) {
      throw BadTokenException.forNow("this server is fetching the identity provider's keys");
    }
    throw new BadTokenException("the token was not signed with a key of the identity provider's");
  }

  /** Ignores the thumbprint of a certificate, which a provider need not publish with its key. */
  private static List<JWK> candidatesFor(SignedJWT token, List<JWK> among) {
    JWSHeader header = token.getHeader();
    var named = new JWSHeader.Builder(header.getAlgorithm()).keyID(header.getKeyID()).build();
    return new JWKSelector(JWKMatcher.forJWSHeader(named)).select(new JWKSet(among));
  }

  private static boolean isSignedByOneOf(List<JWK> keys, SignedJWT token) throws JOSEException {
    for (JWK key : keys) {
      if (token.verify(KeySets.verifierFor(key))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Only a later fetch can show that a token's key does not exist. This goes by the token and not
   * by the key's id, which a forger could name before the provider has published it.
   */
  private synchronized long fetchesBegunWhenFirstSeen(SignedJWT token) {
    if (firstSeen.size() >= MAX_UNKNOWN_TOKENS) {
      firstSeen.remove(firstSeen.keySet().iterator().next());
    }
    long hash = Hashing.xxh3_64().hashCharsToLong(token.getParsedString());
    return firstSeen.computeIfAbsent(hash, unused -> fetchesBegun);
  }

  /** Returns whether the keys have ever been fetched, and tries again if not. */
  boolean areKnown() {
    if (latestGoodFetch() > 0) {
      return true;
    }
    fetchSoon();
    return false;
  }

  /** Returns how long a withdrawn key may have stayed in force. */
  Duration age() {
    return Duration.ofNanos(System.nanoTime() - fetchedNanos);
  }

  private synchronized long latestGoodFetch() {
    return latestGoodFetch;
  }

  /** Starts a fetch if the rate limit allows. */
  private synchronized void fetchSoon() {
    if (!fetching && System.nanoTime() - restsUntilNanos >= 0) {
      fetching = true;
      fetchesBegun++;
      fetcher.execute(this::fetch);
    }
  }

  private void fetch() {
    try {
      List<JWK> fetched = KeySets.usableKeysAt(url);
      if (!fetched.equals(keys) || failing) {
        LOG.info("The identity provider has {} usable keys", fetched.size());
        List<JWK> former = keys;
        keys = fetched;
        withdrawn =
            Stream.concat(former.stream(), withdrawn.stream())
                .filter(key -> !fetched.contains(key))
                .limit(MAX_WITHDRAWN_KEYS)
                .toList();
        onChange.run();
      }
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Cannot fetch the identity provider's keys; keeping the last: {}", e.toString());
      }
      failing = true;
    } finally {
      onFetched(!failing);
    }
  }

  private synchronized void onFetched(boolean succeeded) {
    if (succeeded) {
      latestGoodFetch = fetchesBegun;
      fetchedNanos = System.nanoTime();
    }
    fetching = false;
    restsUntilNanos = System.nanoTime() + rest.toNanos();
  }

  @Override
  public void close() {
    fetcher.shutdownNow();
  }
}
