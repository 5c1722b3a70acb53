package tessera.server.process.purse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** Counts the moves in which it takes part. It works only on the thread that loaded its classes. */
public final class PurseApp implements App {
  private static final Thread LOADER = Thread.currentThread();

  @Override
  public String name() {
    return "purse";
  }

  @Override
  public State create(byte[] initJson) {
    return restore(initJson);
  }

  @Override
  public State restore(byte[] stateJson) {
    if (!Thread.currentThread().equals(LOADER)) {
      throw new IllegalStateException("two threads share this app's classes");
    }
    return new Purse(Long.parseLong(new String(stateJson, UTF_8).strip()));
  }

  @Override
  public void validate(byte[] opsJson) {}

  private static final class Purse implements State {
    private long coins;

    Purse(long coins) {
      this.coins = coins;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      return Optional.of(new Rejection("no_move", "a coin must come from another board"));
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Hold() {
        @Override
        public void apply(long seq) {
          coins++;
        }

        @Override
        public void release() {}
      };
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, coins);
    }

    @Override
    public byte[] toJson() {
      return Long.toString(coins).getBytes(UTF_8);
    }
  }
}
