package tessera.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import tessera.server.auth.Issuer;
import tessera.server.auth.PublicKeys;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.Tls;
import tessera.server.gateway.http.PageSignIn;
import tessera.server.runtime.StartupException;

/** The options that decide which clients a server lets in, and how. SECURITY.md explains them. */
final class SecurityOptions {
  private static final Duration MIN_KEY_FETCH_INTERVAL = Duration.ofSeconds(5);
  private static final String SECURE_ORIGIN =
      "(https://[\\w.-]+|http://(localhost|127(\\.\\d+){3}))(:\\d+)?";

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Serves clients by TLS, with this PEM chain. Read again when it changes.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its key, in PEM (PKCS #8).")
  @Nullable Path key;

  @Option(names = "--allow-plaintext", description = "Listens beyond loopback without TLS.")
  boolean allowPlaintext;

  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "GLOB",
      description = "Other sites whose pages may call it, such as https://*.example.com.")
  List<String> origins = new ArrayList<>();

  @Option(
      names = "--jwks",
      paramLabel = "URL",
      description = "Also takes tokens signed with the keys that an identity provider has there.")
  @Nullable URI jwks;

  @Option(names = "--token-issuer", paramLabel = "ISS", description = "The `iss` of those tokens.")
  @Nullable String issuer;

  @Option(names = "--token-audience", paramLabel = "AUD", description = "Their `aud`.")
  @Nullable String audience;

  @Option(
      names = "--token-roles",
      paramLabel = "CLAIM",
      description = "Their claim with roles such as tessera:write:GLOB; roles.")
  String rolesClaim = "roles";

  @Option(
      names = "--sign-in-client",
      paramLabel = "ID",
      description = "The page signs in at --token-issuer as this public OpenID Connect client.")
  @Nullable String signInClient;

  @Option(
      names = "--sign-in-scope",
      paramLabel = "SCOPES",
      description = "What the page asks for; openid profile offline_access.")
  String signInScope = "openid profile offline_access";

  @Option(
      names = "--sign-in-origin",
      split = ",",
      paramLabel = "URL",
      description = "The origin of the provider's token endpoint, if it is not the issuer's.")
  List<String> signInOrigins = new ArrayList<>();

  private record Pem(String chain, String key) {}

  SecurityConfig toConfig(InetSocketAddress listen, Secrets secrets) {
    Tls tls = tls();
    if (tls == null && !allowPlaintext && !listen.getAddress().isLoopbackAddress()) {
      throw new StartupException(
          "--listen is beyond loopback, where clients' tokens and edits could be read; add"
              + " --tls-cert FILE --tls-key FILE, or on a network that you trust --allow-plaintext");
    }
    for (String origin : origins) {
      if (!origin.matches("\\*|[a-z][a-z0-9+.-]*://[^/]+")) {
        throw new StartupException("--allow-origin takes * or SCHEME://HOST[:PORT], with no path");
      }
    }
    return new SecurityConfig(tokens(secrets), tls, origins);
  }

  /** Returns null unless the page is to sign its users in at the identity provider. */
  @Nullable PageSignIn pageSignIn() {
    if (signInClient == null) {
      return null;
    }
    if (issuer == null || !issuer.matches(SECURE_ORIGIN + "(/[\\w./~-]*)?")) {
      throw new StartupException(
          "--sign-in-client needs a --token-issuer that is an https: URL, or http: on loopback");
    }
    if (!signInOrigins.stream().allMatch(origin -> origin.matches(SECURE_ORIGIN))) {
      throw new StartupException("--sign-in-origin takes https://HOST[:PORT], with no path");
    }
    return new PageSignIn(URI.create(issuer), signInClient, signInScope, signInOrigins);
  }

  private Tokens tokens(Secrets secrets) {
    if (jwks == null && issuer == null && audience == null) {
      return new Tokens(secrets);
    }
    if (jwks == null || issuer == null || audience == null) {
      throw new StartupException("--jwks, --token-issuer and --token-audience go together");
    }
    // An attacker who could replace the keys in transit could forge any token.
    if (!jwks.toString()
        .matches("https://.+|file:/.+|http://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?/.*")) {
      throw new StartupException("--jwks takes an https: or a file: URL, or http: on loopback");
    }
    return Tokens.trusting(
        secrets,
        new Issuer(issuer, audience, rolesClaim),
        new PublicKeys(jwks, MIN_KEY_FETCH_INTERVAL));
  }

  private @Nullable Tls tls() {
    Path chainFile = certificate;
    Path keyFile = key;
    if (chainFile == null && keyFile == null) {
      return null;
    }
    if (chainFile == null || keyFile == null) {
      throw new StartupException("--tls-cert and --tls-key go together");
    }
    Pem first = read(chainFile, keyFile);
    try {
      var tls = new Tls(first.chain(), first.key());
      FileWatcher.follow(
          "certificate", first, () -> read(chainFile, keyFile), pem -> renew(tls, pem));
      return tls;
    } catch (SSLException e) {
      throw unusable(e);
    }
  }

  private static void renew(Tls tls, Pem pem) {
    try {
      tls.renew(pem.chain(), pem.key());
      LoggerFactory.getLogger("Server").info("New connections get the renewed certificate");
    } catch (SSLException e) {
      throw unusable(e);
    }
  }

  private static Pem read(Path chainFile, Path keyFile) {
    try {
      return new Pem(
          Files.readString(chainFile, ISO_8859_1), Files.readString(keyFile, ISO_8859_1));
    } catch (IOException e) {
      throw new StartupException("cannot read --tls-cert or --tls-key: " + e);
    }
  }

  private static StartupException unusable(SSLException cause) {
    return new StartupException(
        "cannot use --tls-cert and --tls-key: %s (both are PEM; `openssl pkey` converts a key)"
            .formatted(cause.getMessage()));
  }
}
