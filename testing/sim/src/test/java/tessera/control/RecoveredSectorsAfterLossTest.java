package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.log.Log;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.OfflineLog;

final class RecoveredSectorsAfterLossTest extends TwoSidesScenario {
  @Test
  void theEditsThatTheSurvivorCouldNotReadBecomeAKeptCopy() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);

    recoverSectorsAfterALoss();

    assertThat(keptStatesOf("north", A)).singleElement().asString().contains("berth39");
  }

  @Test
  void thatCopyHasItsWholeHistory() {
    SimulatedBoard north = beginWithAHistory();

    recoverSectorsAfterALoss();

    requireEditsInCopy(80);
    int group = north.group().orElseThrow().number();
    assertThat(OfflineLog.of(fleet.server(F)).ledger(Log.Namespace.HISTORY, group).state())
        .as("the board's own history")
        .isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "the board has gone on with the history, which has only one owner",
      withExceptions = Violation.class)
  void alsoIfOnlyTheLastWriteWasUnreadable() {
    SimulatedBoard north = beginWithAHistory();
    fleet.crash(D);
    await(() -> add("first", F) instanceof Answer.Confirmed);
    fleet.runFor(NOTICED);
    fleet.runUntil(fleet.planner("ines").via(F).submit(north)::isConfirmed);
    fleet.crash(E, F);
    fleet.server(F).disk().spoilLastWrite();

    acceptTheLoss();
    recoverSectors();

    requireEditsInCopy(40);
  }

  private SimulatedBoard beginWithAHistory() {
    beginUnchecked(FleetLayout.of(6).withSmallSettings().withOrdinaryLog());
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    String[] large = {Ops.book("c", "B1", 0, 5), Ops.annotate("c", 700), Ops.cancel("c")};
    for (int i = 0; i < 40; i++) {
      fleet.runUntil(fleet.planner("ines").settling().via(F).submit(north, large)::isConfirmed);
    }
    return north;
  }

  private void requireEditsInCopy(int count) {
    String copy = status(A).keptCopies().get(0).board();
    for (long after = 0; after < count; after++) {
      Answer page = ask(new Request.History(copy, after, 1), A);
      Violation.require(
          page instanceof Answer.Edits found && found.events().size() == 1,
          "a kept copy has its history",
          "after %d: %s",
          after,
          page);
    }
  }

  private void recoverSectorsAfterALoss() {
    for (int i = 0; i < 40; i++) {
      assertThat(add("berth" + i, F)).isInstanceOf(Answer.Confirmed.class);
    }
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F);
    fleet.server(F).disk().spoilContent(0.8, 1);
    acceptTheLoss();
    assertThat(stateOf("north", F)).doesNotContain("berth39");
    recoverSectors();
  }

  private void acceptTheLoss() {
    fleet.restart(F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    await(() -> add("later", F) instanceof Answer.Confirmed);
  }

  private void recoverSectors() {
    fleet.crash(F);
    fleet.server(F).disk().recoverSectors();
    fleet.restart(F);
    fleet.runFor(AGES);
  }
}
