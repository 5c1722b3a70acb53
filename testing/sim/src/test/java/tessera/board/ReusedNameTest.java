package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** A client sends a different edit under a {@code client} and {@code n} that it has used. */
final class ReusedNameTest extends MoveScenario {
  @Test
  void neitherAConfirmationNorARejectionIsGivenToAnotherEdit() {
    begin();
    Submission confirmed = confirm(west.part());
    Submission rejected = submit(west.part(cancel("nobody")));
    fleet.runUntil(rejected::isFinal);

    for (Submission first : List.of(confirmed, rejected)) {
      assertReused(first, west.part());
      assertReused(first, east.part(), west.part());
      assertKeepsItsOutcome(first);
    }
    recover();
  }

  @Test
  void ofTwoEditsInFlightOneIsApplied() {
    begin();
    Submission first = fleet.planner("ines").via(G).submit(west);
    Submission second = fleet.planner("ines").via(H).reuse(nOf(first), west.part());
    recover();

    assertThat(List.of(first, second)).filteredOn(Submission::isConfirmed).hasSize(1);
    assertThat(List.of(first.outcome(), second.outcome())).contains(BoardRefusals.REUSED);
  }

  @Test
  void everyBoardOfAMoveKnowsItsName() {
    begin();
    Submission move = confirm(east.part(), north.part());
    fleet.runFor(AGES);

    assertReused(move, east.part());
    assertReused(move, east.part(), north.part());
    assertReused(move, east.part(), west.part());
    assertReused(move, north.part());
    assertReused(move, north.part(), west.part());
    assertKeepsItsOutcome(move);
    recover();
  }

  @Test
  void theHoldsOfARefusedMoveAreReleased() {
    begin();
    Submission first = confirm(west.part());

    Submission second = assertReused(first, east.part(), north.part(), west.part());
    fleet.runFor(MOMENT);

    assertThat(holds(north, second)).isFalse();
    assertKeepsItsOutcome(first);
    recover();
  }

  @Test
  void aMoveThatIsUnderWayIsNotDisturbed() {
    begin();
    holdWires(north, east);
    Submission move =
        submit(east.part(cancel(SHIP)), north.part(), west.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(west, move);
    fleet.runFor(MOMENT);

    fleet.planner("ines").via(G);
    assertReused(move, west.part());
    fleet.planner("ines").via(D);
    assertReused(move, east.part(), west.part());
    recover();

    assertThat(move.isConfirmed()).isTrue();
  }

  @Test
  void aResendThatIsSpelledDifferentlyJoinsTheMoveThatIsUnderWay() {
    begin();
    Submission move = moveShip(east, west);
    runUntilHeld(west, move);
    holdWires(west, east);

    Submission resend = fleet.planner("ines").send(respelled(move, 0), E);
    fleet.runFor(MOMENT);
    recover();

    assertThat(move.isConfirmed()).isTrue();
    assertThat(resend.outcome()).isEqualTo(move.outcome());
  }

  @Test
  void namesOutliveAFailoverARestartAndAWipedDisk() {
    begin();
    Submission single = confirm(east.part());
    Submission move = confirm(east.part(), west.part());
    fleet.runFor(AGES);
    Runnable check =
        () -> {
          assertReused(single, east.part());
          assertReused(move, east.part());
          assertReused(move, west.part());
          assertKeepsItsOutcome(single);
          assertKeepsItsOutcome(move);
        };

    fleet.crash(east.sequencer().orElseThrow(), west.sequencer().orElseThrow());
    check.run();
    recover();
    fleet.crash(D, E, F, G, H, I);
    fleet.restart(D, E, F, G, H, I);
    check.run();
    for (ServerId server : List.of(D, E, F, G, H, I)) {
      fleet.wipe(server);
      recover();
    }
    check.run();
  }

  @Test
  @ExpectedToFail(
      value = "only the boards of the first edit know its name",
      withExceptions = Violation.class)
  void anEditOfAnotherBoardIsNotAppliedUnderAUsedName() {
    begin();
    Submission first = confirm(west.part());

    Submission second = fleet.planner("ines").reuse(nOf(first), north.part());
    fleet.runUntil(second::isFinal);

    assertKeepsItsOutcome(first);
    Violation.require(
        second.outcome().equals(BoardRefusals.REUSED), "a name means one edit", "%s", second);
  }

  private Submission assertReused(Submission first, SimulatedBoard.Part... parts) {
    Submission second = fleet.planner("ines").reuse(nOf(first), parts);
    fleet.runUntil(second::isFinal);
    assertThat(second.outcome()).isEqualTo(BoardRefusals.REUSED);
    return second;
  }

  private void assertKeepsItsOutcome(Submission first) {
    Submission resend = fleet.planner("ines").send(respelled(first, 1_000), A);
    fleet.runUntil(resend::isFinal);
    assertThat(resend.outcome()).isEqualTo(first.outcome()).isNotInstanceOf(Answer.Invalid.class);
  }

  private static Request.Edit respelled(Submission first, long laterMillis) {
    var edit = (Request.Edit) first.request();
    List<Request.Part> parts =
        edit.parts().stream()
            .map(part -> new Request.Part(part.board(), escapeOps(part.opsJson())))
            .sorted((one, other) -> other.board().compareTo(one.board()))
            .toList();
    return new Request.Edit(
        edit.subject(), edit.client(), edit.n(), edit.atMillis() + laterMillis, 1, parts);
  }

  private static byte[] escapeOps(byte[] json) {
    return new String(json, UTF_8).replace("\"op\":", " \"\\u006fp\" : ").getBytes(UTF_8);
  }

  private static long nOf(Submission edit) {
    return ((Request.Edit) edit.request()).n();
  }
}
