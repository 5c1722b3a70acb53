package tessera.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.testing.Provider.claims;
import static tessera.server.testing.Provider.inSeconds;
import static tessera.server.testing.Provider.sign;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.opts.AllowWeakRSAKey;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.testing.Await;
import tessera.server.testing.Provider;
import tessera.testing.BrokenPromise;

@SuppressWarnings("NullAway.Init") // Each test starts by trusting the provider in its own way.
final class IdentityProviderTest {
  private static final Duration LONG_REST = Duration.ofHours(1);

  @AutoClose private final Provider provider = new Provider();
  private final ECKey key = Provider.key("first");
  @AutoClose private PublicKeys keys;
  private Tokens tokens;

  IdentityProviderTest() throws Exception {
    provider.published = List.of(key);
  }

  @Test
  void onlyTesserasOwnRolesGrantRights() throws Exception {
    RSAKey rsa = new RSAKeyGenerator(2048).keyID("rsa").generate();
    provider.published = List.of(key, rsa);
    trust("roles", LONG_REST);

    Rights planner =
        rightsOf(
            sign(
                rsa,
                claims("admin", "tessera:write:north*", "tessera:read:south")
                    .claim("admin", true)
                    .claim("write", List.of("*"))));

    assertThat(planner)
        .isEqualTo(
            new Rights(
                "ines", false, List.of("south"), List.of("north*"), planner.expiresAtMillis()));
    assertThat(rightsOf(sign(key, claims("tessera:admin"))).admin()).isTrue();
    assertThat(rightsOf(tokens.issue(planner))).isEqualTo(planner);
  }

  @Test
  void theNarrowRightsAreRolesToo() throws Exception {
    trust("roles", LONG_REST);

    Rights job = rightsOf(sign(key, claims("tessera:metrics", "tessera:create:north*")));
    Rights archivist = rightsOf(sign(key, claims("tessera:backup").claim("metrics", true)));

    assertThat(List.of(job.mayReadMetrics(), job.mayCreate("north-1"), archivist.mayBackUp()))
        .containsOnly(true);
    assertThat(List.of(job.mayBackUp(), job.mayCreate("south"), archivist.mayReadMetrics()))
        .containsOnly(false);
  }

  @Test
  void aClientMayStateOnlyTheNameInItsToken() throws Exception {
    trust("roles", LONG_REST);
    Rights ines = rightsOf(sign(key, claims().claim("name", "Ines de Vries")));
    Rights ships = rightsOf(sign(key, claims().claim("name", "🚢".repeat(40))));
    Rights nameless = rightsOf(sign(key, claims()));

    String free = "9f2c".repeat(16);

    assertThat(NamedClients.isTruthful(free + "Ines de Vries", ines)).isTrue();
    assertThat(NamedClients.isTruthful(free + "🚢".repeat(34), ships)).isTrue();
    assertThat(NamedClients.isTruthful(free + "🚢".repeat(40), ships)).isFalse();
    assertThat(NamedClients.isTruthful(free, nameless)).isTrue();
    assertThat(List.of(free + "Omar", free + "Ines", free + "Omar Ines de Vries"))
        .noneMatch(client -> NamedClients.isTruthful(client, ines))
        .noneMatch(client -> NamedClients.isTruthful(client, nameless));
  }

  @Test
  void rolesMayBeNestedOrInOneString() throws Exception {
    trust("realm.roles", LONG_REST);

    Rights rights =
        rightsOf(
            sign(key, claims("tessera:admin").claim("realm", Map.of("roles", "x tessera:read:a"))));

    assertThat(rights.admin()).isFalse();
    assertThat(rights.read()).containsExactly("a");
  }

  @Test
  void genuineTokensForAnotherPlaceOrTimeProveNothing() throws Exception {
    trust("roles", LONG_REST);

    for (var claims :
        List.of(
            claims().audience("payroll"),
            claims().audience(List.of()),
            claims().issuer("https://other.example.com"),
            claims().expirationTime(inSeconds(-1)),
            claims().expirationTime(null),
            claims().notBeforeTime(inSeconds(600)),
            claims().subject(null),
            claims().subject(""),
            claims().subject("x".repeat(257)))) {
      assertThat(verdictOn(sign(key, claims))).as("%s", claims.build()).isEqualTo("bad");
    }
  }

