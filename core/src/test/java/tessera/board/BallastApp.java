package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.Format7Hash;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SizedState;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * A test app whose state is a number of bytes that it claims to take. An edit adds a number to it.
 * One that would make it negative is rejected with a long message.
 */
final class BallastApp implements App {
  /** An edit that doubles the number. */
  static final String DOUBLE = "\"double\"";

  @Override
  public String name() {
    return "ballast";
  }

  @Override
  public State create(byte[] initJson) {
    return new Ballast(numberIn(initJson));
  }

  @Override
  public State restore(byte[] stateJson) {
    return create(stateJson);
  }

  @Override
  public void validate(byte[] opsJson) {}

  private static long numberIn(byte[] json) {
    return Long.parseLong(new String(json, UTF_8).strip());
  }

  private static long growthOf(byte[] opsJson, long bytes) {
    return new String(opsJson, UTF_8).equals(DOUBLE) ? bytes : numberIn(opsJson);
  }

  static final class Ballast implements SizedState, Format7Hash {
    int serializations;
    private long bytes;

    Ballast(long bytes) {
      this.bytes = bytes;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      if (bytes + growthOf(opsJson, bytes) < 0) {
        return Optional.of(new Rejection("negative", "x".repeat(900)));
      }
      bytes += growthOf(opsJson, bytes);
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Hold() {
        @Override
        public void apply(long seq) {
          bytes += numberIn(opsJson);
        }

        @Override
        public void release() {}
      };
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, bytes);
    }

    @Override
    public StateHash hashInFormat7() {
      return new StateHash(8, bytes);
    }

    /** The text has the state's size, up to a megabyte. */
    @Override
    public byte[] toJson() {
      serializations++;
      return (bytes + " ".repeat((int) Math.min(bytes, 1 << 20))).getBytes(UTF_8);
    }

    @Override
    public long memoryBytes() {
      return bytes;
    }

    @Override
    public long growthBound(byte[] opsJson, long bytesBefore) {
      return Math.max(0, growthOf(opsJson, bytesBefore));
    }
  }
}
