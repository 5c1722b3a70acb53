package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.guard.FaultyApp.json;

import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** An app may keep and change any array that it is given, or that it returns. */
class SharedArraysTest {
  private final GuardedApp app = new GuardedApp(new Yard(), "1");
  private final GuardedState state = (GuardedState) app.create(json("...."));

  @Test
  void theStateIsRolledBackAfterAFailure() {
    state.apply(json("1"), 1);
    ((Hold) state.hold(json("2"))).apply(2);

    assertThatThrownBy(() -> state.apply(json("9"), 3)).isInstanceOf(AppFailure.class);

    assertThat(state.toJson()).isEqualTo(json("xx.."));
    assertThat(app.restore(state.snapshot()).toJson()).isEqualTo(json("xx.."));
  }

  @Test
  void jsonThatWasReadDoesNotChangeWithLaterEdits() {
    byte[] read = state.toJson();

    state.apply(json("1"), 1);

    assertThat(read).isEqualTo(json("...."));
  }

  @Test
  void theCallersArraysAreNotChanged() {
    byte[] init = json("....");
    byte[] backup = json("....");
    byte[] ops = json("1");

    app.validate(ops);
    app.latestVersionNamedIn(ops);
    app.create(init).apply(ops, 1);
    ((Hold) app.fromBackup(backup).hold(ops)).apply(1);

    assertThat(ops).isEqualTo(json("1"));
    assertThat(init).isEqualTo(json("...."));
    assertThat(backup).isEqualTo(json("...."));
  }

  /** Its state is the array that it was made from, and it parses an edit in place. */
  private static final class Yard implements App {
    @Override
    public String name() {
      return "yard";
    }

    @Override
    public State create(byte[] initJson) {
      return new Slots(initJson);
    }

    @Override
    public State restore(byte[] stateJson) {
      return new Slots(stateJson);
    }

    @Override
    public void validate(byte[] opsJson) {
      slotIn(opsJson);
    }

    @Override
    public long latestVersionNamedIn(byte[] opsJson) {
      slotIn(opsJson);
      return 0;
    }
  }

  private static int slotIn(byte[] opsJson) {
    int slot = Integer.parseInt(new String(opsJson, 1, 1, UTF_8));
    Arrays.fill(opsJson, (byte) ' ');
    return slot;
  }

  private static final class Slots implements State {
    private final byte[] text;

    Slots(byte[] text) {
      this.text = text;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      int slot = slotIn(opsJson);
      if (text[slot] == 'x') {
        return Optional.of(new Rejection("taken", "the slot is taken"));
      }
      text[slot] = 'x';
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      int slot = slotIn(opsJson);
      return new Hold() {
        @Override
        public void apply(long seq) {
          text[slot] = 'x';
        }

        @Override
        public void release() {}
      };
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, Arrays.hashCode(text));
    }

    @Override
    public byte[] toJson() {
      return text;
    }
  }
}
