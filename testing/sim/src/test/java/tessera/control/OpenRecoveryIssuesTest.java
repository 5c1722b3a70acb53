package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.directory.DirectoryApp;
import tessera.directory.FleetPosition;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;

/** Shows the known issues of recovering a directory. Only each test's last check may fail. */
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
  @ExpectedToFail(
      value = "a fenced server's replicas still answer their peers",
      withExceptions = Violation.class)
  void aServerThatWakesBesideAFencedOneShowsNothingStale() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    fleet.runFor(NOTICED);
    fleet.pause(A, B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    fleet.resume(A);
    fleet.runFor(AGES);
    confirm("after the fence", C);

    fleet.resume(B);

    for (int polls = 0; polls < 300; polls++) {
      Answer read = ask(new Request.Read("north", OptionalLong.empty()), B);
      Violation.require(!(read instanceof Answer.Found), "at most one side serves", "%s", read);
      fleet.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  @ExpectedToFail(
      value = "servers do not offer drains to a recovered directory",
      withExceptions = Violation.class)
  void aDrainOutlivesALossOfTheDirectory() {
    beginUnchecked(FleetLayout.of(6));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    order(new Command.Drain(F), A);
    fleet.runFor(NOTICED);
    fleet.wipe(A, B);
    fleet.restart(C);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);

    FleetPosition drained = Objects.requireNonNull(fleet.server(C).directory().position(F));
    Violation.require(!drained.isActive(), "a drain lasts until it is undone", "%s", drained);
  }
}
