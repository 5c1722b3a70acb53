package tessera.guard;

import tessera.app.Rejection;
import tessera.app.State;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Validates what an application returns, before it reaches code and messages that other boards
 * share.
 */
final class AppResultValidator {
  /** Rejections are limited in size because every replica remembers each one for minutes. */
  static final int MAX_REJECTION_CHARS = 4_096;

  private static final JsonFactory JSON = new JsonFactory();

  private AppResultValidator() {}

  /**
   * Returns a state's JSON after checking that it is exactly one value. The JSON is copied into
   * frames verbatim, so a malformed state would corrupt the rest of the frame.
   */
  static byte[] jsonOf(State state) {
    byte[] json = state.toJson();
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), json)) {
      require(in.nextToken() != null, "toJson gives a JSON value");
      in.skipChildren();
      require(in.nextToken() == null, "toJson gives one JSON value");
    }
    return json;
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