  @Test
  void forgeriesProveNothing() throws Exception {
    RSAKey weak = new RSAKeyGenerator(1024, true).keyID("weak").generate();
    provider.published = List.of(key, weak);
    trust("roles", Duration.ZERO);
    var admin = claims("tessera:admin").claim("admin", true);
    ECKey forgers = Provider.key("first");

    var publicKeyAsSecret = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), admin.build());
    publicKeyAsSecret.sign(new MACSigner(key.toPublicJWK().toJSONString().getBytes(UTF_8)));
    var bringsItsKey =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).jwk(forgers.toPublicJWK()).build(),
            admin.build());
    bringsItsKey.sign(new ECDSASigner(forgers));
    var weaklySigned = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), admin.build());
    weaklySigned.sign(new RSASSASigner(weak, Set.of(AllowWeakRSAKey.getInstance())));
    String zeroSigned =
        sign(key, admin).replaceFirst("[^.]*$", "") + Base64URL.encode(new byte[64]);

    for (String forgery :
        List.of(
            sign(forgers, admin),
            new PlainJWT(admin.build()).serialize(),
            publicKeyAsSecret.serialize(),
            bringsItsKey.serialize(),
            weaklySigned.serialize(),
            zeroSigned)) {
      assertThat(finalVerdictOn(forgery)).as(forgery).isEqualTo("bad");
    }
  }

  @Test
  void aNewKeysTokenIsNotCalledBadWhileTheNextFetchMustWait() throws Exception {
    trust("roles", Duration.ofSeconds(1));
    assertThat(finalVerdictOn(sign(Provider.key("next"), claims()))).isEqualTo("bad");
    ECKey next = Provider.key("next");
    provider.published = List.of(key, next);

    assertThat(finalVerdictOn(sign(next, claims()))).isEqualTo("good");
  }

  @Test
  void aNewKeyIsFetchedWhenItIsFirstSeenAndAWithdrawnOneEndsItsTokens() throws Exception {
    trust("roles", Duration.ZERO);
    String old = sign(key, claims());
    assertThat(verdictOn(old)).isEqualTo("good");
    ECKey next = Provider.key("next");
    provider.published = List.of(next);

    awaitGood(sign(next, claims()));

    Await.until("the old key is forgotten", () -> !verdictOn(old).equals("good"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'EC','crv':'BP-256','x':'AA','y':'AA'}",
        "{'kty':'RSA','key_ops':['teleport'],'n':'AA','e':'AQAB'}",
        "{'kty':'RSA','kid':'no modulus'}",
        "{'kty':'AKP','alg':'ML-DSA-44'}",
        "null",
        "7"
      })
  void anUnusableEntryKeepsNoWithdrawnKeyInForce(String entry) throws Exception {
    trust("roles", Duration.ZERO);
    ECKey next = Provider.key("next");
    provider.otherEntries = entry.replace('\'', '"') + ",";
    provider.published = List.of(next);

    awaitGood(sign(next, claims()));

    assertThat(finalVerdictOn(sign(key, claims("fresh")))).isEqualTo("bad");
  }

  @Test
  void aKeyMayListOperationsThatAreUnknown() throws Exception {
    ECKey next = Provider.key("next");
    provider.otherEntries =
        next.toPublicJWK().toString().replace("{", "{\"key_ops\":[\"verify\",\"teleport\"],") + ",";
    trust("roles", LONG_REST);

    assertThat(verdictOn(sign(next, claims()))).isEqualTo("good");
  }

  @Test
  void aNewKeyUnderTheOldIdIsNotCalledBad() throws Exception {
    trust("roles", Duration.ZERO);
    ECKey next = Provider.key("first");
    provider.published = List.of(next);

    assertThat(finalVerdictOn(sign(next, claims()))).isEqualTo("good");
  }

  @Test
  void aSlowClockAcceptsNoTokenThatHasExpiredByTheFleets() throws Exception {
    trust("roles", LONG_REST);
    String brief = sign(key, claims());
    String lasting = sign(key, claims().expirationTime(inSeconds(86_400)));
    assertThat(verdictOn(brief)).isEqualTo("good");

    tokens.onFleetTime(inSeconds(7_200).toInstant().toEpochMilli());

    assertThat(verdictOn(brief)).isEqualTo("bad");
    assertThat(verdictOn(lasting)).isEqualTo("good");
  }

  @Test
  void aSlowFleetRevivesNoToken() throws Exception {
    trust("roles", LONG_REST);

    tokens.onFleetTime(inSeconds(-7_200).toInstant().toEpochMilli());

    assertThat(verdictOn(sign(key, claims().expirationTime(inSeconds(-1))))).isEqualTo("bad");
  }

  @Test
  void whileTheProviderIsDownItsLastKeysServe() throws Exception {
    trust("roles", Duration.ZERO);
    provider.down = true;
    String unknown = sign(Provider.key("unknown"), claims());
    Await.until(
        "fetches have failed",
        () -> !verdictOn(unknown).equals("good") && provider.fetches.get() > 3);

    assertThat(verdictOn(sign(key, claims("fresh")))).isEqualTo("good");
  }

  @Test
  void beforeItsKeysAreKnownATokenIsNotCalledBad() throws Exception {
    provider.down = true;
    start("roles", Duration.ZERO);
    String token = sign(key, claims());
    assertThat(verdictOn(token)).isEqualTo("later");

    provider.down = false;

    awaitGood(token);
  }

  @Test
  void forgedKeyIdsCannotFloodTheProvider() throws Exception {
    trust("roles", LONG_REST);

    for (int i = 0; i < 100; i++) {
      assertThat(verdictOn(sign(Provider.key("forged" + i), claims()))).isNotEqualTo("good");
    }

    assertThat(provider.fetches).hasValue(1);
  }

  @Test
  void aGenuineTokenMayNameACertificateThatItsKeyDoesNot() throws Exception {
    RSAKey rsa = new RSAKeyGenerator(2048).keyID("rsa").generate();
    provider.published = List.of(key, rsa);
    trust("roles", Duration.ZERO);
    var header =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .keyID("rsa")
            .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));
    var token = new SignedJWT(header.build(), claims().build());
    token.sign(new RSASSASigner(rsa));
    assertThat(verdictOn(sign(rsa, claims()))).isEqualTo("good");

    String verdict = finalVerdictOn(token.serialize());

    BrokenPromise.require(verdict.equals("good"), "a published key's token counts", verdict);
  }

  private void start(String rolesClaim, Duration rest) {
    keys = new PublicKeys(provider.url(), rest);
    var issuer = new Issuer(Provider.ISSUER, Provider.AUDIENCE, rolesClaim);
    tokens = Tokens.trusting(Secrets.of(new Secret(new byte[32])), issuer, keys);
  }

  private void trust(String rolesClaim, Duration rest) throws Exception {
    start(rolesClaim, rest);
    awaitGood(sign(key, claims()));
  }

  /** Asks again for as long as the token is only refused, as a client would. */
  private String finalVerdictOn(String token) throws Exception {
    var verdict = new AtomicReference<String>("later");
    Await.until(
        "there is a verdict", () -> !verdict.updateAndGet(it -> verdictOn(token)).equals("later"));
    return verdict.toString();
  }

  private void awaitGood(String token) throws Exception {
    Await.until("the token is good", () -> verdictOn(token).equals("good"));
  }

  private Rights rightsOf(String token) throws BadTokenException {
    return tokens.verify(token, System.currentTimeMillis());
  }

  private String verdictOn(String token) {
    try {
      rightsOf(token);
      return "good";
    } catch (BadTokenException e) {
      return e.mayPass() ? "later" : "bad";
    }
  }
}
