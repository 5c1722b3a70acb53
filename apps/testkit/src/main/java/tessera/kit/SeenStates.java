package tessera.kit;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.app.StateHash;
import tools.jackson.databind.JsonNode;

/** What all the trials of a check have met. Two trials may well reach one state by two ways. */
final class SeenStates {
  /** States beyond this many are compared with the earlier ones, but not kept. */
  private static final int MAX_STATES = 20_000;

  enum Happening {
    AN_EDIT_APPLIED,
    AN_EDIT_REJECTED,
    A_HOLD_APPLIED,
    AN_EDIT_MET_A_HOLD
  }

  private final Map<JsonNode, StateHash> hashes = new HashMap<>();
  private final Map<StateHash, JsonNode> states = new HashMap<>();
  private final Set<Happening> awaited = EnumSet.allOf(Happening.class);

  void saw(Happening happening) {
    awaited.remove(happening);
  }

  /** How this state and hash contradict an earlier pair, if they do. */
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
