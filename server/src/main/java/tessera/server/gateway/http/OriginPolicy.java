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
 * The CORS policy. Pages may call this server if they come from the cluster itself, or from an
 * origin that the operator names.
 *
 * <p>This is defence in depth. A request's only authority is its bearer token, which a browser
 * never adds automatically as it does a cookie. But a foreign page must not be able to use a
 * visitor's browser to probe a private network, or to try a stolen token from inside it.
 */
public final class OriginPolicy {
  private static final int REMEMBER_SECONDS = 7200;
  private static final Pattern LOOPBACK =
      Pattern.compile("https?://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  /** No host's name is longer. A response repeats the origin, in memory that is not charged. */
  private static final int MAX_ORIGIN_CHARS = 300;

  /** In a larger fleet, most servers must fetch the list of the others from a keeper. */
  private static final int FEW_SERVERS = 64;

  private final List<String> named;
  private final boolean isLocal;
  private volatile Set<String> servers = Set.of();
  private volatile boolean hasRefusedOrigin;

  /**
   * If {@code isLocal}, the server listens on loopback, and accepts pages from any loopback port.
   */
  public OriginPolicy(List<String> named, boolean isLocal) {
    this.named = named.stream().map(OriginPolicy::normal).toList();
    this.isLocal = isLocal;
  }

  /**
   * Returns whether to refresh the list of servers. A large fleet's list is refreshed only after an
   * origin has been refused.
   */
  public boolean wantsServers() {
    return servers.size() <= FEW_SERVERS || hasRefusedOrigin;
  }

  /**
   * Permits the origins of all the cluster's servers, since a page that came from one fails over to
   * another.
   */
  public void onServers(Stream<String> urls) {
    hasRefusedOrigin = false;
    servers = urls.map(OriginPolicy::normal).collect(Collectors.toSet());
  }

  /**
   * Returns whether the request's origin is allowed. Only browsers send an origin, and a page
   * cannot make them omit or change it.
   */
  boolean permit(HttpRequest request) {
    String origin = request.headers().get(ORIGIN);
    if (origin != null && origin.length() > MAX_ORIGIN_CHARS) {
      return false;
    }
    boolean isPermitted =
        origin == null
            || origin.endsWith("://" + request.headers().get(HOST, ""))
            || servers.contains(origin)
            || (isLocal && LOOPBACK.matcher(origin).matches())
            || Globs.anyMatches(named, origin);
    if (!isPermitted) {
      hasRefusedOrigin = true;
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

  /** Adds the CORS headers that let a permitted page read the response. */
  void share(HttpRequest request, FullHttpResponse response) {
    String origin = request.headers().get(ORIGIN);
    if (origin != null && permit(request)) {
      response.headers().set(ACCESS_CONTROL_ALLOW_ORIGIN, origin).add(VARY, ORIGIN);
    }
  }

  /** Normalises a URL to the form in which a browser sends an origin. */
  private static String normal(String url) {
    return url.toLowerCase(Locale.ROOT).replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
  }
}
