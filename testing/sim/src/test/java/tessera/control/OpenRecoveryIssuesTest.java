package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.directory.DirectoryApp;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;

/** Shows the known issues of recovering from a loss. Only each test's last check may fail. */
final class OpenRecoveryIssuesTest extends TwoDirectoriesScenario {
  @Test
  void aWatchOfAnEraThatIsSetAsideEnds() {
    beginUnchecked(FleetLayout.of(4));
    fleet.createBoard("north", A, B, C);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C), C);
    var events = new ArrayList<Event>();
    var stray = fleet.server(C);
    stray.inNextTurn(
        () ->
            stray.service().watch("north", OptionalLong.empty(), false, unused -> {}, events::add));
    fleet.runUntil(() -> !events.isEmpty());
    fleet.network().heal();
    fleet.runFor(AGES);

    adopt(List.of(C), A);
    confirm("reunited", C);
    fleet.runFor(AGES);

    assertThat(events).last().isEqualTo(new Event.Ended("north", true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatcherWithAnInventedSeqDoesNotChangeTheBoard(boolean isLocal) {
    var events = new ArrayList<Event>();
    beginWithNorth();
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    var server = fleet.server(D);

    server.inNextTurn(
        () ->
            server
                .service()
                .watch("north", OptionalLong.of(1L << 30), isLocal, unused -> {}, events::add));
    fleet.runFor(AGES);

    long seq =
        ((Answer.Found) ask(new Request.Read("north", OptionalLong.empty()), D)).snapshot().seq();
    Violation.require(seq == 1, "a reader changes no board", "its seq is %s", seq);
    assertThat(events).last().isEqualTo(new Event.Ended("north", true));
  }

  @Test
  void aSoleSurvivorsFastClockDatesNoEditOnAnyLane() {
    beginUnchecked(FleetLayout.of(6).withLanes(2));
    List<String> boards = List.of("east", "north", "south", "west");
    boards.forEach(board -> fleet.createBoard(board, D, E, F));
    fleet.runFor(NOTICED);
    fleet.server(D).setClock(50_000);
    fleet.crash(E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), Command.ALL_BOARDS, true), A);
    fleet.runFor(NOTICED);

    for (String board : boards) {
      var part = new Request.Part(board, ("[" + Ops.addBerth("late") + "]").getBytes(UTF_8));
      var edit = new Request.Edit("s", "ines", 1, fleet.server(D).wallMillis(), 0, List.of(part));
      long seq = ((Answer.Confirmed) ask(edit, D)).seqs().getOrDefault(board, 0L);
      var page = (Answer.Edits) ask(new Request.History(board, seq - 1, 1), D);
      long lead = page.events().get(0).timeMillis() - fleet.server(A).wallMillis();
      Violation.require(lead < 2_000, "one clock moves no time", "%s ms ahead", lead);
    }
  }

  private void beginWithNorth() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
  }
}
