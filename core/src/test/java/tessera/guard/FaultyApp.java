package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * A test app whose state is its last edit, a single word. It fails at the point that the word
 * names, after changing its state.
 */
final class FaultyApp implements App {
  // In these two states no hold is granted.
  static final String HOLDS_THROW = "holds throw";
  static final String HOLDS_ARE_REJECTED = "holds are rejected";

  /** A held part with this word brings back the word that the state had at the grant. */
  static final String AS_AT_THE_GRANT = "as at the grant";

  int restores;
  int writes;
  boolean isAmnesiac;
  Runnable onRestore = () -> {};

  /** If set, every state is written as this. */
  byte @Nullable [] written;

  @Override
  public String name() {
    return "saboteur";
  }

  @Override
  public State create(byte[] initJson) {
    return new Word(failIf("create", wordIn(initJson)));
  }

  @Override
  public State restore(byte[] stateJson) {
    restores++;
    onRestore.run();
    return new Word(isAmnesiac ? "" : failIf("restore", wordIn(stateJson)));
  }

  @Override
  public void validate(byte[] opsJson) {
    failIf("validate", wordIn(opsJson));
  }

  static byte[] json(String word) {
    return ('"' + word + '"').getBytes(UTF_8);
  }

  static String wordIn(byte[] json) {
    return new String(json, UTF_8).replace("\"", "");
  }

  /** Fails with a real stack overflow, which is not a RuntimeException. */
  private static String failIf(String place, String word) {
    return word.equals(place) ? failIf(place, word) + "!" : word;
  }

  private final class Word implements VersionedState {
    private String word;
    private int holds;

    Word(String word) {
      this.word = word;
    }

    @Override
    @SuppressWarnings({"NullAway", "NullOptional"})
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      if (wordIn(opsJson).equals("alone") && holds > 0) {
        return Optional.of(new Rejection(Rejection.HELD, ""));
      }
      word = wordIn(opsJson);
      return switch (failIf("ever", failIf("apply", word))) {
        case "null" -> null;
        case "reject" -> Optional.of(new Rejection("no", "but the word has changed"));
        default -> Optional.empty();
      };
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      if (word.equals(HOLDS_ARE_REJECTED)) {
        return new Rejection("closed", "it takes no parts now");
      }
      String before = word;
      String next = wordIn(opsJson);
      holds++;
      word = next;
      failIf("hold", next);
      failIf(HOLDS_THROW, before);
      word = before;
      return new Hold() {
        @Override
        public void apply(long seq) {
          holds--;
          word = next.equals(AS_AT_THE_GRANT) ? before : next;
          failIf("ever", failIf("commit", next));
        }

        @Override
        public void release() {
          failIf("release", next);
          holds--;
        }
      };
    }

    @Override
    public void renewVersionsAfter(long certainSeq, long version) {
      word = failIf("renew", word) + version;
    }

    @Override
    public HoldAttempt holdAgain(byte[] opsJson) {
      return hold(opsJson);
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, failIf("hash", word).hashCode());
    }

    @Override
    public byte[] toJson() {
      writes++;
      if (written != null) {
        return written;
      }
      return word.equals("garble") ? "{".getBytes(UTF_8) : json(failIf("toJson", word));
    }
  }
}
