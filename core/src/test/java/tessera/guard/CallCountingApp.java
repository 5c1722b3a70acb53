package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * A deterministic app whose state is one number, on which every earlier call leaves a mark. An edit
 * is rejected or throws at the places that its text names.
 */
final class CallCountingApp implements App {
  private final boolean countsReads;
  int restores;

  CallCountingApp(boolean countsReads) {
    this.countsReads = countsReads;
  }

  @Override
  public String name() {
    return "counting";
  }

  @Override
  public State create(byte[] initJson) {
    return restore(initJson);
  }

  @Override
  public State restore(byte[] stateJson) {
    restores++;
    return new Counter(Long.parseLong(new String(stateJson, UTF_8)));
  }

  @Override
  public void validate(byte[] opsJson) {}

  private final class Counter implements SelfCheckingState {
    private long shown;

    /** This is in neither the JSON nor the hash. */
    private long calls;

    Counter(long shown) {
      this.shown = shown;
    }

    private void onCall(String place, String ops) {
      calls = 31 * calls + place.hashCode() + ops.hashCode();
      if (ops.contains("throw in " + place)) {
        throw new IllegalStateException(ops);
      }
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      var ops = new String(opsJson, UTF_8);
      onCall("apply", ops);
      if (ops.contains("reject")) {
        return Optional.of(new Rejection("no", Long.toString(calls)));
      }
      shown = 31 * shown + calls + seq;
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      var ops = new String(opsJson, UTF_8);
      onCall("hold", ops);
      if (ops.contains("reject") || (ops.contains("fickle") && shown % 2 == 0)) {
        return new Rejection("no", Long.toString(calls));
      }
      if (ops.contains("touchy") && shown % 2 == 0) {
        throw new IllegalStateException(ops);
      }
      long atGrant = shown + calls;
      return new Hold() {
        @Override
        public void apply(long seq) {
          shown = 31 * shown + atGrant + calls + seq;
          onCall("commit", ops);
        }

        @Override
        public void release() {
          onCall("release", ops);
        }
      };
    }

    @Override
    public StateHash hash() {
      calls += countsReads ? 1 : 0;
      return new StateHash(0, shown);
    }

    @Override
    public boolean matchesItsHash() {
      calls += countsReads ? 100 : 0;
      return true;
    }

    @Override
    public byte[] toJson() {
      calls += countsReads ? 10_000 : 0;
      return Long.toString(shown).getBytes(UTF_8);
    }
  }
}
