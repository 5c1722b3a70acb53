package tessera.server.apps;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;

final class SeqUseTest {
  @Test
  void aStateThatIgnoresSeqOrOnlyPassesItOnIsNotAffected() throws IOException {
    assertThat(isUndeclaredIn(Base.class, Ignoring.class, PassingOn.class)).isFalse();
  }

  @Test
  void aPlainStateThatKeepsSeqIsAffectedEvenIfItInheritsThat() throws IOException {
    assertThat(isUndeclaredIn(Base.class, Keeping.class, Inheriting.class)).isTrue();
  }

  @Test
  void soIsOneWhoseHoldDoes() throws IOException {
    assertThat(isUndeclaredIn(Base.class, Ignoring.class, KeepingAndPassingOn.class)).isTrue();
  }

  @Test
  void soIsOneThatPassesItOutOfTheJar() throws IOException {
    assertThat(isUndeclaredIn(Base.class, Wrapping.class)).isTrue();
  }

  @Test
  void aVersionedStateIsNot() throws IOException {
    assertThat(isUndeclaredIn(Base.class, Keeping.class, Versioned.class)).isFalse();
  }

  @Test
  void aJarThatCannotBeExaminedIs() {
    assertThat(SeqUse.isUndeclaredIn(Map.of("Odd.class", new byte[3]))).isTrue();
  }

  private static boolean isUndeclaredIn(Class<?>... classes) throws IOException {
    var jar = new HashMap<String, byte[]>();
    for (Class<?> each : classes) {
      String file = each.getName().replace('.', '/') + ".class";
      try (InputStream in = requireNonNull(each.getResourceAsStream("/" + file))) {
        jar.put(file, in.readAllBytes());
      }
    }
    return SeqUse.isUndeclaredIn(jar);
  }

  abstract static class Base implements State {
    long version;

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Rejection("no", "");
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, version);
    }

    @Override
    public byte[] toJson() {
      return new byte[] {'0'};
    }
  }

  static final class Ignoring extends Base {
    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      return Optional.empty();
    }
  }

  abstract static class Keeping extends Base {
    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      version = seq;
      return Optional.empty();
    }
  }

  static final class Inheriting extends Keeping {}

  static final class Versioned extends Keeping implements VersionedState {
    @Override
    public void renewVersionsAfter(long certainSeq, long renewed) {}

    @Override
    public HoldAttempt holdAgain(byte[] opsJson) {
      return hold(opsJson);
    }
  }

  static final class Wrapping extends Base {
    private final State inner = new Inheriting();

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      return inner.apply(opsJson, seq);
    }
  }

  record PassingOn(Ignoring state) implements Hold {
    @Override
    public void apply(long seq) {
      state.apply(new byte[0], seq);
    }

    @Override
    public void release() {}
  }

  record KeepingAndPassingOn(Ignoring state) implements Hold {
    @Override
    public void apply(long seq) {
      state.version = seq;
      state.apply(new byte[0], seq);
    }

    @Override
    public void release() {}
  }
}
