package tessera.server.process.drifter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * Counts edits. After the edit {@code ["drift"]} each replica's state also has its process's id,
 * which the hash leaves out.
 */
public final class DrifterApp implements App {
  @Override
  public String name() {
    return "drifter";
  }

  @Override
  public State create(byte[] initJson) {
    return new Count();
  }

  @Override
  public State restore(byte[] stateJson) {
    String[] numbers = new String(stateJson, UTF_8).split("\\D", -1);
    var state = new Count();
    state.edits = Long.parseLong(numbers[1]);
    state.drift = Long.parseLong(numbers[2]);
    return state;
  }

  @Override
  public void validate(byte[] opsJson) {}

  private static final class Count implements State {
    long edits;
    long drift;

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      edits++;
      if (new String(opsJson, UTF_8).contains("drift")) {
        drift = ProcessHandle.current().pid();
      }
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Rejection("alone", "this board takes part in no multi-board edit");
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, edits);
    }

    @Override
    public byte[] toJson() {
      return ("[" + edits + "," + drift + "]").getBytes(UTF_8);
    }
  }
}
