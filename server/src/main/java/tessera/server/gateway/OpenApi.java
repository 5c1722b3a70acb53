package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The description of {@link Routes}. It is written by hand, and tests keep it true. */
final class OpenApi {
  static final String TEXT = read();

  private OpenApi() {}

  static FullHttpResponse response() {
    return Responses.text("application/json", TEXT);
  }

  private static String read() {
    try (InputStream in = requireNonNull(OpenApi.class.getResourceAsStream("openapi.json"))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
