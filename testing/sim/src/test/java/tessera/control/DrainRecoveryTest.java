package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.directory.FleetPosition.Duty;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;

/** The directory goes on from C, which has missed that F was drained or removed. */
final class DrainRecoveryTest extends TwoDirectoriesScenario {
  @ParameterizedTest
  @EnumSource(names = {"DRAINED", "REMOVED"})
  void anOrderOutlivesALossOfTheDirectory(Duty duty) {
    missOrder(duty == Duty.DRAINED ? new Command.Drain(F) : new Command.Remove(F));

    goOnFromCWithout(A, B);

    assertThat(dutyOfF()).isEqualTo(duty);
  }

  @Test
  void aServerThatReturnsLateDoesNotUndoAnUndrain() {
    missOrder(new Command.Drain(F));
    fleet.crash(E);
    goOnFromCWithout(A, B, E);
    order(new Command.Undrain(F), C);

    fleet.restart(E);
    fleet.runFor(AGES);

    assertThat(fleet.server(E).isReady()).isTrue();
    assertThat(dutyOfF()).isEqualTo(Duty.ACTIVE);
  }

  @Test
  void anUndrainOutlivesALossOfTheDirectory() {
    beginUnchecked(FleetLayout.of(6));
    fleet.runFor(NOTICED);
    order(new Command.Drain(F), A);
    fleet.runFor(NOTICED);
    fleet.crash(C);
    order(new Command.Undrain(F), A);
    fleet.runFor(NOTICED);

    goOnFromCWithout(A, B);

    Violation.require(dutyOfF() == Duty.ACTIVE, "a confirmed undrain stays", "%s", dutyOfF());
  }

  @Test
  void aPinOutlivesALossOfTheDirectory() {
    beginUnchecked(FleetLayout.of(6));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    confirm(fleet.createBoard("north", D, E, F), D);
    fleet.crash(D, E, F); // Too soon for them to have saved that it is founded.

    goOnFromCWithout(A, B, D, E, F);
    fleet.restart(D, E, F);
    fleet.runFor(AGES);
    adopt(List.of(D, E, F), C);
    confirm("after", C);

    List<ServerId> pinned =
        Objects.requireNonNull(fleet.server(C).directory().board("north")).settings().pinned();
    Violation.require(pinned.equals(List.of(D, E, F)), "a board stays pinned", "to %s", pinned);
  }

  @Test
  void aDrainThatMustWaitForAServerOutlivesALossOfTheDirectory() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    // The last that C knows of D and E is that they are down.
    fleet.crash(D, E);
    fleet.runFor(AGES);
    fleet.crash(C);
    fleet.restart(D, E);
    fleet.runFor(AGES);
    order(new Command.Drain(F), A);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);

    goOnFromCWithout(A, B, D, E);
    fleet.restart(D, E);
    fleet.runFor(AGES);

    Violation.require(dutyOfF() == Duty.DRAINED, "a confirmed drain stays", "%s", dutyOfF());
  }

  @Test
  void soDoesTheRemovalOfAServerThatTheSurvivorNeverKnew() {
    beginUnchecked(FleetLayout.of(5));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    await(fleet.addServer()::isReady);
    order(new Command.Remove(F), A);
    fleet.runFor(NOTICED);
    fleet.crash(F);

    goOnFromCWithout(A, B);

    assertThat(dutyOfF()).isEqualTo(Duty.REMOVED);
  }

  private void missOrder(Command command) {
    beginUnchecked(FleetLayout.of(6));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    order(command, A);
    fleet.runFor(NOTICED);
  }

  private void goOnFromCWithout(ServerId... lost) {
    fleet.wipe(A, B);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(lost), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);
  }

  private Duty dutyOfF() {
    return Objects.requireNonNull(fleet.server(C).directory().position(F)).duty();
  }
}
