package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.server.runtime.AdmissionFixture.Subject;

/** The server admits 10 edits a millisecond. */
final class AdmissionQueueTest {
  private static final int CAPACITY = 10;

  private final AdmissionFixture fixture = new AdmissionFixture(CAPACITY);
  private final Subject ines = fixture.subject("ines", "north");

  @Test
  void atThreeTimesItsCapacityItKeepsItsRateAndRefusesTheRestAtTheDoor() {
    ines.perMilli = 3 * CAPACITY;
    fixture.pass(3_000);
    ines.reset();

    fixture.pass(1_000);

    assertThat(ines.confirmed).isBetween(9_900, 10_100);
    assertThat(ines.refused).isBetween(19_900, 20_100);
    assertThat(ines.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
    assertThat(fixture.admissionQueue.retryAfterMillis()).isBetween(290, 310);
  }

  @Test
  void whatPiledUpBeforeOverloadWasRecognisedIsShed() {
    ines.perMilli = 2 * CAPACITY;
    fixture.passUntil(fixture.admissionQueue::isOverloaded);
    ines.reset();

    fixture.pass(500);

    assertThat(ines.shed).isGreaterThan(10_000);
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(250);
  }

  @Test
  void aGreedySubjectGetsOnlyWhatTheModestLeave() {
    Subject greedy = fixture.subject("greedy", "south");
    Subject omar = fixture.subject("omar", "west");
    greedy.perMilli = 10 * CAPACITY;
    ines.perMilli = 3;
    omar.perMilli = 1;
    fixture.pass(3_000);
    fixture.resetAll();

    fixture.pass(1_000);

    assertThat(ines.refused + ines.shed + omar.refused + omar.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
    assertThat(greedy.confirmed).isBetween(5_900, 6_100);
  }

  @Test
  void aModestSubjectDoesNotWaitForOverloadToBeRecognised() {
    fixture.subject("greedy", "south").perMilli = 10 * CAPACITY;
    ines.perMilli = 3;

    fixture.passUntil(fixture.admissionQueue::isOverloaded);

    assertThat(ines.refused + ines.shed).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
  }

  @Test
  void twoGreedySubjectsGetEqualRatesHoweverMuchEachAsks() {
    Subject greedier = fixture.subject("greedier", "south");
    greedier.perMilli = 10 * CAPACITY;
    ines.perMilli = CAPACITY;
    fixture.pass(3_000);
    fixture.resetAll();

    fixture.pass(1_000);

    assertThat(ines.confirmed).isBetween(4_500, 5_500);
    assertThat(greedier.confirmed).isBetween(4_500, 5_500);
  }

  @Test
  void largeEditsBuyNoLargerShare() {
    Subject bulky = fixture.subject("bulky", "south");
    bulky.bytes = 9 << 10;
    bulky.perMilli = 2 * CAPACITY;
    ines.perMilli = 2 * CAPACITY;
    fixture.pass(3_000);
    fixture.resetAll();

    fixture.pass(1_000);

    assertThat(ines.confirmed).isGreaterThan(8 * bulky.confirmed);
  }

  @Test
  void afterTheSurgeItRefusesNothingAndSoonTakesBurstsAgain() {
    ines.perMilli = 3 * CAPACITY;
    fixture.pass(3_000);
    ines.perMilli = CAPACITY / 2;
    ines.reset();

    fixture.pass(1_500);
    ines.send(5_000);
    fixture.pass(2_000);

    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aBacklogThatDrainsIsNotRefusedHoweverLongThatTakes() {
    ines.perMilli = CAPACITY - 1;
    fixture.pass(1_000);

    fixture.pause(2_000);
    fixture.pass(20_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(1_900);
    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aQueueMayGrowForSecondsWhileItIsStillShort() {
    ines.perMilli = CAPACITY + 1;
    fixture.pass(5_000);
    assertThat(ines.refused + ines.shed).isZero();

    fixture.pass(4_000);
    assertThat(ines.refused).isPositive();
  }

  @Test
  void coldCodeHasASecondToGetWarm() {
    ines.perMilli = CAPACITY / 2;

    fixture.capacity = 1;
    fixture.pass(1_000);
    fixture.capacity = CAPACITY;
    fixture.pass(3_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(500);
    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aFewHundredClientsWhoEachWaitForTheirAnswerAreNeverRefused() {
    fixture.capacity = 1;
    ines.send(400);
    ines.perMilli = 1;

    fixture.pass(10_000);

    assertThat(ines.refused + ines.shed).isZero();
  }

  @Test
  void aTurnThatLeftDatagramsUnreadAdmitsFewEdits() {
    ines.send(1_000);

    assertThat(fixture.turn(true)).isEqualTo(AdmissionQueue.MAX_PER_CROWDED_TURN);
    assertThat(fixture.turn(false)).isEqualTo(AdmissionQueue.MAX_PER_TURN);
    assertThat(fixture.admissionQueue.wasCutShort()).isTrue();
  }

  @Test
  void whenTheFollowersFallBehindTheExcessIsRefusedAndNotSentToThem() {
    Subject wide = fixture.subject("wide", AdmissionFixture.boards("b", 100));
    fixture.followersCapacity = 3;
    wide.perMilli = 9;
    fixture.pass(5_000);
    wide.reset();

    fixture.pass(1_000);

    assertThat(wide.confirmed).isEqualTo(3_000);
    assertThat(wide.refused).isBetween(5_900, 6_100);
    assertThat(fixture.unconfirmed()).isLessThanOrEqualTo(InFlightLimiter.MAX_EDITS);
  }

  @Test
  void anOverloadedServerHalvesItsRateForAStragglerAndNoMore() {
    ines.perMilli = 3 * CAPACITY;
    fixture.pass(3_000);
    fixture.hasStraggler = true;
    fixture.pass(2_000);
    ines.reset();

    fixture.pass(1_000);
    assertThat(ines.confirmed).isBetween(4_900, 5_100);

    fixture.hasStraggler = false;
    ines.reset();
    fixture.pass(1_000);
    assertThat(ines.confirmed).isBetween(9_900, 10_100);
  }

  @Test
  void aStragglerCostsNothingWithoutOverload() {
    ines.perMilli = CAPACITY - 1;
    fixture.hasStraggler = true;

    fixture.pass(5_000);

    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
    assertThat(ines.refused).isZero();
  }

  @Test
  void oneSickBoardDoesNotHoldUpEvenARareEditOfAnother() {
    fixture.subject("unlucky", "sick").perMilli = 5;
    fixture.pass(3_000);

    ines.send(1);
    fixture.pass(2);

    assertThat(ines.confirmed).isOne();
    assertThat(fixture.admissionQueue.isOverloaded()).isFalse();
  }

  @Test
  void manySickBoardsDoNotHoldUpTheHealthy() {
    fixture.subject("unlucky", AdmissionFixture.boards("sick", 100)).perMilli = 5;
    ines.perMilli = 2;

    fixture.pass(3_000);

    assertThat(fixture.unconfirmed()).isGreaterThan(3 * InFlightLimiter.MAX_EDITS);
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
  }

  @Test
  void aProbeOpensAWindowThatSickBoardsHaveFilled() {
    fixture
        .subject("unlucky", AdmissionFixture.boards("sick", 100))
        .send(InFlightLimiter.MAX_EDITS);
    fixture.pass(1_000);

    ines.send(100);
    fixture.turn(false);
    assertThat(fixture.admissionQueue.idleNanos()).isBetween(1L, MILLISECONDS.toNanos(2));
    fixture.pass(15);

    assertThat(ines.confirmed).isEqualTo(100);
  }
}
