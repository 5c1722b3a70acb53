package tessera.control;

import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Command;
import tessera.api.Report;
import tessera.backup.BackupArchive;
import tessera.backup.SalvagedBoard;
import tessera.base.ClusterId;
import tessera.base.ServerId;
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
  @ExpectedToFail(
      value = "the kept copies of a removed server are listed only while it answers",
      withExceptions = Violation.class)
  void theCopyOfARemovedServerStaysListedWhileItIsDown() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    confirm("unseen", D);
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    remove(D);
    fleet.restart(D);
    fleet.runFor(AGES);
    assertConfirmedEditsAreKept(A);

    fleet.crash(D);
    fleet.runFor(AGES);

    var listed = status(A).keptCopies();
    Violation.require(!listed.isEmpty(), "status lists every kept copy", "%s", listed);
  }

  private void remove(ServerId server) {
    await(() -> ask(new Command.Remove(server), A) instanceof Report);
    await(() -> status(A).servers().stream().noneMatch(it -> it.name().equals(server)));
  }

  private BackupArchive backUpNorth() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    confirm("first", A);
    return BackupOfFleet.take(fleet);
  }
}
