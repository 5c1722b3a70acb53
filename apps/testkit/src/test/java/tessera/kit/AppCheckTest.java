package tessera.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.kit.BalanceApp.Bug;

class AppCheckTest {
  private static final Edits AMOUNTS = (random, state) -> "[" + random.nextInt(-6, 5) + "]";

  @Test
  void aSoundAppPasses() {
    AppCheck.of(BalanceApp.app(Bug.NONE), "[5]", AMOUNTS).run();
  }

  @ParameterizedTest
  @CsvSource({
    "THROWS_WHEN_EMPTY,        NO_THROW",
    "WRITES_BROKEN_JSON,       NO_THROW",
    "ROLLS_DICE,               DETERMINISM",
    "SHARES_A_COUNTER,         DETERMINISM",
    "CHARGES_FOR_REJECTIONS,   ATOMICITY",
    "PAYS_AT_THE_HOLD,         ATOMICITY",
    "KEEPS_A_SECRET_COUNT,     SNAPSHOTS",
    "RESTORES_TOO_LITTLE,      SNAPSHOTS",
    "HASHES_ITS_HISTORY,       HASHES",
    "HASHES_TOO_LITTLE,        HASHES",
    "CHECKS_WHAT_IS_HELD,      SELF_CHECK",
    "HOLDS_NOTHING,            SOUND_HOLDS",
    "SPENDS_WHAT_IS_TO_COME,   SOUND_HOLDS",
    "APPLIES_HELD_PARTS_TWICE, SOUND_HOLDS",
    "NEVER_RELEASES,           HELD",
    "CALLS_HELD_SHORT,         HELD",
    "CALLS_SHORT_HELD,         HELD",
    "TESTS_A_SEQ,              VERSIONS",
  })
  void aPlantedBugIsCaughtAndNamed(Bug bug, Rule rule) {
    Violation violation = violationOf(AppCheck.of(BalanceApp.app(bug), "[5]", AMOUNTS));
    assertThat(violation.rule()).as(violation.getMessage()).isEqualTo(rule);
  }

  /**
   * If the clock ticks between two copies' calls, the kit may attribute the difference to a
   * restart.
   */
  @Test
  void aClockOfSecondsIsCaught() {
    var check = AppCheck.of(BalanceApp.app(Bug.READS_A_CLOCK), "[5]", AMOUNTS).seeds(1, 3);
    assertThat(violationOf(check).rule()).isIn(Rule.DETERMINISM, Rule.SNAPSHOTS);
  }

  @Test
  void editsThatNeverCollideProveNothing() {
    var check = AppCheck.of(BalanceApp.app(Bug.HOLDS_NOTHING), "[5]", (random, state) -> "[1]");
    assertThat(violationOf(check).rule()).isEqualTo(Rule.COVERAGE);
  }

  @Test
  void aViolationNamesASeedThatReplaysIt() {
    var check = AppCheck.of(BalanceApp.app(Bug.HOLDS_NOTHING), "[5]", AMOUNTS);
    String message = String.valueOf(violationOf(check).getMessage());
    long seed = Long.parseLong(message.replaceAll("(?s).*Seed (\\d+).*", "$1"));

    assertThat(violationOf(check.seeds(seed, seed))).hasMessage(message);
  }

  private static Violation violationOf(AppCheck check) {
    Violation violation = catchThrowableOfType(Violation.class, check::run);
    assertThat(violation).as("a violation").isNotNull();
    return violation;
  }
}
