package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.server.runtime.Rush.Subject;

/** The server admits 10 edits a millisecond. */
final class IntakeTest {
  private static final int CAPACITY = 10;

  private final Rush rush = new Rush(CAPACITY);
  private final Subject ines = rush.subject("ines", "north");

  @Test
  void atThreeTimesItsCapacityItKeepsItsRateAndRefusesTheRestAtTheDoor() {
    ines.perMilli = 3 * CAPACITY;
    rush.pass(3_000);
    ines.reset();

    rush.pass(1_000);

    assertThat(ines.confirmed).isBetween(9_900, 10_100);
    assertThat(ines.refused).isBetween(19_900, 20_100);
    assertThat(ines.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
    assertThat(rush.intake.retryAfterMillis()).isBetween(290, 310);
  }

  @Test
  void whatPiledUpBeforeOverloadWasRecognisedIsShed() {
    ines.perMilli = 2 * CAPACITY;
    rush.passUntil(rush.intake::isOverloaded);
    ines.reset();

    rush.pass(500);

    assertThat(ines.shed).isGreaterThan(10_000);
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(250);
  }

  @Test
  void aGreedySubjectGetsOnlyWhatTheModestLeave() {
    Subject greedy = rush.subject("greedy", "south");
    Subject omar = rush.subject("omar", "west");
    greedy.perMilli = 10 * CAPACITY;
    ines.perMilli = 3;
    omar.perMilli = 1;
    rush.pass(3_000);
    rush.resetAll();

    rush.pass(1_000);

    assertThat(ines.refused + ines.shed + omar.refused + omar.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
    assertThat(greedy.confirmed).isBetween(5_900, 6_100);
  }

  @Test
  void aModestSubjectDoesNotWaitForOverloadToBeRecognised() {
    rush.subject("greedy", "south").perMilli = 10 * CAPACITY;
    ines.perMilli = 3;

    rush.passUntil(rush.intake::isOverloaded);

    assertThat(ines.refused + ines.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
  }

  @Test
  void twoGreedySubjectsGetEqualRatesHoweverMuchEachAsks() {
    Subject greedier = rush.subject("greedier", "south");
    greedier.perMilli = 10 * CAPACITY;
    ines.perMilli = CAPACITY;
    rush.pass(3_000);
    rush.resetAll();

    rush.pass(1_000);

    assertThat(ines.confirmed).isBetween(4_500, 5_500);
    assertThat(greedier.confirmed).isBetween(4_500, 5_500);
  }

  @Test
  void largeEditsBuyNoLargerShare() {
    Subject bulky = rush.subject("bulky", "south");
    bulky.bytes = 9 << 10;
    bulky.perMilli = 2 * CAPACITY;
    ines.perMilli = 2 * CAPACITY;
    rush.pass(3_000);
    rush.resetAll();

    rush.pass(1_000);

    assertThat(ines.confirmed).isGreaterThan(8 * bulky.confirmed);
  }

  @Test
  void afterTheSurgeItRefusesNothingAndSoonTakesBurstsAgain() {
    ines.perMilli = 3 * CAPACITY;
    rush.pass(3_000);
    ines.perMilli = CAPACITY / 2;
    ines.reset();

    rush.pass(1_500);
    ines.send(5_000);
    rush.pass(2_000);

    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aBacklogThatDrainsIsNotRefusedHoweverLongThatTakes() {
    ines.perMilli = CAPACITY - 1;
    rush.pass(1_000);

    rush.pause(2_000);
    rush.pass(20_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(1_900);
    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aQueueMayGrowForSecondsWhileItIsStillShort() {
    ines.perMilli = CAPACITY + 1;
    rush.pass(5_000);
    assertThat(ines.refused + ines.shed).isZero();

    rush.pass(4_000);
    assertThat(ines.refused).isPositive();
  }

  @Test
  void coldCodeHasASecondToGetWarm() {
    ines.perMilli = CAPACITY / 2;

    rush.capacity = 1;
    rush.pass(1_000);
    rush.capacity = CAPACITY;
    rush.pass(3_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(500);
    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aFewHundredClientsWhoEachWaitForTheirAnswerAreNeverRefused() {
    rush.capacity = 1;
    ines.send(400);
    ines.perMilli = 1;

    rush.pass(10_000);

    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aTurnThatLeftDatagramsUnreadAdmitsFewEdits() {
    ines.send(1_000);

    assertThat(rush.turn(true)).isEqualTo(Intake.MAX_PER_CROWDED_TURN);
    assertThat(rush.turn(false)).isEqualTo(Intake.MAX_PER_TURN);
    assertThat(rush.intake.wasCutShort()).isTrue();
  }

  @Test
  void whenTheFollowersFallBehindTheExcessIsRefusedAndNotSentToThem() {
    Subject wide = rush.subject("wide", Rush.boards("b", 100));
    rush.followersCapacity = 3;
    wide.perMilli = 9;
    rush.pass(5_000);
    wide.reset();

    rush.pass(1_000);

    assertThat(wide.confirmed).isEqualTo(3_000);
    assertThat(wide.refused).isBetween(5_900, 6_100);
    assertThat(rush.unconfirmed()).isLessThanOrEqualTo(Window.MAX_EDITS);
  }

  @Test
  void anOverloadedServerHalvesItsRateForAStragglerAndNoMore() {
    ines.perMilli = 3 * CAPACITY;
    rush.pass(3_000);
    rush.hasStraggler = true;
    rush.pass(2_000);
    ines.reset();

    rush.pass(1_000);
    assertThat(ines.confirmed).isBetween(4_900, 5_100);

    rush.hasStraggler = false;
    ines.reset();
    rush.pass(1_000);
    assertThat(ines.confirmed).isBetween(9_900, 10_100);
  }

  @Test
  void aStragglerCostsNothingWithoutOverload() {
    ines.perMilli = CAPACITY - 1;
    rush.hasStraggler = true;

    rush.pass(5_000);

    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
    assertThat(ines.refused).isZero();
  }

  @Test
  void oneSickBoardDoesNotHoldUpEvenARareEditOfAnother() {
    rush.subject("unlucky", "sick").perMilli = 5;
    rush.pass(3_000);

    ines.send(1);
    rush.pass(2);

    assertThat(ines.confirmed).isOne();
    assertThat(rush.intake.isOverloaded()).isFalse();
  }

  @Test
  void manySickBoardsDoNotHoldUpTheHealthy() {
    rush.subject("unlucky", Rush.boards("sick", 100)).perMilli = 5;
    ines.perMilli = 2;

    rush.pass(3_000);

    assertThat(rush.unconfirmed()).isGreaterThan(3 * Window.MAX_EDITS);
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
  }

  @Test
  void aProbeOpensAWindowThatSickBoardsHaveFilled() {
    rush.subject("unlucky", Rush.boards("sick", 100)).send(Window.MAX_EDITS);
    rush.pass(1_000);

    ines.send(100);
    rush.turn(false);
    assertThat(rush.intake.idleNanos()).isBetween(1L, MILLISECONDS.toNanos(2));
    rush.pass(15);

    assertThat(ines.confirmed).isEqualTo(100);
  }
}
