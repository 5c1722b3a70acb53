package tessera.server.gateway;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_MAX_AGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/**
 * Lets a page that came from one server, or from another application, use this one.
 *
 * <p>Any origin may. A request's only authority is its bearer token, which a browser never adds by
 * itself as it would a cookie, so a foreign page can do no more than a stranger with curl.
 */
final class CrossOrigin {
  private static final int REMEMBER_SECONDS = 7200;

  private CrossOrigin() {}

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

  static void allow(HttpRequest request, FullHttpResponse response) {
    if (request.headers().contains(ORIGIN)) {
      response.headers().set(ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    }
  }
}
