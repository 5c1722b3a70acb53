package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.api.BoardMarks;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.BackupOrigin;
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

  @Test
  void aSalvagedBoardHasItsLabelsAndIsNotDeleted() {
    backUpNorth();
    ask(new CatalogRequest.Relabel("north", Map.of("port", "Oslo"), List.of()), A);
    ask(new CatalogRequest.SetDeleted("north", true, false), A);
    order(new Command.Delete("north"), A);
    fleet.runFor(AGES);
    Log log = OfflineLog.of(fleet.server(A));
    SetAsideCopy copy = SetAsideCopy.allIn(log).get(0);

    Salvage.Result board = Salvage.of(copy, log, List.of(new BerthPlanApp())).orElseThrow();
    byte[] file = SalvagedBoard.backUp(board, log, unused -> 0).toBytes();

    assertThat(BackupManifest.fromBytes(file).origin().boards().values())
        .map(BackupOrigin.Board::marks)
        .containsExactly(BoardMarks.NONE.then(Map.of("port", "Oslo")));
  }

  private BackupArchive backUpNorth() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    confirm("first", A);
    return BackupOfFleet.take(fleet);
  }
}
