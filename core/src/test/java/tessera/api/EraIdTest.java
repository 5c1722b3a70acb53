package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.MalformedException;

class EraIdTest {
  private static final EraId PARENT = EraId.FIRST.then(100, -7);

  @Test
  void twoErasShareTheNumbersBeforeEitherLeftTheirLastCommonOne() {
    EraId one = PARENT.then(300, 1).then(900, 2);
    EraId other = PARENT.then(500, 3);

    assertThat(one.sharedThrough(other)).isEqualTo(other.sharedThrough(one)).isEqualTo(299);
    assertThat(PARENT.sharedThrough(other)).isEqualTo(499);
    assertThat(EraId.FIRST.sharedThrough(other)).isEqualTo(99);
    assertThat(EraId.FIRST.then(100, 8).sharedThrough(PARENT)).isEqualTo(99);
    assertThat(one.sharedThrough(one)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anIdStaysShortAndStillMatchesItsRecentPast() {
    EraId era = PARENT;
    for (int loss = 2; loss < 100; loss++) {
      era = era.then(100L * loss, loss);
    }

    assertThat(era.toString()).hasSizeLessThan(300);
    assertThat(EraId.parse(era.toString())).isEqualTo(era);
    assertThat(era.then(20_000, 1).sharedThrough(era)).isEqualTo(19_999);
  }

  @Test
  void anEraThatIsNoLongerNamedSharesNoNumberThatALaterOneMayHaveUsedAgain() {
    EraId era = PARENT;
    for (int loss = 2; loss < 20; loss++) {
      era = era.then(100L * loss, loss);

      assertThat(era.sharedThrough(EraId.FIRST)).isEqualTo(99);
      assertThat(era.sharedThrough(PARENT)).isBetween(99L, 199L);
      assertThat(era.sharedThrough(era.upTo(150))).isGreaterThanOrEqualTo(150);
    }
  }

  @Test
  void aMarkIsAnIdWithAnOptionalSeq() {
    assertThat(EraMark.parse(PARENT + "@120")).isEqualTo(new EraMark(PARENT, 120));
    assertThat(EraMark.parse("0")).isEqualTo(new EraMark(EraId.FIRST, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1",
        "0.",
        "00",
        "0.5-abc",
        "0@",
        "0@-1",
        "0@1x",
        "@1",
        "0@9999999999999999999"
      })
  void otherTextIsRefused(String text) {
    assertThatThrownBy(() -> EraMark.parse(text)).isInstanceOf(MalformedException.class);
  }
}
