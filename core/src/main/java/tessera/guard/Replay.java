package tessera.guard;

import static java.util.Objects.requireNonNull;
import static tessera.guard.AppResultValidator.require;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.app.Hold;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * A state on which recorded calls have been made again, in their order. Each is followed by one
 * call of {@code hash}, as it was the first time. A deterministic app cannot tell this state from
 * the original, whatever it keeps outside its JSON.
 */
final class Replay {
  private final State state;
  private final List<@Nullable Hold> holds = new ArrayList<>();
  private StateHash hash;

  private Replay(State state) {
    this.state = state;
    this.hash = requireNonNull(state.hash());
  }

  /**
   * Throws whatever the app throws, except when it is asked for a hold again. That may have spoilt
   * the state, so the replay begins anew without that call.
   */
  static Replay of(Supplier<State> base, List<Step> steps) {
    var omitted = new BitSet();
    while (true) {
      Replay replay = attempt(base.get(), steps, omitted);
      if (replay != null) {
        return replay;
      }
    }
  }

  private static @Nullable Replay attempt(State base, List<Step> steps, BitSet omitted) {
    var replay = new Replay(base);
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (step.kind() != Step.Kind.HOLD_AGAIN) {
        replay.call(step);
      } else if (omitted.get(i)) {
        replay.holds.add(null);
      } else if (!replay.triesToHoldAgain(step)) {
        omitted.set(i);
        return null;
      }
    }
    return replay;
  }

  State state() {
    return state;
  }

  StateHash hash() {
    return hash;
  }

  /** Returns the open hold at this place, oldest first, or null if the app has not granted it. */
  @Nullable Hold hold(int place) {
    return holds.get(place);
  }

  private boolean triesToHoldAgain(Step step) {
    StateHash before = hash;
    try {
      call(step);
      return hash.equals(before);
    } catch (Throwable thrown) {
      return false;
    }
  }

  private void call(Step step) {
    require(endsAsBefore(step), "a call that is replayed ends as it did");
    hash = requireNonNull(state.hash());
  }

  private boolean endsAsBefore(Step step) {
    byte[] ops = step.opsJson();
    Hold ended = step.kind().endsHold() ? holds.remove(step.hold()) : null;
    return switch (step.kind()) {
      case EDIT -> state.apply(ops, step.seq()).isEmpty();
      case REJECTED_EDIT -> state.apply(ops, step.seq()).isPresent();
      case HOLD -> state.hold(ops) instanceof Hold hold && holds.add(hold);
      case REJECTED_HOLD -> state.hold(ops) instanceof Rejection;
      case HOLD_AGAIN ->
          holds.add(VersionedState.holdAgain(state, ops) instanceof Hold hold ? hold : null);
      case COMMIT -> {
        requireNonNull(ended).apply(step.seq());
        yield true;
      }
      case RELEASE -> {
        if (ended != null) {
          ended.release();
        }
        yield true;
      }
      case DROP -> true;
      case TO_JSON -> state.toJson() != null;
      case SELF_CHECK -> {
        var unused = state instanceof SelfCheckingState own && own.matchesItsHash();
        yield true;
      }
    };
  }
}
