package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.directory.DirectoryApp;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;

/** Shows the known issues of recovering from a loss. Only each test's last check may fail. */
final class OpenRecoveryIssuesTest extends TwoDirectoriesScenario {
  @Test
  @ExpectedToFail(value = "two sides take seconds to meet", withExceptions = Violation.class)
  void onlyOneSideConfirmsOnceTheNetworkIsWhole() {
    beginUnchecked(FleetLayout.of(5));
    fleet.createBoard("north", A, B, C);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);

    fleet.network().heal();
    confirm("new side", C);
    Answer old = add("old side", A);

    Violation.require(!(old instanceof Answer.Confirmed), "at most one side serves", "%s", old);
  }

  @Test
  void anUneditedSurvivorTakesNoConfirmedEditOffItsBoard() {
    beginWithNorth();
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm("majority", D);

    fleet.network().heal();
    fleet.runFor(AGES);

    String state = stateVia(A);
    Violation.require(state.contains("majority"), "a confirmed edit stays", "%s", state);
  }

  @Test
  @ExpectedToFail(
      value = "a directory cannot wait for servers that nobody has named",
      withExceptions = Violation.class)
  void aBoardOnServersThatTheSurvivorNeverKnewIsNotDenied() {
    beginUnchecked(FleetLayout.of(3));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    Stream.generate(fleet::addServer).limit(3).toList().forEach(server -> await(server::isReady));
    fleet.createBoard("north", D, E, F);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);

    Answer read = ask(new Request.Read("north", OptionalLong.empty()), C);
    Violation.require(!(read instanceof Answer.Invalid), "no board is denied", "%s", read);
  }

  @Test
  void aWatchOfAnEraThatIsSetAsideGoesOn() {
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

    Event last = events.get(events.size() - 1);
    Violation.require(!(last instanceof Event.Stalled), "a watch goes on or ends", "%s", last);
  }

  private void beginWithNorth() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
  }
}
