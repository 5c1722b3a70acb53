package tessera.torture.plan;

import java.util.Set;
import tools.jackson.databind.JsonNode;

/** One state of a board in the checker's reference model, for any app. */
public sealed interface Model permits Plan, Document {
  /** What an edit would lead to, and the reasons for which a server may reject it. */
  interface Outcome {
    Model state();

    Set<String> objections();
  }

  /** Reads a board's {@code state}, or its {@code init}. */
  static Model of(String app, JsonNode state) {
    return app.equals(Document.APP) ? new Document(state) : Plan.parse(state);
  }

  /** Tries an edit's operations as the edit numbered {@code seq}. */
  Outcome apply(JsonNode ops, long seq);

  /** Returns a digest of the whole state, so that millions of states can be compared. */
  long digest();
}
