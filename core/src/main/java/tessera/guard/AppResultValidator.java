package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import tessera.app.Rejection;
import tessera.app.State;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * Validates what an application returns, before it reaches code and messages that other boards
 * share.
 */
final class AppResultValidator {
  /** Rejections are limited in size because every replica remembers each one for minutes. */
  static final int MAX_REJECTION_CHARS = 4_096;

  private static final int MAX_NAME_BYTES = 50_000;

  /**
   * This parser runs within {@code apply}, so it must keep no table of names. Whether such a table
   * overflows depends on a random seed and on what else the server has parsed.
   */
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  private AppResultValidator() {}

  /**
   * Returns a state's JSON after checking that it is exactly one value. The JSON is copied into
   * frames verbatim, so a malformed state would corrupt the rest of the frame.
   */
  static byte[] jsonOf(State state) {
    byte[] json = state.toJson();
    // Without its table the parser would replace bad UTF-8, and measure names in characters.
    var text = new InputStreamReader(new ByteArrayInputStream(json), UTF_8.newDecoder());
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), text)) {
      require(in.nextToken() != null, "toJson gives a JSON value");
      while (!in.streamReadContext().inRoot()) {
        require(
            in.nextToken() != JsonToken.PROPERTY_NAME || isShort(in.currentName()),
            "the names in a state are short");
      }
      require(in.nextToken() == null, "toJson gives one JSON value");
    }
    return json;
  }

  private static boolean isShort(String name) {
    return 3 * name.length() <= MAX_NAME_BYTES || name.getBytes(UTF_8).length <= MAX_NAME_BYTES;
  }

  static void check(Rejection rejection) {
    require(
        !rejection.reason().isEmpty()
            && rejection.reason().length() + rejection.message().length() <= MAX_REJECTION_CHARS,
        "a rejection has a reason, and is short");
  }

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("the app broke a rule: " + rule);
    }
  }
}
