package tessera.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.admission.AdmissionFixture.boards;
import static tessera.admission.AdmissionSettings.DEFAULT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.admission.AdmissionFixture.Subject;
import tessera.api.Request;

/** The replicas confirm 10 edits a millisecond. */
final class AdmissionQueueTest {
  private static final int CAPACITY = 10;

  private final AdmissionFixture fixture = new AdmissionFixture(CAPACITY);
  private final Subject ines = fixture.subject("ines", "north");

  private void settleAndMeasureASecond() {
    settleAndMeasureASecond(3_000);
  }

  private void settleAndMeasureASecond(int settleMillis) {
    fixture.pass(settleMillis);
    fixture.resetCounts();
    fixture.pass(1_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "30, 100", "1000, 200"})
  void atThreeTimesItsCapacityItKeepsItsRateAndRefusesTheRestQuickly(int boards, int tolerance) {
    Subject greedy = fixture.subject("greedy", boards("b", boards));
    greedy.perMilli = 3 * CAPACITY;

    settleAndMeasureASecond();

    assertThat(greedy.confirmed).isBetween(9_900, 10_100);
    assertThat(greedy.refused).isBetween(20_000 - tolerance, 20_000 + tolerance);
    assertThat(greedy.longestQueuedMillis).isLessThan(100);
    assertThat(greedy.retryAfterMillis).isBetween(290, 310);
    assertThat(greedy.slowestRefusalMillis).isZero();
    assertThat(greedy.slowestMillis).isLessThan(500);
    assertThat(fixture.metrics.value("overloaded")).isOne();
  }

