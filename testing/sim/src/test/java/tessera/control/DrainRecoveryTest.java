package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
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
