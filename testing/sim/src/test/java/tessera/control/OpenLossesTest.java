package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.backup.BackupArchive;
import tessera.backup.SalvagedBoard;
import tessera.base.ClusterId;
import tessera.berthplan.BerthPlanApp;
import tessera.board.Salvage;
import tessera.group.api.SetAsideCopy;
import tessera.log.Log;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.world.OfflineLog;

/** Shows what backups, losses and removals still drop. Only each test's last check may fail. */
final class OpenLossesTest extends TwoDirectoriesScenario {
  @Test
  void aSalvagedBoardNamesItsClusterSoThatAPinCanRefuseIt() {
    int lineage = ClusterId.lineageOf(backUpNorth().manifest().cluster());
    order(new Command.Delete("north"), A);
    fleet.runFor(AGES);
    Log log = OfflineLog.of(fleet.server(A));
    SetAsideCopy copy = SetAsideCopy.allIn(log).get(0);

    Salvage.Result board = Salvage.of(copy, log, List.of(new BerthPlanApp())).orElseThrow();
    long named = SalvagedBoard.backUp(board, log, unused -> 0).cluster();

    Violation.require(
        ClusterId.lineageOf(named) == lineage, "a backup names its cluster", "%x", named);
  }

  private BackupArchive backUpNorth() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    confirm("first", A);
    return BackupOfFleet.take(fleet);
  }
}
