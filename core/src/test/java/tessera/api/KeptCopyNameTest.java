package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ServerId;

class KeptCopyNameTest {
  private static final ServerId S1 = new ServerId("s1");

  /** Operators write names down, so a later release must give a copy the same one. */
  @Test
  void aNameDependsOnlyOnItsCopy() {
    assertThat(KeptCopyName.of(S1, "1/7/1799", "north"))
        .isEqualTo("recovered-334765915179374948.north");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 34, 35, 36, 64})
  void aNameIsAnIdThatLeadsToItsServer(int length) {
    String original = "n".repeat(length);
    String name = KeptCopyName.of(S1, "1", original);

    assertThat(name).matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}").matches(KeptCopyName::matches);
    assertThat(KeptCopyName.mayBeOn(name, S1)).isTrue();
    assertThat(KeptCopyName.mayBeOn(name, new ServerId("s2"))).isFalse();
    assertThat(KeptCopyName.originalIn(name)).isEqualTo("n".repeat(Math.min(length, 35)));
    assertThat(KeptCopyName.mayBeCut(name)).isEqualTo(length == 0 || length >= 35);
  }

  @Test
  void copiesOfBoardsWhoseNamesBeginAlikeDiffer() {
    assertThat(
            IntStream.range(0, 10_000).mapToObj(i -> KeptCopyName.of(S1, "" + i, "n".repeat(64))))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "north",
        "recovered-",
        "recovered-1.north",
        "recovered-2147483647.a-name-that-is-long-enough",
        "recovered-202701081200000000.north",
        "recovered-000000000000000000"
      })
  void otherBoardsAreNoCopies(String name) {
    assertThat(KeptCopyName.matches(name)).isFalse();
  }
}
