package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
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

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.sim.check.Violation;

/** Shows the known wrong answers to edits. Only each test's last check may fail. */
final class OpenWrongAnswersTest extends NorthScenario {
  private static final String AURORA = book("aurora", "B1", 0, 10);
  private static final String RIVAL = book("rival", "B1", 0, 10);
  private static final String FINAL = "a rejected edit is applied nowhere";

  @Test
  @ExpectedToFail(
      value = "an edit whose outcome was lost counts as new",
      withExceptions = Violation.class)
  void aLateCopyOfARejectedEditIsNotAppliedAfterALoss() {
    cutOffTheSequencer();
    fleet.runFor(NOTICED);
    assertConfirmed(ask(edit(1, AURORA, "north"), E));
    Request rival = edit(2, RIVAL, "north");
    assertThat(ask(rival, E)).isInstanceOf(Answer.Rejected.class);
    loseTheMajority();

    Answer again = ask(rival, D);

    require(!(again instanceof Answer.Confirmed), FINAL, "%s", again);
  }

  /** A library tries a held edit again under a new name, and so has it applied twice. */
  @Test
  @ExpectedToFail(
      value = "a survivor applies all that it has logged",
      withExceptions = Violation.class)
  void aSurvivorDoesNotApplyAnEditThatTheLostMajorityCalledHeld() {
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

    assertConfirmed(ask(edit(4, annotate("aurora", 1), "north"), D));
    Answer first = ask(note, D);

    require(!(first instanceof Answer.Confirmed), FINAL, "%s", first);
  }

  @Test
  @ExpectedToFail(
      value = "a decider does not ask the voters about a reused name",
      withExceptions = Violation.class)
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
  @ExpectedToFail(value = "a berth has no identity but its name", withExceptions = Violation.class)
  void aBookingDoesNotGoToAnotherBerthThatHasTakenTheName() {
    beginWithNorthOn(3, A, B, C);
    Request booking = edit(1, AURORA, "north");
    assertConfirmed(ask(edit(2, "{\"op\":\"equip\",\"removeBerths\":[\"B1\"]}", "north"), A));
    confirmAddition("B1", A);

    Answer late = ask(booking, A);

    require(
        !(late instanceof Answer.Confirmed), "a ship gets the berth that was meant", "%s", late);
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

  private Request edit(long n, String op, String... boards) {
    byte[] ops = ("[" + op + "]").getBytes(UTF_8);
    var parts = Stream.of(boards).map(board -> new Request.Part(board, ops)).toList();
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), 0, parts);
  }

  private static void assertConfirmed(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
  }
}
