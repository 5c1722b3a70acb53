package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_MAX_AGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.VARY;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.server.auth.Globs;
import tessera.server.gateway.json.RequestDeniedException;

/**
 * Which sites' pages may call this server: the cluster's own, and those that the operator names.
 *
 * <p>This is a second line. A request's only authority is its bearer token, which a browser never
 * adds by itself as it would a cookie. But a foreign page must not be able to use a visitor's
 * browser to probe a private network, or to try a stolen token from inside it.
 */
public final class OriginPolicy {
  private static final int REMEMBER_SECONDS = 7200;
  private static final Pattern LOOPBACK =
      Pattern.compile("https?://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  /** In a larger fleet, most servers must fetch the list of the others from a keeper. */
  private static final int FEW_SERVERS = 64;

  private final List<String> named;
  private final boolean isLocal;
  private volatile Set<String> servers = Set.of();
  private volatile boolean hasMetStranger;

  /** A server that {@code isLocal} listens on loopback, and takes pages from there on any port. */
  public OriginPolicy(List<String> named, boolean isLocal) {
    this.named = named.stream().map(OriginPolicy::normal).toList();
    this.isLocal = isLocal;
  }

  /** A large fleet's list is fetched again only once a page has been turned away. */
  public boolean wantsServers() {
    return servers.size() <= FEW_SERVERS || hasMetStranger;
  }

  /** A page that came from one server turns to another when that one fails. */
  public void onServers(Stream<String> urls) {
    hasMetStranger = false;
    servers = urls.map(OriginPolicy::normal).collect(Collectors.toSet());
  }

  /** Only browsers send an origin, and a page cannot make them leave it out or change it. */
  boolean permit(HttpRequest request) {
    String origin = request.headers().get(ORIGIN);
    boolean isPermitted =
        origin == null
            || origin.endsWith("://" + request.headers().get(HOST, ""))
            || servers.contains(origin)
            || (isLocal && LOOPBACK.matcher(origin).matches())
            || Globs.anyMatches(named, origin);
    if (!isPermitted) {
      hasMetStranger = true;
    }
    return isPermitted;
  }

  static RequestDeniedException denial(HttpRequest request) {
    return new RequestDeniedException(
        Answer.Invalid.Reason.FORBIDDEN,
        "pages of %s may not call this server, unless it is started with --allow-origin for them"
            .formatted(RequestDeniedException.quote(request.headers().get(ORIGIN, ""))));
  }

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(ACCESS_CONTROL_REQUEST_METHOD);
  }

  static FullHttpResponse preflight() {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
    response
        .headers()
        .set(ACCESS_CONTROL_ALLOW_METHODS, "*")
        .set(ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")
        .setInt(ACCESS_CONTROL_MAX_AGE, REMEMBER_SECONDS);
    return response;
  }

  /** Lets the page that asked read the response, if it may. */
  void share(HttpRequest request, FullHttpResponse response) {
    String origin = request.headers().get(ORIGIN);
    if (origin != null && permit(request)) {
      response.headers().set(ACCESS_CONTROL_ALLOW_ORIGIN, origin).add(VARY, ORIGIN);
    }
  }

  /** As a browser spells it. */
  private static String normal(String url) {
    return url.toLowerCase(Locale.ROOT).replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
  }
}
