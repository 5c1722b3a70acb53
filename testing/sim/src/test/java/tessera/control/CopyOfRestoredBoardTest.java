package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.backup.Restore;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedOperator;

final class CopyOfRestoredBoardTest extends TwoSidesScenario {
  @Test
  void aHistoryThatBeginsWithAJumpCanBeReadFromZero() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    BackupArchive backup = BackupOfFleet.take(fleet);
    beginUnchecked(FleetLayout.of(6));
    var done = new ArrayList<Restore.Summary>();
    new Restore(new SimulatedOperator(fleet, 1), backup, 1, OptionalLong.of(1_000), 2, done::add)
        .start();
    fleet.runUntil(() -> !done.isEmpty());
    fleet.runFor(AGES);
    fleet.wipe(D); // It returns with a checkpoint from just after the jump.
    fleet.heal();
    fleet.runFor(AGES);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    assertThat(add("unseen", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(AGES);
    assertThat(add("later", F)).isInstanceOf(Answer.Confirmed.class);
    fleet.restart(D);
    fleet.runFor(AGES);

    assertThat(ask(new Request.History(status(A).keptCopies().get(0).board(), 0, 10), A))
        .isInstanceOfSatisfying(Answer.Edits.class, page -> assertThat(page.events()).hasSize(1));
  }
}
