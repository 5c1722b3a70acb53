package tessera.guard;

import java.util.Optional;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * Copies every array that passes between a user's app and the server. The app may keep and change
 * its own, while the server's are in replay logs, messages and caches.
 */
final class CopyingApp implements App {
  private final App app;

  CopyingApp(App app) {
    this.app = app;
  }

  @Override
  public String name() {
    return app.name();
  }

  @Override
  public State create(byte[] initJson) {
    return copying(app.create(initJson.clone()));
  }

  @Override
  public State restore(byte[] stateJson) {
    return copying(app.restore(stateJson.clone()));
  }

  @Override
  public void validate(byte[] opsJson) {
    app.validate(opsJson.clone());
  }

  @Override
  public long latestVersionNamedIn(byte[] opsJson) {
    return app.latestVersionNamedIn(opsJson.clone());
  }

  private static State copying(State state) {
    return state instanceof VersionedState versioned
        ? new CopyingVersionedState(versioned)
        : new CopyingState(state);
  }

  private static class CopyingState implements SelfCheckingState {
    private final State state;

    CopyingState(State state) {
      this.state = state;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      return state.apply(opsJson.clone(), seq);
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return state.hold(opsJson.clone());
    }

    @Override
    public StateHash hash() {
      return state.hash();
    }

    @Override
    public boolean matchesItsHash() {
      return !(state instanceof SelfCheckingState own) || own.matchesItsHash();
    }

    @Override
    public byte[] toJson() {
      return state.toJson().clone();
    }
  }

  private static final class CopyingVersionedState extends CopyingState implements VersionedState {
    private final VersionedState versioned;

    CopyingVersionedState(VersionedState versioned) {
      super(versioned);
      this.versioned = versioned;
    }

    @Override
    public void renewVersionsAfter(long certainSeq, long version) {
      versioned.renewVersionsAfter(certainSeq, version);
    }

    @Override
    public HoldAttempt holdAgain(byte[] opsJson) {
      return versioned.holdAgain(opsJson.clone());
    }
  }
}
