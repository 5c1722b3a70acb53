package tessera.server.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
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

  // With --tls-key, this keeps tokens and edits from being read on the network. It is off because
  // only the operator has a certificate. Turn it on to listen beyond loopback. That gain has no
  // figure. An edit cost 250 µs of CPU against 234, in one run each at 4,500 edits/s, and the peak
  // was not measured. See journal/decisions/security.md.
  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Serves clients by TLS, with this PEM chain. Read again when it changes.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its key, in PEM (PKCS #8).")
  @Nullable Path key;

  // This spares a server the certificate, and the CPU of TLS: 234 µs an edit against 250, in one
  // run each. It is off because anyone on the path could then read the clients' tokens. Turn it on
  // behind a proxy that terminates TLS, or on a network that you trust. See
  // journal/decisions/security.md and
  // SECURITY.md.
  @Option(names = "--allow-plaintext", description = "Listens beyond loopback without TLS.")
  boolean allowPlaintext;

  // This lets a page of another site call the server. It is off so that a foreign page cannot reach
  // a server through a planner's browser. Turn it on for your own sites, and for a load balancer's
  // name. The gain was not measured. See journal/bugs/foreign-pages.md.
  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "GLOB",
      description = "Other sites whose pages may call it, such as https://*.example.com.")
  List<String> origins = new ArrayList<>();

  // With --token-issuer and --token-audience, this lets people use an identity provider's tokens,
  // so that nobody has to issue them from the cluster's secret. It is off because whoever holds
  // those keys can grant any right. Turn it on if you have a provider. The gain was not measured.
  // See journal/decisions/security.md.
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

  // This lets planners sign in on the page instead of pasting a token. It is off because it needs
  // --jwks, and a client that is registered at the provider. Turn it on once you have both. The
  // gain was not measured. See journal/decisions/names.md.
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

  // This lets the page reach a token endpoint outside the issuer's origin. It is off so that the
  // page may connect to as few origins as possible. Turn it on only if your provider has such an
  // endpoint. The gain was not measured. No journal entry covers it; see SECURITY.md.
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
      return new Pem(TextFile.read(chainFile), TextFile.read(keyFile));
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
