package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the page signs its users in by OpenID Connect. All of it is public, since the page is a
 * client without a secret.
 *
 * @param otherOrigins the origins of the provider's endpoints, where those are not the issuer's
 */
public record PageSignIn(URI issuer, String clientId, String scope, List<String> otherOrigins) {
  /** Returns the settings as a query string that is safe in an HTML attribute. */
  String toAttribute() {
    return "issuer=%s&amp;client=%s&amp;scope=%s"
        .formatted(encode(issuer.toString()), encode(clientId), encode(scope));
  }

  /** Returns the origins that the page must be allowed to call. */
  Stream<String> origins() {
    String own = issuer.getScheme() + "://" + issuer.getRawAuthority();
    return Stream.concat(Stream.of(own), otherOrigins.stream());
  }

  private static String encode(String value) {
    return URLEncoder.encode(value, UTF_8);
  }
}
