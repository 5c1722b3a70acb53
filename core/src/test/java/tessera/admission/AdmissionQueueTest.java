package tessera.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.admission.AdmissionFixture.boards;
import static tessera.admission.AdmissionSettings.DEFAULT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.admission.AdmissionFixture.Subject;
import tessera.api.Request;

/** The replicas confirm 10 edits a millisecond. */
final class AdmissionQueueTest {
  private static final int CAPACITY = 10;

  private final AdmissionFixture fixture = new AdmissionFixture(CAPACITY);
  private final Subject ines = fixture.subject("ines", "north");

  private void settleAndMeasureASecond() {
    fixture.pass(4_000);
    fixture.resetCounts();
    fixture.pass(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1_000})
  void atThreeTimesItsCapacityItKeepsItsRateAndRefusesTheRestQuickly(int boards) {
    Subject greedy = fixture.subject("greedy", boards("b", boards));
    greedy.perMilli = 3 * CAPACITY;

    settleAndMeasureASecond();

    assertThat(greedy.confirmed).isBetween(9_900, 10_100);
    assertThat(greedy.refused).isBetween(18_000, 22_000);
    assertThat(greedy.slowestRefusalMillis).isLessThanOrEqualTo(50);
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
    greedy.perMilli = 10 * CAPACITY;
    ines.perMilli = 3;

    fixture.pass(4_000);
    assertThat(ines.refused).isZero();
    fixture.resetCounts();
    fixture.pass(2_000);

    assertThat(ines.refused).isZero();
    assertThat(ines.slowestMillis).isLessThan(500);
    assertThat(greedy.confirmed).isBetween(13_000, 15_000);
  }

  @Test
  void twoGreedySubjectsGetEqualRatesHoweverMuchEachAsks() {
    Subject greedier = fixture.subject("greedier", "north");
    greedier.perMilli = 10 * CAPACITY;
    ines.perMilli = CAPACITY;

    settleAndMeasureASecond();

    assertThat(ines.confirmed).isBetween(4_500, 5_500);
    assertThat(greedier.confirmed).isBetween(4_500, 5_500);
  }

  @Test
  void largeEditsBuyNoLargerShare() {
    Subject bulky = fixture.subject("bulky", "north");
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
    fixture.pass(200);
    fixture.resetCounts();

    fixture.pass(1_300);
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
  void aStalledBoardHoldsFewEditsAndDoesNotDelayAnotherBoardOfTheSameSubject() {
    fixture.subject("ines", "sick").perMilli = 100;
    fixture.pass(3_000);
    assertThat(fixture.started).hasSize(DEFAULT.initialWindow());

    ines.perMilli = 5;
    fixture.pass(1_000);

    assertThat(ines.refused).isZero();
    assertThat(ines.slowestMillis).isLessThanOrEqualTo(2);
  }

  @Test
  void manyStalledBoardsDoNotHoldUpTheHealthy() {
    fixture.subject("unlucky", boards("sick", 100)).perMilli = 5;
    fixture.pass(3_000);

    ines.send(100);
    fixture.pass(15);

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
