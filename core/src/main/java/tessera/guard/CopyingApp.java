package tessera.guard;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * Copies every array that passes between a user's app and the server. The app may keep and change
 * its own, while the server's are in replay logs, messages and caches. It also counts what the
 * edits of each state allocate, which bounds how much that state can have grown. Every call passes
 * here, so this is also where each is checked to be on the app's own thread.
 */
final class CopyingApp implements App {
  private final App app;

  private final LongSupplier allocatedBytes;
  private final Runnable threadCheck;

  CopyingApp(App app, LongSupplier allocatedBytes, Runnable threadCheck) {
    this.threadCheck = threadCheck;
    this.allocatedBytes = allocatedBytes;
    this.app = app;
  }

  @Override
  public String name() {
    threadCheck.run();
    return app.name();
  }

  @Override
  public State create(byte[] initJson) {
    threadCheck.run();
    return copying(app.create(initJson.clone()));
  }

  @Override
  public State restore(byte[] stateJson) {
    threadCheck.run();
    return copying(app.restore(stateJson.clone()));
  }

  @Override
  public void validate(byte[] opsJson) {
    threadCheck.run();
    app.validate(opsJson.clone());
  }

  @Override
  public long latestVersionNamedIn(byte[] opsJson) {
    threadCheck.run();
    return app.latestVersionNamedIn(opsJson.clone());
  }

  /** Returns whether the state's edits have allocated over this much since that was last true. */
  static boolean hasAllocated(@Nullable State state, long bytes) {
    if (state instanceof CopyingState own && own.editBytes > bytes) {
      own.editBytes = 0;
      return true;
    }
    return false;
  }

  private State copying(State state) {
    return state instanceof VersionedState versioned
        ? new CopyingVersionedState(versioned)
        : new CopyingState(state);
  }

  private class CopyingState implements SelfCheckingState {
    private final State state;
    private long editBytes;

    CopyingState(State state) {
      this.state = state;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      threadCheck.run();
      byte[] copy = opsJson.clone();
      long before = allocatedBytes.getAsLong();
      Optional<Rejection> rejection = state.apply(copy, seq);
      editBytes += allocatedBytes.getAsLong() - before;
      return rejection;
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      threadCheck.run();
      return counting(state.hold(opsJson.clone()));
    }

    HoldAttempt counting(HoldAttempt attempt) {
      if (!(attempt instanceof Hold hold)) {
        return attempt;
      }
      return new Hold() {
        @Override
        public void apply(long seq) {
          threadCheck.run();
          long before = allocatedBytes.getAsLong();
          hold.apply(seq);
          editBytes += allocatedBytes.getAsLong() - before;
        }

        @Override
        public void release() {
          threadCheck.run();
          hold.release();
        }
      };
    }

    @Override
    public StateHash hash() {
      threadCheck.run();
      return state.hash();
    }

    @Override
    public boolean matchesItsHash() {
      threadCheck.run();
      return !(state instanceof SelfCheckingState own) || own.matchesItsHash();
    }

    @Override
    public byte[] toJson() {
      threadCheck.run();
      return state.toJson().clone();
    }
  }

  private final class CopyingVersionedState extends CopyingState implements VersionedState {
    private final VersionedState versioned;

    CopyingVersionedState(VersionedState versioned) {
      super(versioned);
      this.versioned = versioned;
    }

    @Override
    public void renewVersionsAfter(long certainSeq, long version) {
      threadCheck.run();
      versioned.renewVersionsAfter(certainSeq, version);
    }

    @Override
    public HoldAttempt holdAgain(byte[] opsJson) {
      threadCheck.run();
      return counting(versioned.holdAgain(opsJson.clone()));
    }
  }
}
