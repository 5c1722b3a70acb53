package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_LANGUAGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_MAX_AGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD;
import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.VARY;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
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
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Globs;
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

  /** The hosts that no site can point elsewhere. */
  private static final Pattern FIXED_HOST =
      Pattern.compile("(localhost|\\d+(\\.\\d+){3}|\\[[0-9a-f:.]+])(:\\d+)?");

  /** No host's name is longer. A response repeats the origin, in memory that is not charged. */
  private static final int MAX_ORIGIN_CHARS = 300;

  /** In a larger fleet, most servers must fetch the list of the others from a keeper. */
  private static final int FEW_SERVERS = 64;

  private final List<String> named;
  private final boolean isLocal;
  private final boolean hasTls;
  private volatile Set<String> servers = Set.of();
  private volatile boolean hasRefusedOrigin;

  /**
   * If {@code isLocal}, the server listens on loopback, and accepts pages from any loopback port
   * that call it by such an address. Behind a proxy, the loopback would be the visitor's.
   */
  public OriginPolicy(List<String> named, boolean isLocal, boolean hasTls) {
    this.hasTls = hasTls;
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

  /** Returns whether an origin is this machine's own. */
  public static boolean isLoopback(String origin) {
    return LOOPBACK.matcher(origin).matches();
  }

  /** Returns whether the request comes from a page that is allowed, or from no page. */
  boolean permit(HttpRequest request) {
    String origin = originOf(request);
    String host = request.headers().get(HOST, "");
    boolean isPermitted =
        origin == null
            || (origin.length() <= MAX_ORIGIN_CHARS
                && (isOwn(origin, host)
                    || servers.contains(origin)
                    || (isLocal && isLoopback(origin) && isLoopback("http://" + host))
                    || Globs.anyMatches(named, origin)
                    || (!request.headers().contains(ORIGIN) && isNamedHost(origin))));
    if (!isPermitted) {
      hasRefusedOrigin = true;
    }
    return isPermitted;
  }

  /**
   * A guessed origin has only the {@code Host} header to go by, from which a proxy has taken the
   * scheme and perhaps the port. Neither matters, since no site can point a named host elsewhere.
   */
  private boolean isNamedHost(String origin) {
    String host = hostOf(normal(origin));
    return FIXED_HOST.matcher(host).matches()
        || Globs.anyMatches(named.stream().map(OriginPolicy::hostOf).toList(), host);
  }

  private static String hostOf(String origin) {
    return origin.replaceFirst("^[^/]*://", "").replaceFirst("\\.?(:(\\d+|\\*))?$", "");
  }

  /**
   * Returns whether a page from the request's own host must have come from this server. Any site
   * can point its name at this server's address (DNS rebinding), so a name needs a certificate.
   */
  private static boolean isOwn(String origin, String host) {
    return origin.equals("https://" + host)
        || (origin.equals("http://" + host) && FIXED_HOST.matcher(host).matches());
  }

  /**
   * Only browsers send an origin, and a page cannot make them omit or change it, except in a GET to
   * its own host. A browser always sends its language, and it sends {@code Sec-Fetch-Mode} unless
   * the page is on plain HTTP. A page can change neither of those facts.
   */
  private @Nullable String originOf(HttpRequest request) {
    HttpHeaders headers = request.headers();
    boolean isOwnPagesCall =
        !hasTls
            && (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD))
            && !headers.contains(ORIGIN)
            && headers.contains(AUTHORIZATION)
            && headers.contains(ACCEPT_LANGUAGE)
            && !headers.contains("sec-fetch-mode");
    return isOwnPagesCall ? "http://" + headers.get(HOST, "") : headers.get(ORIGIN);
  }

  RequestDeniedException denial(HttpRequest request) {
    if (!request.headers().contains(ORIGIN)) {
      return new RequestDeniedException(
          Answer.Invalid.Reason.FORBIDDEN,
          "a request with Accept-Language may come from a page of %s; start this server with --allow-origin for that, have a proxy pass on the Host header, or leave out Accept-Language"
              .formatted(RequestDeniedException.quote(String.valueOf(originOf(request)))));
    }
    return new RequestDeniedException(
        Answer.Invalid.Reason.FORBIDDEN,
        "pages of %s may not call this server, unless it is started with --allow-origin for them"
            .formatted(RequestDeniedException.quote(String.valueOf(originOf(request)))));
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
    return url.toLowerCase(Locale.ROOT)
        .replaceFirst("/$", "")
        .replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
  }
}
