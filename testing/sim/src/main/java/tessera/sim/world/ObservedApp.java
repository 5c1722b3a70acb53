package tessera.sim.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import tessera.api.CatalogAnswer.Matches.Match;
import tessera.app.App;
import tessera.app.DiffingApp;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.ReusedNames;
import tessera.app.SearchingApp;
import tessera.app.SelfCheckingState;
import tessera.app.SizedState;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;
import tessera.sim.check.Tag;
import tessera.sim.check.Violation;

/**
 * Wraps an application so that its states record when holds begin and end. One delivery may apply
 * several held parts, and only the application sees each of them.
 */
public final class ObservedApp implements DiffingApp, SearchingApp {
  /**
   * The state after a hold has begun or ended.
   *
   * @param applied the edit, if its hold ended by being applied at {@code seq}
   */
  record Change(Optional<Tag> applied, long seq, StateHash hash, List<Tag> holds) {}

  private final App app;

  public ObservedApp(App app) {
    this.app = app;
  }

  @Override
  public String name() {
    return app.name();
  }

  @Override
  public State create(byte[] initJson) {
    return new ObservedState(app.create(initJson));
  }

  @Override
  public State restore(byte[] stateJson) {
    return new ObservedState(app.restore(stateJson));
  }

  @Override
  public void validate(byte[] opsJson) {
    app.validate(opsJson);
  }

  @Override
  public long latestVersionNamedIn(byte[] opsJson) {
    return app.latestVersionNamedIn(opsJson);
  }

  @Override
  public List<byte[]> diff(byte[] fromJson, byte[] toJson, int maxStepBytes) {
    return ((DiffingApp) app).diff(fromJson, toJson, maxStepBytes);
  }

  @Override
  public Predicate<byte[]> touches(String item) {
    return ((DiffingApp) app).touches(item);
  }

  @Override
  public List<Match> find(State state, Search search, int limit) {
    return ((SearchingApp) app).find(((ObservedState) state).state, search, limit);
  }

  @Override
  public boolean mayAddMatch(byte[] opsJson, Search search) {
    return ((SearchingApp) app).mayAddMatch(opsJson, search);
  }

  /** One replica's state. */
  static final class ObservedState
      implements SizedState, SelfCheckingState, VersionedState, ReusedNames {
    private final State state;
    private final List<Change> changes = new ArrayList<>();
    private final List<Tag> holds = new ArrayList<>();
    private StateHash hashError = StateHash.ZERO;
    private final Map<Long, Runnable> beforeEdits = new HashMap<>();

    private ObservedState(State state) {
      this.state = state;
    }

    /** Oldest first. */
    List<Tag> holds() {
      return List.copyOf(holds);
    }

    /** Makes the state's hash continue from the given one instead of its own. */
    void passOffAs(StateHash hash) {
      hashError = hash.minus(state.hash());
    }

    void beforeEdit(long seq, Runnable action) {
      beforeEdits.put(seq, action);
    }

    List<Change> takeChanges() {
      List<Change> taken = List.copyOf(changes);
      changes.clear();
      return taken;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      Optional.ofNullable(beforeEdits.remove(seq)).ifPresent(Runnable::run);
      return state.apply(opsJson, seq);
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return observed(state.hold(opsJson), opsJson);
    }

    @Override
    public HoldAttempt holdAgain(byte[] opsJson) {
      return observed(VersionedState.holdAgain(state, opsJson), opsJson);
    }

    private HoldAttempt observed(HoldAttempt attempt, byte[] opsJson) {
      if (!(attempt instanceof Hold hold)) {
        return attempt;
      }
      Tag edit = Tag.firstIn(opsJson);
      holds.add(edit);
      note(Optional.empty(), 0);
      return new Hold() {
        @Override
        public void apply(long seq) {
          try {
            hold.apply(seq);
          } catch (RuntimeException e) {
            // The board would only count this failure and continue.
            throw new Violation("a held part always applies", edit + " met " + e);
          }
          holds.remove(edit);
          note(Optional.of(edit), seq);
        }

        @Override
        public void release() {
          hold.release();
          holds.remove(edit);
          note(Optional.empty(), 0);
        }
      };
    }

    @Override
    public void renewVersionsAfter(long certainSeq, long version) {
      if (state instanceof VersionedState versioned) {
        versioned.renewVersionsAfter(certainSeq, version);
      }
    }

    @Override
    public StateHash hash() {
      return state.hash().plus(hashError);
    }

    @Override
    public boolean matchesItsHash() {
      return hashError.equals(StateHash.ZERO)
          && (!(state instanceof SelfCheckingState own) || own.matchesItsHash());
    }

    @Override
    public byte[] toJson() {
      return state.toJson();
    }

    @Override
    public void recordReusedNames() {
      if (state instanceof ReusedNames own) {
        own.recordReusedNames();
      }
    }

    @Override
    public boolean hasReusedNames() {
      return state instanceof ReusedNames own && own.hasReusedNames();
    }

    @Override
    public long memoryBytes() {
      return state instanceof SizedState sized ? sized.memoryBytes() : 0;
    }

    @Override
    public long growthBound(byte[] opsJson, long bytesBefore) {
      return state instanceof SizedState sized ? sized.growthBound(opsJson, bytesBefore) : 0;
    }

    @Override
    public boolean mayMultiply() {
      return state instanceof SizedState sized && sized.mayMultiply();
    }

    private void note(Optional<Tag> applied, long seq) {
      changes.add(new Change(applied, seq, hash(), holds()));
    }
  }
}
