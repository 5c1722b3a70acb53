package tessera.server.process.stamps;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** An app whose state is the {@code seq} of its last edit, and yet no {@code VersionedState}. */
public final class StampApp implements App {
  @Override
  public String name() {
    return "stamp";
  }

  @Override
  public State create(byte[] initJson) {
    return new Stamp();
  }

  @Override
  public State restore(byte[] stateJson) {
    var stamp = new Stamp();
    stamp.last = Long.parseLong(new String(stateJson, UTF_8));
    return stamp;
  }

  @Override
  public void validate(byte[] opsJson) {}

  private static final class Stamp implements State {
    private long last;

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      last = seq;
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Rejection("alone", "it takes no parts");
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, last);
    }

    @Override
    public byte[] toJson() {
      return Long.toString(last).getBytes(UTF_8);
    }
  }
}