  @Test
  void theAdvisedDelayGrowsWithTheExcess() {
    ines.perMilli = 3 * CAPACITY;
    fixture.pass(5_000);
    assertThat(ines.retryAfterMillis).isBetween(250, 350);

    ines.perMilli = 6 * CAPACITY;
    fixture.pass(1_000);
    assertThat(ines.retryAfterMillis).isBetween(500, 700);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "south"})
  void aGreedySubjectGetsOnlyWhatTheModestLeave(String greedysBoard) {
    Subject greedy = fixture.subject("greedy", greedysBoard);
    Subject omar = fixture.subject("omar", "west");
    greedy.perMilli = 10 * CAPACITY;
    ines.perMilli = 3;
    omar.perMilli = 1;

    fixture.pass(3_000);
    assertThat(ines.refused + omar.refused).isZero();
    fixture.resetCounts();
    fixture.pass(1_000);

    assertThat(ines.refused + omar.refused).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
    assertThat(ines.slowestMillis).isLessThan(500);
    assertThat(greedy.confirmed).isBetween(5_900, 6_100);
  }

  @Test
  void aModestSubjectDoesNotWaitForOverloadToBeRecognised() {
    fixture.subject("greedy", "south").perMilli = 10 * CAPACITY;
    ines.perMilli = 3;

    fixture.passUntilOverloaded();

    assertThat(ines.confirmed).isPositive();
    assertThat(ines.refused).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
  }

  @Test
  void whatPiledUpBeforeOverloadWasRecognisedIsShed() {
    ines.perMilli = 2 * CAPACITY;
    fixture.passUntilOverloaded();
    assertThat(fixture.metrics.value("edits_waiting")).isZero();
    ines.longestQueuedMillis = 0;

    fixture.pass(500);

    assertThat(ines.refused).isGreaterThan(10_000);
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(250);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "south"})
  void twoGreedySubjectsGetEqualRatesHoweverMuchEachAsks(String greediersBoard) {
    Subject greedier = fixture.subject("greedier", greediersBoard);
    greedier.perMilli = 10 * CAPACITY;
    ines.perMilli = CAPACITY;

    settleAndMeasureASecond();

    assertThat(ines.confirmed).isBetween(4_500, 5_500);
    assertThat(greedier.confirmed).isBetween(4_500, 5_500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "south"})
  void largeEditsBuyNoLargerShare(String bulkysBoard) {
    Subject bulky = fixture.subject("bulky", bulkysBoard);
    bulky.bytes = 9 << 10;
    bulky.perMilli = 2 * CAPACITY;
    ines.perMilli = 2 * CAPACITY;

    settleAndMeasureASecond();

    assertThat(ines.confirmed).isGreaterThan(8 * bulky.confirmed);
  }

  @Test
  void afterTheSurgeItRefusesNothingAndSoonTakesBurstsAgain() {
    ines.perMilli = 3 * CAPACITY;
    fixture.pass(3_000);
    ines.perMilli = CAPACITY / 2;
    fixture.resetCounts();

    fixture.pass(1_500);
    ines.send(5_000);
    fixture.pass(2_000);

    assertThat(ines.refused).isZero();
    assertThat(fixture.metrics.value("overloaded")).isZero();
    assertThat(fixture.metrics.value("edits_waiting")).isZero();
  }

  @Test
  void aFailoverRefusesNothingAndKeepsTheOrder() {
    ines.perMilli = 2;
    fixture.pass(1_000);

    fixture.capacity = 0;
    fixture.pass(700);
    fixture.capacity = CAPACITY;
    fixture.pass(250);

    assertThat(ines.refused).isZero();
    assertThat(fixture.metrics.value("edits_waiting")).isZero();
    assertThat(fixture.started).extracting(Request.Edit::n).isSorted();
  }

  @Test
  void aBacklogThatDrainsIsNotRefusedHoweverLongThatTakes() {
    ines.perMilli = CAPACITY - 1;
    fixture.pass(1_000);

    fixture.skip(2_000);
    ines.send(2_000 * ines.perMilli);
    fixture.pass(20_000);

    assertThat(ines.slowestMillis).isGreaterThan(1_750);
    assertThat(ines.refused).isZero();
  }

  @Test
  void replicasThatAnswerNothingForTwoSecondsCauseNoRefusal() {
    ines.perMilli = CAPACITY - 1;
    fixture.pass(1_000);

    fixture.capacity = 0;
    fixture.pass(2_000);
    fixture.capacity = CAPACITY;
    fixture.pass(20_000);

    assertThat(ines.slowestMillis).isGreaterThan(1_900);
    assertThat(ines.refused).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5000, true", "10000, false"})
  void secondsOfLowCapacityRefuseOnlyClientsThatWouldRatherNotWait(
      int timeoutMillis, boolean isRefused) {
    Subject planners = fixture.subject("planners", boards("b", 100));
    planners.timeoutMillis = timeoutMillis;
    planners.perMilli = CAPACITY - 1;
    fixture.pass(1_000);

    fixture.capacity = CAPACITY / 2;
    fixture.pass(4_000);
    fixture.capacity = CAPACITY;
    fixture.pass(20_000);

    assertThat(planners.refused > 0).isEqualTo(isRefused);
    assertThat(planners.confirmed + planners.refused).isGreaterThan(24_900 * planners.perMilli);
  }

  @Test
  void aFloodThatWouldRatherWaitDoesNotHoldUpAnotherSubject() {
    Subject greedy = fixture.subject("greedy", boards("b", 30));
    greedy.timeoutMillis = 10_000;
    greedy.perMilli = 3 * CAPACITY;
    ines.perMilli = 1;

    settleAndMeasureASecond(8_000);

    assertThat(greedy.confirmed + ines.confirmed).isBetween(9_900, 10_100);
    assertThat(fixture.metrics.value("edits_waiting")).isLessThan(DEFAULT.maxWaiting() * 2L / 3);
    assertThat(ines.refused).isZero();
    assertThat(ines.slowestMillis).isLessThan(600);
  }

  @Test
  void aLongQueueOfClientsWhoWaitForTheirAnswersIsNotRefused() {
    ines.send(15_000);
    ines.perMilli = CAPACITY;

    fixture.pass(10_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(1_000);
    assertThat(ines.refused).isZero();
  }

  @Test
  void aBusyBoardDoesNotWaitForTheLaterEditsOfQuietOnes() {
    fixture.capacity = 1_000;
    ines.send(1_000);
    fixture.subject("ines", boards("quiet", 1_000)).send(1_000);

    fixture.pass(20);

    assertThat(fixture.started.subList(0, 1_000))
        .allMatch(edit -> edit.parts().get(0).board().equals("north"));
  }

  @Test
  void aFloodOverManyBoardsLeavesRoomForAModestSubjectsBusyBoard() {
    fixture.subject("greedy", boards("b", 1_000)).perMilli = 10 * CAPACITY;
    ines.perMilli = 2;

    fixture.pass(5_000);

    assertThat(ines.refused).isZero();
    assertThat(ines.longestQueuedMillis).isLessThan(100);
  }

  @Test
  void aQueueMayGrowForSecondsWhileItIsStillShort() {
    ines.perMilli = CAPACITY + 1;
    fixture.pass(5_000);
    assertThat(ines.refused).isZero();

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

    assertThat(ines.slowestMillis).isGreaterThan(500);
    assertThat(ines.refused).isZero();
  }

  @Test
  void coldCodeHasThatSecondEvenIfItsEditsQueueForLong() {
    ines.perMilli = CAPACITY - 1;

    fixture.capacity = 1;
    fixture.pass(1_000);
    fixture.capacity = CAPACITY;
    fixture.pass(3_000);

    assertThat(ines.longestQueuedMillis).isGreaterThan(500);
    assertThat(ines.refused).isZero();
  }

  @Test
  void belowItsCapacityNoEditWaits() {
    ines.perMilli = CAPACITY - 1;

    fixture.pass(5_000);

    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
    assertThat(ines.refused).isZero();
  }

  @Test
  void whenTheFollowersFallBehindTheExcessIsRefusedAndNotSentToThem() {
    Subject wide = fixture.subject("wide", boards("b", 100));
    fixture.capacity = 3;
    wide.perMilli = 9;

    settleAndMeasureASecond(5_000);

    assertThat(wide.confirmed).isEqualTo(3_000);
    assertThat(wide.refused).isBetween(5_900, 6_100);
    assertThat(fixture.metrics.value("edits_admitted")).isLessThanOrEqualTo(4_096);
  }

  @Test
  void aFewHundredClientsWhoEachWaitForTheirAnswerAreNeverRefused() {
    fixture.capacity = 1;
    ines.send(400);
    ines.perMilli = 1;

    fixture.pass(10_000);

    assertThat(ines.refused).isZero();
  }

  @Test
  void aTurnThatLeftDatagramsUnreadAdmitsFewEdits() {
    fixture.queue.yieldToReplication();
    fixture.subject("wide", boards("b", 1_000)).send(1_000);
    fixture.clock.runDueTimers();
    assertThat(fixture.started).hasSize(DEFAULT.editsPerBackloggedTurn());

    fixture.pass(1);
    assertThat(fixture.started).hasSize(DEFAULT.editsPerBackloggedTurn() + DEFAULT.editsPerTurn());
  }

  @Test
  void aStalledBoardTakesAThirdOfTheWindowAndDoesNotDelayAnotherBoardOfTheSameSubject() {
    fixture.subject("ines", "sick").perMilli = 100;
    fixture.pass(3_000);
    assertThat(fixture.started).hasSize(DEFAULT.window() / 3 + 1);

    ines.perMilli = 5;
    fixture.pass(1_000);

    assertThat(ines.refused).isZero();
    assertThat(ines.slowestMillis).isLessThanOrEqualTo(2);
  }

  @Test
  void oneStalledBoardDoesNotHoldUpEvenARareEditOfAnother() {
    fixture.subject("unlucky", "sick").perMilli = 5;
    fixture.pass(3_000);

    ines.send(1);
    fixture.pass(2);

    assertThat(ines.confirmed).isOne();
    assertThat(fixture.metrics.value("overloaded")).isZero();
  }

  @Test
  void manyStalledBoardsDoNotDelayASteadyHealthyOne() {
    fixture.subject("unlucky", boards("sick", 100)).perMilli = 5;
    ines.perMilli = 2;

    fixture.pass(3_000);

    assertThat(fixture.metrics.value("edits_admitted")).isGreaterThan(DEFAULT.window() * 49 / 100);
    assertThat(ines.refused).isZero();
    assertThat(ines.longestQueuedMillis).isLessThanOrEqualTo(1);
  }

  @Test
  void aHealthyBoardOpensAWindowThatStalledBoardsHaveFilled() {
    fixture.subject("unlucky", boards("sick", 100)).send(4_096);
    fixture.pass(1_000);

    ines.send(100);
    fixture.pass(15);

    assertThat(ines.confirmed).isEqualTo(100);
  }

  @Test
  void manyStalledBoardsDoNotHoldUpTheHealthy() {
    fixture.subject("unlucky", boards("sick", 100)).perMilli = 5;
    fixture.pass(3_000);

    ines.send(100);
    fixture.pass(15);

    assertThat(ines.confirmed).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"1, 10000, 200", "1, 200, 65536", "3, 200, 65536"})
  void stalledBoardsThatOutweighTheWindowLeaveRoomForAnotherSubject(
      int subjects, int boards, int bytes) {
    for (int i = 0; i < subjects; i++) {
      Subject unlucky = fixture.subject("unlucky" + i, boards("sick" + i + "-", boards));
      unlucky.bytes = bytes;
      unlucky.send(boards);
    }
    fixture.pass(1_000);

    ines.send(100);
    fixture.pass(15);

    assertThat(ines.confirmed).isEqualTo(100);
  }

  /** The slow edit stands for a multi-board edit whose other board does not answer. */
  @Test
  void aBoardThatWaitedForTheWindowDoesNotGoOnWaitingForItsOneSlowEdit() {
    ines.send(1);
    fixture.abandonOpenEdits();
    fixture.subject("ines", boards("b", 5_000)).send(5_000);
    ines.perMilli = 1;

    fixture.pass(1_000);

    assertThat(ines.confirmed).isGreaterThan(990);
  }

  @Test
  void aLoneEditThatWaitedForTheWindowDoesNotGoOnWaitingForASlowEdit() {
    ines.send(1);
    fixture.abandonOpenEdits();
    fixture.subject("ines", boards("b", 5_000)).send(5_000);
    ines.send(1);

    fixture.pass(1_000);

    assertThat(ines.confirmed).isOne();
  }

  @Test
  void aSubjectsThousandsOfStalledBoardsDoNotHoldUpItsHealthyOne() {
    fixture.subject("ines", boards("sick", 5_000)).send(5_000);
    fixture.pass(1_000);

    ines.send(100);
    fixture.pass(20);

    assertThat(ines.confirmed).isEqualTo(100);
  }

  @Test
  void anEditWhoseTimeRanOutDuringAPauseIsRefusedAndNeverStarted() {
    Subject hasty = fixture.subject("hasty", boards("b", 200));
    hasty.timeoutMillis = 100;
    hasty.send(200);

    fixture.skip(50);
    fixture.pass(100);

    assertThat(fixture.started).hasSize(DEFAULT.editsPerTurn());
    assertThat(hasty.refused).isEqualTo(200 - DEFAULT.editsPerTurn());
  }

  @Test
  void oneFloodTakesAtMostHalfOfTheQueue() {
    fixture.subject("greedy", "sick").send(2 * DEFAULT.maxWaiting());
    ines.send(100);
    assertThat(fixture.metrics.value("edits_waiting")).isEqualTo(DEFAULT.maxWaiting() / 2 + 100);

    fixture.pass(20);

    assertThat(ines.confirmed).isEqualTo(100);
  }
}
