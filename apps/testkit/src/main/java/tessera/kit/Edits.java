package tessera.kit;

import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Makes up edits. Draw on few names and small numbers, so that they often collide. */
@FunctionalInterface
public interface Edits {
  /** One edit's operations as JSON, from these arguments alone. A malformed one is skipped. */
  String next(RandomGenerator random, JsonNode state);
}
