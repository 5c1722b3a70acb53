package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;

/** A user's app whose state is a number, followed by blanks. It keeps its hash as a sum. */
record PaddedTallyApp(int paddingBytes, Check check) implements App {
  enum Check {
    NONE,
    SOUND,
    ALWAYS_FAILS
  }

  PaddedTallyApp(int paddingBytes) {
    this(paddingBytes, Check.NONE);
  }

  @Override
  public String name() {
    return "padded";
  }

  @Override
  public State create(byte[] initJson) {
    return restore(initJson);
  }

  @Override
  public State restore(byte[] stateJson) {
    Tally tally = check == Check.NONE ? new Tally() : new CheckingTally();
    tally.apply(stateJson, 0);
    return tally;
  }

  @Override
  public void validate(byte[] opsJson) {}

  private final class CheckingTally extends Tally implements SelfCheckingState {
    @Override
    public boolean matchesItsHash() {
      return check == Check.SOUND && total == keptHash;
    }
  }

  class Tally implements State {
    long total;
    long keptHash;

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      long added = Long.parseLong(new String(opsJson, UTF_8).strip());
      total += added;
      keptHash += added;
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, keptHash);
    }

    @Override
    public byte[] toJson() {
      return (total + " ".repeat(paddingBytes)).getBytes(UTF_8);
    }
  }
}
