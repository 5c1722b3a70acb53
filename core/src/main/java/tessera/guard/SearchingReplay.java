package tessera.guard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.State;
import tessera.app.VersionedState;

/**
 * Builds a state from a {@link ReplayLog} that has only the applied edits, as up to format 12.
 *
 * <p>The log has a held part at its commit, and does not say when the hold was granted. An app
 * normally grants it again there. If it does not, the hold is taken before the latest earlier step
 * at which the app grants it. There is such a step, since a deterministic app has granted it once.
 */
final class SearchingReplay {
  /** The app has not granted the hold of a step. */
  private static final class NotGranted extends Exception {
    private static final long serialVersionUID = 1;

    final int step;

    NotGranted(int step) {
      super(null, null, false, false);
      this.step = step;
    }
  }

  private final byte[] baseJson;
  private final List<Step> steps;

  /** For each step whose hold is taken early, the step before which that happens. */
  private final Map<Integer, Integer> heldFrom = new TreeMap<>();

  private boolean hasSearched;

  /** The caller may add to the steps between two builds. */
  SearchingReplay(byte[] baseJson, List<Step> steps) {
    this.baseJson = baseJson;
    this.steps = steps;
  }

  /** Throws whatever the app throws. */
  State build(App app) {
    try {
      return build(app, step -> holdEarlier(app, step));
    } catch (Throwable thrown) {
      if (!hasSearched) {
        throw thrown;
      }
      // A try may have spoilt the state for the later ones, so each now gets its own.
      heldFrom.clear();
      return build(app, this::holdOneStepEarlier);
    }
  }

  private State build(App app, IntConsumer moveHold) {
    while (true) {
      try {
        return run(app, steps.size(), (state, next) -> {});
      } catch (NotGranted refusal) {
        hasSearched = true;
        moveHold.accept(refusal.step);
      }
    }
  }

  private void holdOneStepEarlier(int step) {
    int refusedAt = heldFrom.getOrDefault(step, step);
    AppResultValidator.require(refusedAt > 0, "what was held once is held again");
    heldFrom.put(step, refusedAt - 1);
  }

  private void holdEarlier(App app, int step) {
    int refusedAt = heldFrom.getOrDefault(step, step);
    try {
      run(
          app,
          refusedAt,
          (trial, next) -> {
            Hold hold = tryToHold(trial, step);
            if (hold != null) {
              heldFrom.put(step, next);
              hold.release();
            }
          });
    } catch (Throwable thrown) {
      // A try that threw may have spoilt the trial's state. The next run tests what was found.
    }
    AppResultValidator.require(
        heldFrom.getOrDefault(step, step) < refusedAt, "what was held once is held again");
  }

  private State run(App app, int stepCount, ObjIntConsumer<State> beforeStep) throws NotGranted {
    State state = app.restore(baseJson);
    Map<Integer, Hold> early = new HashMap<>();
    for (int next = 0; next < stepCount; next++) {
      beforeStep.accept(state, next);
      for (Map.Entry<Integer, Integer> held : heldFrom.entrySet()) {
        if (held.getValue() == next) {
          early.put(held.getKey(), hold(state, held.getKey()));
        }
      }
      Step step = steps.get(next);
      if (step.kind() == Step.Kind.COMMIT) {
        Hold hold = early.remove(next);
        (hold != null ? hold : hold(state, next)).apply(step.seq());
      } else {
        AppResultValidator.require(
            state.apply(step.opsJson(), step.seq()).isEmpty(), "what applied once applies again");
      }
    }
    return state;
  }

  private Hold hold(State state, int step) throws NotGranted {
    Hold hold = tryToHold(state, step);
    if (hold == null) {
      throw new NotGranted(step);
    }
    return hold;
  }

  private @Nullable Hold tryToHold(State state, int step) {
    try {
      return VersionedState.holdAgain(state, steps.get(step).opsJson()) instanceof Hold hold
          ? hold
          : null;
    } catch (Throwable thrown) {
      return null;
    }
  }
}
