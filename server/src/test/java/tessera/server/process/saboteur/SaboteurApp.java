package tessera.server.process.saboteur;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** Its state is its last edit. It overflows the stack where that says, after it has changed. */
public final class SaboteurApp implements App {
  @Override
  public String name() {
    return "saboteur";
  }

  @Override
  public State create(byte[] initJson) {
    return new LastEdit(failIn("create", new String(initJson, UTF_8)));
  }

  @Override
  public State restore(byte[] stateJson) {
    return new LastEdit(failIn("restore", new String(stateJson, UTF_8)));
  }

  @Override
  public void validate(byte[] opsJson) {
    failIn("validate", new String(opsJson, UTF_8));
  }

  private static String failIn(String place, String json) {
    return json.contains(place) ? failIn(place, json) + "!" : json;
  }

  private static final class LastEdit implements State {
    private String json;

    LastEdit(String json) {
      this.json = json;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      json = new String(opsJson, UTF_8);
      failIn("apply", json);
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      json = new String(opsJson, UTF_8);
      throw new AssertionError("no hold is ever granted");
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, failIn("hash", json).hashCode());
    }

    @Override
    public byte[] toJson() {
      return failIn("toJson", json).getBytes(UTF_8);
    }
  }
}
