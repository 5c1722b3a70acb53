package tessera.kit;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.app.StateHash;
import tools.jackson.databind.JsonNode;

/**
 * The states, hashes and kinds of outcome seen across all trials of a check. Two trials may reach
 * the same state by different paths, and must then agree on its hash.
 */
final class SeenStates {
  /** States beyond this many are compared with the earlier ones, but not kept. */
  private static final int MAX_STATES = 20_000;

  enum Outcome {
    AN_EDIT_APPLIED,
    AN_EDIT_REJECTED,
    A_HOLD_APPLIED,
    AN_EDIT_MET_A_HOLD
  }

  private final Map<JsonNode, StateHash> hashes = new HashMap<>();
  private final Map<StateHash, JsonNode> states = new HashMap<>();
  private final Set<Outcome> awaited = EnumSet.allOf(Outcome.class);

  void saw(Outcome happening) {
    awaited.remove(happening);
  }

  /** Records a state and its hash, and describes any contradiction with an earlier pair. */
  Optional<String> enter(JsonNode state, StateHash hash) {
    StateHash earlierHash = hashes.getOrDefault(state, hash);
    if (!earlierHash.equals(hash)) {
      return Optional.of(state + " has had the hashes " + earlierHash + " and " + hash);
    }
    JsonNode earlierState = states.getOrDefault(hash, state);
    if (!earlierState.equals(state)) {
      return Optional.of(state + " has the same hash as " + earlierState);
    }
    if (states.size() < MAX_STATES) {
      hashes.put(state, hash);
      states.put(hash, state);
    }
    return Optional.empty();
  }

  void requireVariety() {
    if (!awaited.isEmpty()) {
      throw new Violation(Rule.COVERAGE, "These never happened: " + awaited);
    }
  }
}
