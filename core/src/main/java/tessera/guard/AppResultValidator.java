package tessera.guard;

import tessera.app.Rejection;
import tessera.app.State;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Checks what an application hands back, before it is mixed with other boards' affairs. */
final class AppResultValidator {
  /** A rejection is remembered for minutes, on every replica. */
  static final int MAX_REJECTION_CHARS = 4_096;

  private static final JsonFactory JSON = new JsonFactory();

  private AppResultValidator() {}

  /** A state goes into frames as it is, and a broken one would spoil its neighbours there. */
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
