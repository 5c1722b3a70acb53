package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.Format7Hash;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * A test app whose state is a number that may not fall below zero. An edit adds a number to it, and
 * may be padded with blanks. The edit {@code throw} makes the app throw, and {@code spoil} and
 * {@code wreck} make it throw partway through. Its holds reserve nothing, so a held {@code divide},
 * which divides 100 by the state, may still throw. {@code say WORD} is rejected with that reason.
 */
final class TallyApp implements App {
  @Override
  public String name() {
    return "tally";
  }

  @Override
  public State create(byte[] initJson) {
    return restore(initJson);
  }

  @Override
  public State restore(byte[] stateJson) {
    return new Tally(Long.parseLong(new String(stateJson, UTF_8)));
  }

  @Override
  public void validate(byte[] opsJson) {
    if (opsJson.length == 0) {
      throw new BadInputException("say how much to add");
    }
  }

  private static final class Tally implements State, Format7Hash {
    private long total;

    Tally(long total) {
      this.total = total;
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      String op = new String(opsJson, UTF_8).strip();
      if (op.startsWith("say ")) {
        return Optional.of(new Rejection(op.substring(4), "as asked"));
      }
      if (op.equals("divide")) {
        total = 100 / total;
        return Optional.empty();
      }
      total += op.equals("spoil") ? 1_000 : op.equals("wreck") ? -total : 0;
      long next = total + Long.parseLong(op);
      if (next < 0) {
        return Optional.of(new Rejection("negative", "there is only " + total));
      }
      total = next;
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      Optional<Rejection> rejection = new Tally(total).apply(opsJson, 0);
      if (rejection.isPresent()) {
        return rejection.get();
      }
      return new Hold() {
        @Override
        public void apply(long seq) {
          if (Tally.this.apply(opsJson, seq).isPresent()) {
            throw new IllegalStateException("the tally has fallen since");
          }
        }

        @Override
        public void release() {}
      };
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, total);
    }

    @Override
    public StateHash hashInFormat7() {
      return new StateHash(8, total);
    }

    @Override
    public byte[] toJson() {
      return Long.toString(total).getBytes(UTF_8);
    }
  }
}
