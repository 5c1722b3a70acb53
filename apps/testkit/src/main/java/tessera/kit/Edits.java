package tessera.kit;

import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Generates random edits. Use few names and small numbers, so that edits often conflict. */
@FunctionalInterface
public interface Edits {
  /**
   * Returns one edit's operations as JSON, depending only on the arguments. A malformed edit is
   * skipped.
   */
  String next(RandomGenerator random, JsonNode state);
}
