package tessera.server.gateway.http;

import tessera.server.gateway.json.RequestDeniedException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses the bodies that are too rare to need the gateway's own scanner. */
final class JsonBodies {
  /** A tree takes many times the memory of its text, and no such body needs more tokens. */
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder().maxTokenCount(10_000).build();

  private static final JsonMapper MAPPER =
      JsonMapper.builder(JsonFactory.builder().streamReadConstraints(LIMITS).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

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
