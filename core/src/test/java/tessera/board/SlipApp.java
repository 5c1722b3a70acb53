package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** Its state is the number in the last edit. */
public final class SlipApp implements App {
  public static final long NOT_RESTORED = -1;
  public static final long NOT_WRITTEN = -2;
  public static final long RESTORED_WRONGLY = -3;

  /** This edit is rejected, and yet raises later values. */
  public static final long REJECTED = -4;

  boolean restoresNothing;

  @Override
  public String name() {
    return "slip";
  }

  @Override
  public void validate(byte[] opsJson) {}

  @Override
  public State create(byte[] initJson) {
    return restore(initJson);
  }

  @Override
  public State restore(byte[] stateJson) {
    long first = numberIn(stateJson);
    if (first == NOT_RESTORED || restoresNothing) {
      throw new BadInputException("that is no count");
    }
    return new State() {
      private long value = Math.abs(first);
      private long rejections;

      @Override
      public Optional<Rejection> apply(byte[] opsJson, long seq) {
        if (numberIn(opsJson) == REJECTED) {
          rejections++;
          return Optional.of(new Rejection("no", "it adds one to the next value"));
        }
        value = numberIn(opsJson) + rejections;
        return Optional.empty();
      }

      @Override
      public HoldAttempt hold(byte[] opsJson) {
        return new Rejection("alone", "this app takes no moves");
      }

      @Override
      public StateHash hash() {
        return new StateHash(0, value);
      }

      @Override
      public byte[] toJson() {
        if (value == NOT_WRITTEN) {
          throw new IllegalStateException("that is no count");
        }
        return Long.toString(value).getBytes(UTF_8);
      }
    };
  }

  private static long numberIn(byte[] json) {
    return Long.parseLong(new String(json, UTF_8).trim());
  }
}
