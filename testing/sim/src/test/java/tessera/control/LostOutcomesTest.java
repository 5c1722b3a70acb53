package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.check.Violation.require;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.EraId;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.sim.fleet.Submission;

/** Tests the answers to edits whose outcomes an accepted loss has taken. */
final class LostOutcomesTest extends NorthScenario {
  private static final String AURORA = book("aurora", "B1", 0, 10);
  private static final String RIVAL = book("rival", "B1", 0, 10);

  @Test
  void aLateCopyOfARejectedEditIsNotAppliedAfterALoss() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    Request rival = edit(2, RIVAL, "north");
    assertThat(ask(rival, E)).isInstanceOf(Answer.Rejected.class);
    loseTheMajority();

    Answer again = ask(rival, D);

    assertThat(again).isEqualTo(Answer.Invalid.BEFORE_LOSS);
    fleet.runUntil(() -> north.replicas().size() == 3);
    fleet.runFor(CALM);
    List.of(A, B, C, D).forEach(via -> assertThat(ask(rival, via)).isEqualTo(again));
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, -100_000})
  void aClockThatIsOffByLessThanTheOutageLetsNoLateCopyIn(long errorMillis) {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    Request rival = edit(2, RIVAL, "north");
    assertThat(ask(rival, E)).isInstanceOf(Answer.Rejected.class);
    fleet.crash(E, F);
    fleet.runFor(Duration.ofMinutes(2));
    // A fast clock dates the loss, and a slow one has yet to reach that date.
    fleet.server(D).setClock(Math.max(0, errorMillis));
    loseTheMajority();
    fleet.server(D).setClock(errorMillis);
    fleet.runUntil(() -> north.replicas().size() == 3);
    fleet.runFor(NOTICED);

    assertThat(ask(rival, D)).isEqualTo(Answer.Invalid.BEFORE_LOSS);
    assertConfirmed(ask(edit(3, AURORA, "north"), D));
  }

  @Test
  void aLossThatAFastClockHasDatedExpiresNoLaterEditWhenThatTimeComes() {
    cutOffTheSequencer();
    fleet.server(D).setClock(100_000);
    loseTheMajority();
    fleet.server(D).setClock(0);
    fleet.runFor(CALM);
    Request later = edit(1, AURORA, "north");

    fleet.runFor(Duration.ofSeconds(100));

    assertConfirmed(ask(later, D));
  }

  @Test
  void aSoleSurvivorsFastClockDoesNotDateItsEdits() {
    cutOffTheSequencer();
    fleet.server(D).setClock(50_000);
    loseTheMajority();
    var parts = edit(1, AURORA, "north").parts();

    assertConfirmed(
        ask(new Request.Edit("s", "ines", 1, fleet.server(D).wallMillis(), 0, parts), D));

    long seq = ((Answer.Reached) ask(new Request.Barrier("north"), D)).seq();
    var page = (Answer.Edits) ask(new Request.History("north", seq - 1, 1), D);
    assertThat(page.events().get(0).timeMillis()).isLessThan(fleet.server(A).wallMillis() + 2_000);
  }

  @Test
  void anEditThatASlowServerHasStampedIsRefusedAndNotExpired() {
    cutOffTheSequencer();
    long earlyMillis = fleet.server(A).wallMillis();
    loseTheMajority();
    var parts = edit(1, AURORA, "north").parts();

    Answer answer = ask(new Request.Edit("s", "ines", 1, earlyMillis, 0, parts, 0, true), A);

    assertThat(answer).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aSurvivorDoesNotSendOnAnEditThatItHadOnlyQueued() {
    beginWithNorthOn(6, E, F, D);
    fleet.network().partition(List.of(D));
    Request rival = edit(2, RIVAL, "north");
    beginAsking(rival, D);
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    assertThat(ask(rival, E)).isInstanceOf(Answer.Rejected.class);

    loseTheMajority();
    fleet.runFor(CALM);

    assertThat(ask(rival, D)).isEqualTo(Answer.Invalid.BEFORE_LOSS);
  }

  @Test
  void aLateCopyOfAHeldEditIsNotAppliedBesideItsRetry() {
    cutOffTheSequencer();
    loseTheMajority();
    assertConfirmed(ask(edit(2, AURORA, "north").retrying(List.of(new EditId("s", "ines", 1))), D));
    assertConfirmed(ask(edit(3, cancel("aurora"), "north"), D));

    assertThat(ask(edit(1, AURORA, "north"), D)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void theRetryOfAHeldEditThatASurvivorHasAppliedGetsThatOutcome() {
    Request note = holdANoteThatTheSurvivorApplies();
    Request retry = retryOfTheNote();

    Answer second = ask(retry, A);

    var first = (Answer.Confirmed) ask(note, D);
    assertThat(second).isEqualTo(new Answer.Confirmed(first.seqs(), new EditId("s", "ines", 2)));
    assertThat(ask(retry, D)).isEqualTo(second);
    var third = edit(5, annotate("aurora", 1), "north");
    assertThat(ask(third.retrying(List.of(new EditId("s", "ines", 4))), D)).isEqualTo(second);
  }

  @Test
  void aHalfAppliedMoveIsNotCalledReused() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("west", A, B, C);
    fleet.network().partition(List.of(D));
    fleet.runFor(NOTICED);
    Request move = edit(1, AURORA, "north", "west");
    assertConfirmed(ask(move, E));
    loseTheMajority();
    assertConfirmed(ask(edit(1, RIVAL, "north"), D));

    var again = (Answer.Invalid) ask(move, D);

    require(
        again.reason() != Answer.Invalid.Reason.REUSED, "reused means not applied", "%s", again);
  }

  @Test
  void aLateCopyOfASettledMoveIsNotRejectedByADeciderThatHasLostIt() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("west", A, B, C);
    fleet.network().partition(List.of(D));
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north", "west"), E));
    Request.Edit next = edit(2, annotate("aurora", 1), "north", "west");
    assertConfirmed(ask(new Request.Edit("s", "ines", 2, next.atMillis(), 1, next.parts()), E));
    fleet.runFor(CALM);
    loseTheMajority();
    fleet.runFor(CALM);
    Request late = edit(1, AURORA, "north", "west");

    assertThat(ask(late, D)).isInstanceOfAny(Answer.Unknown.class, Answer.Invalid.class);
    assertThat(ask(late, D)).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aYoungMoveThatAVoterKnowsToBeSettledIsNotCalledExpiredAfterALoss() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", A, B, C);
    fleet.createBoard("west", A, B, C);
    Request early = edit(1, RIVAL, "north", "west");
    Request.Edit next = edit(2, AURORA, "east", "west");
    assertConfirmed(ask(new Request.Edit("s", "ines", 2, next.atMillis(), 1, next.parts()), A));
    fleet.runFor(CALM);
    loseTheMajority();
    fleet.runFor(CALM);

    assertTurnedDown(early, D, Answer.Invalid.Reason.SETTLED, "settled");
    assertTurnedDown(edit(1, RIVAL, "north", "west"), D, Answer.Invalid.Reason.SETTLED, "settled");
  }

  @Test
  void aLateCopyWithoutATimeOfARejectedEditIsNotAppliedAfterALoss() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    assertThat(askWithoutATime(2, RIVAL, E)).isInstanceOf(Answer.Rejected.class);
    loseTheMajority();
    fleet.runFor(CALM);

    Answer again = askWithoutATime(2, RIVAL, D);

    require(
        !(again instanceof Answer.Confirmed), "a rejected edit is applied nowhere", "%s", again);
  }

  @Test
  void inTheSeventhMinuteSuchACopyIsJudgedOnceAsANewEdit() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    assertThat(askWithoutATime(2, RIVAL, E)).isInstanceOf(Answer.Rejected.class);
    loseTheMajority();
    fleet.runFor(Duration.ofMinutes(5));
    assertThat(askWithoutATime(2, RIVAL, A)).isInstanceOf(Answer.Refused.class);
    fleet.runFor(Duration.ofMinutes(1).plus(CALM));
    fleet.restart(D);
    fleet.runFor(CALM);

    Answer late = askWithoutATime(2, RIVAL, D);

    assertConfirmed(late);
    assertThat(askWithoutATime(2, RIVAL, A)).isEqualTo(late);
    assertThat(askWithoutATime(3, AURORA, D)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aBoardThatRequiresATimeTakesNoSuchCopyAfterALossAndARestart() {
    beginWithNorthOn(6, D, E, F);
    assertThat(ask(Request.Retention.requiringAt("north", true), A)).isInstanceOf(Report.class);
    fleet.runFor(NOTICED);
    loseTheMajority();
    fleet.runFor(Duration.ofMinutes(7));
    fleet.restart(A, B, C, D);
    fleet.runFor(CALM);

    for (ServerId via : List.of(A, B, C, D)) {
      assertThat(askWithoutATime(1, AURORA, via)).isEqualTo(BoardRefusals.AT_REQUIRED);
    }
    assertConfirmed(ask(edit(1, AURORA, "north"), D));
  }

  @Test
  void aLateCopyThatNamesItsEraIsNotAppliedWhateverItsTime() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    assertThat(ask(edit(2, RIVAL, "north").sentIn(EraId.FIRST), E))
        .isInstanceOf(Answer.Rejected.class);
    loseTheMajority();
    fleet.runFor(CALM);

    // A clock that was ahead has dated it after the loss.
    var again = (Answer.Invalid) ask(edit(2, RIVAL, "north").sentIn(EraId.FIRST), A);

    assertThat(again.isBeforeLoss()).isTrue();
    EraId present = EraId.parse(requireNonNull(again.presentEra()));
    assertConfirmed(ask(edit(3, AURORA, "north").sentIn(present), A));
    assertConfirmed(ask(edit(3, AURORA, "north").sentIn(EraId.FIRST), A));
  }

  @Test
  void oneThatNamesNoEraAndIsDatedAfterTheLossIsJudgedOnceAsANewEdit() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    assertThat(ask(edit(2, RIVAL, "north"), E)).isInstanceOf(Answer.Rejected.class);
    loseTheMajority();
    fleet.runFor(CALM);

    Answer late = ask(edit(2, RIVAL, "north"), A);

    assertConfirmed(late);
    assertThat(ask(edit(2, RIVAL, "north"), D)).isEqualTo(late);
  }

  @Test
  void aRetryAfterALongSleepIsNotAppliedBesideTheTryThatASurvivorApplied() {
    Request note = holdANoteThatTheSurvivorApplies();
    Answer first = ask(note, D);
    assertConfirmed(first);
    for (int minute = 0; minute < 12; minute++) {
      fleet.runFor(Duration.ofMinutes(1));
      confirmAddition("minute " + minute, D);
    }

    Answer second = ask(retryOfTheNote(), A);

    require(
        !(second instanceof Answer.Confirmed again)
            || again.seqs().equals(((Answer.Confirmed) first).seqs()),
        "an edit is applied once",
        "%s after %s",
        second,
        first);
  }

  @Test
  void aMoveThatIsCommittedWhileItsLateCopyIsCheckedIsNotCalledPartlyLost() {
    beginWithNorthOn(9, D, E, F);
    Request late = edit(1, AURORA, "north", "south");
    fleet.runFor(NOTICED);
    loseTheMajority();
    await(() -> north.roster().size() == 3);
    fleet.runFor(CALM);
    List<ServerId> members = north.roster();
    List<ServerId> voters =
        fleet.serverIds().stream()
            .filter(it -> fleet.server(it).isUp() && !members.contains(it))
            .limit(3)
            .toList();
    fleet.createBoard("south", voters.toArray(ServerId[]::new));
    ServerId sequencer = north.sequencer().orElseThrow();
    ServerId slow = members.get(members.get(0).equals(sequencer) ? 1 : 0);
    assertThat(((Answer.Invalid) ask(late, slow)).isBeforeLoss()).isTrue();
    voters.forEach(voter -> fleet.network().delay(slow, voter, Duration.ofMillis(100).toNanos()));

    Submission copy = beginAsking(late, slow);
    fleet.runFor(Duration.ofMillis(20));
    Answer again = ask(edit(1, AURORA, "north", "south"), sequencer);
    fleet.runUntil(copy::isAnswered);

    assertConfirmed(again);
    assertThat(copy.lastAnswer()).isEqualTo(again);
  }

  private Request holdANoteThatTheSurvivorApplies() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", A, B, C);
    assertConfirmed(ask(edit(1, AURORA, "north"), D));
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D));
    Request note = edit(2, annotate("aurora", 1), "north");
    beginAsking(note, D);
    fleet.runFor(NOTICED);
    beginAsking(edit(3, cancel("aurora"), "east", "north"), A);
    fleet.runUntil(() -> north.replicas().stream().anyMatch(copy -> !copy.holds().isEmpty()));
    fleet.network().partition(List.of(E, F));
    assertThat(((Answer.Rejected) ask(note, E)).reason()).isEqualTo("held");
    loseTheMajority();
    return note;
  }

  private Request retryOfTheNote() {
    return edit(4, annotate("aurora", 1), "north").retrying(List.of(new EditId("s", "ines", 2)));
  }

  private Answer askWithoutATime(long n, String op, ServerId via) {
    List<Request.Part> parts = edit(n, op, "north").parts();
    long arrivalMillis = fleet.server(via).wallMillis();
    return ask(new Request.Edit("s", "ines", n, arrivalMillis, 0, parts, 0, true), via);
  }

  private void cutOffTheSequencer() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(D));
  }

  private void loseTheMajority() {
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    acceptLossOf(E, F);
  }

  private Request.Edit edit(long n, String op, String... boards) {
    byte[] ops = ("[" + op + "]").getBytes(UTF_8);
    var parts = Stream.of(boards).map(board -> new Request.Part(board, ops)).toList();
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), 0, parts);
  }

  private static void assertConfirmed(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
  }
}
