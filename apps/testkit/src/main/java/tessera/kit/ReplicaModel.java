package tessera.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A model of one replica: a state and its open holds, oldest first. */
final class ReplicaModel {
  final State state;
  private final long seqOffset;
  private final List<Hold> holds = new ArrayList<>();

  ReplicaModel(State state) {
    this(state, 0);
  }

  /** Makes a copy whose state is given each {@code seq} plus this offset. */
  ReplicaModel(State state, long seqOffset) {
    this.state = state;
    this.seqOffset = seqOffset;
  }

  Optional<Rejection> apply(String ops, long seq) {
    return state.apply(ops.getBytes(UTF_8), seq + seqOffset);
  }

  Optional<Rejection> hold(String ops) {
    HoldAttempt attempt = state.hold(ops.getBytes(UTF_8));
    if (attempt instanceof Rejection rejection) {
      return Optional.of(rejection);
    }
    holds.add((Hold) attempt);
    return Optional.empty();
  }

  Optional<Rejection> commit(int hold, long seq) {
    holds.remove(hold).apply(seq + seqOffset);
    return Optional.empty();
  }

  Optional<Rejection> release(int hold) {
    holds.remove(hold).release();
    return Optional.empty();
  }

  /** Returns the state as a tree, so that comparisons ignore the order of an object's members. */
  JsonNode json() {
    return JsonMapper.shared().readTree(state.toJson());
  }
}
