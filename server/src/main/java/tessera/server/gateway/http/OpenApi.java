package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Serves the OpenAPI description of {@link HttpRoutes}. It is written by hand, and tests check it
 * against the routes.
 */
public final class OpenApi {
  public static final String TEXT = read();

  private OpenApi() {}

  static FullHttpResponse response() {
    return HttpResponses.text("application/json", TEXT);
  }

  private static String read() {
    try (InputStream in = requireNonNull(OpenApi.class.getResourceAsStream("openapi.json"))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
