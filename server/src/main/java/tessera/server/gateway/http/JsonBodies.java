package tessera.server.gateway.http;

import tessera.server.gateway.json.RequestDeniedException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses the bodies that are too rare to need the gateway's own scanner. */
final class JsonBodies {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private JsonBodies() {}

  /** Returns the body's one object, or denies the request with this advice. */
  static JsonNode object(byte[] body, String advice) {
    try {
      JsonNode parsed = MAPPER.readTree(body);
      if (parsed.isObject()) {
        return parsed;
      }
    } catch (JacksonException | NumberFormatException e) {
      throw RequestDeniedException.malformed(advice);
    }
    throw RequestDeniedException.malformed(advice);
  }
}
