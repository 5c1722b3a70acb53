package tessera.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a provider's set of keys, one key at a time. RFC 7517 has a reader skip the keys that it
 * cannot use. If one of them failed the whole set, the former set would stay in force, with the
 * keys that have since been withdrawn.
 */
final class KeySets {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_BYTES = 1 << 20;
  private static final int MIN_RSA_BITS = 2048;

  private KeySets() {}

  static List<JWK> usableKeysAt(URI url) throws IOException {
    var retriever = new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES);
    String text = retriever.retrieveResource(url.toURL()).getContent();
    JsonNode keys = JsonMapper.shared().readTree(text.getBytes(UTF_8)).path("keys");
    if (!keys.isArray()) {
      throw new IOException("the document has no array \"keys\"");
    }
    return keys.valueStream().flatMap(entry -> usableKeyIn(entry).stream()).toList();
  }

  static JWSVerifier verifierFor(JWK key) throws JOSEException {
    return key instanceof RSAKey rsa ? new RSASSAVerifier(rsa) : new ECDSAVerifier(key.toECKey());
  }

  private static Optional<JWK> usableKeyIn(JsonNode entry) {
    // A key may list further operations, which the library would not know.
    if (entry instanceof ObjectNode fields
        && entry.path("key_ops").valueStream().anyMatch(it -> it.asString("").equals("verify"))) {
      fields.remove("key_ops");
    }
    try {
      JWK key = JWK.parse(entry.toString());
      if (key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_BITS)) {
        var unused = verifierFor(key);
        return Optional.of(key);
      }
      return Optional.empty();
    } catch (ParseException | JOSEException | RuntimeException unusable) {
      return Optional.empty();
    }
  }
}
