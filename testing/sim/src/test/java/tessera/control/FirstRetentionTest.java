package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;

/** Tests how a board that is made or restored gets its retention. */
final class FirstRetentionTest extends TwoSidesScenario {
  @Test
  void aBoardIsFoundedWithItsRetentionThroughAnyServer() {
    beginUnchecked(FleetLayout.of(6).with(FleetSettings.DEFAULT.withKeepers(3)));
    fleet.runFor(NOTICED);

    for (ServerId via : fleet.serverIds()) {
      assertThat(ask(creationOf("via-" + via).retaining(90), via))
          .isEqualTo(new Answer.Created(true));
      assertThat(daysOf("via-" + via)).isEqualTo(90);
    }
  }

  @Test
  void makingABoardAgainNeverChangesItsRetention() {
    beginUnchecked(FleetLayout.of(3));
    ask(creationOf("north"), A);

    ask(creationOf("north").retaining(90), A);
    Answer wish = ask(new Request.Retention("north", 90).asFirstWish(), A);

    assertThat(wish).hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.CONFLICT);
    assertThat(daysOf("north")).isEqualTo(7);
  }

  @Test
  void aRestoreBringsBackTheRetentionAndItsRepeatUndoesNoChange() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    ask(new Request.Retention("north", 3_650), A);
    BackupArchive backup = BackupOfFleet.take(fleet);
    beginUnchecked(FleetLayout.of(3));

    BackupOfFleet.restore(backup, fleet);
    assertThat(daysOf("north")).isEqualTo(3_650);

    ask(new Request.Retention("north", 5_000), A);
    BackupOfFleet.restore(backup, fleet);
    assertThat(daysOf("north")).isEqualTo(5_000);
  }

  private static Request.CreateBoard creationOf(String board) {
    return new Request.CreateBoard(board, "berth-plan", 3, "", List.of(), Ops.INIT.getBytes(UTF_8));
  }

  private int daysOf(String board) {
    return ((Report.Retention) ask(new Request.Retention(board, 0), A)).retainDays();
  }
}
