package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.log.Log;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.OfflineLog;
import tessera.sim.world.SimulatedArchive.ReadErrors;
import tessera.sim.world.SimulatedDisk;

final class RecoveredSectorsAfterLossTest extends TwoSidesScenario {
  @Test
  void theEditsThatTheSurvivorCouldNotReadBecomeAKeptCopy() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);

    recoverSectorsAfterALoss();

    assertThat(keptStatesOf("north", A)).singleElement().asString().contains("berth39");
  }

  @Test
  void alsoIfFurtherSectorsHaveFailedInTheNewEra() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    loseEditsToBadSectors();

    fleet.crash(F);
    fleet.server(F).disk().spoilLastWrite();
    fleet.restart(F);
    fleet.runFor(NOTICED);
    recoverSectors();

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
  void alsoIfOnlyTheLastWriteWasUnreadable() {
    spoilTheSurvivorsLastWrite(beginWithAHistory());

    acceptTheLoss();
    recoverSectors();

    requireEditsInCopy(40);
  }

  @Test
  void alsoIfThatWriteWasOneOfTheFrontLog() {
    FleetLayout layout = FleetLayout.of(6).withSmallSettings().withOrdinaryLog();
    fleet = SimulatedFleet.unchecked(SimulatedFleet.worldWithFrontLogs(2), layout);
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.createBoard("north", D, E, F);
    fleet.crash(D);
    await(() -> add("first", F) instanceof Answer.Confirmed);
    for (int i = 0; i < 40; i++) {
      assertThat(add("berth" + i, F)).isInstanceOf(Answer.Confirmed.class);
    }
    fleet.crash(E, F);
    SimulatedDisk front = fleet.server(F).folder().front().orElseThrow();
    front.spoilContent(0.9, 1);
    acceptTheLoss();
    assertThat(stateOf("north", F)).doesNotContain("berth39");

    front.recoverSectors();
    recoverSectors();

    assertThat(keptStatesOf("north", A)).singleElement().asString().contains("berth39");
    requireEditsInCopy(41);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 20, 100, 1_000})
  void theBoardKeepsItsOwnHistoryThroughARestartWhileItCopiesThat(int millis) {
    spoilTheSurvivorsLastWrite(beginWithAHistory());
    acceptTheLoss();

    fleet.runFor(Duration.ofMillis(millis));
    fleet.restart(F);
    fleet.runFor(NOTICED);
    ask(new Command.Vouch(List.of(F), "north", true), A);
    fleet.runFor(AGES);
    requireEditsIn("north", 40);
    recoverSectors();
    ask(new Command.Vouch(List.of(F), "north", true), A);
    fleet.runFor(AGES);

    requireEditsIn("north", 40);
    requireEditsInCopy(40);
  }

  @Test
  void theBoardTakesItsHistoryBackFromACopyThatGotItBeforeItWasCopied() {
    acceptTheLossBeforeTheHistoryCanBeCopied();

    fleet.crash(F);
    fleet.server(F).disk().archive().setReadErrors(ReadErrors.NONE);
    recoverSectors();
    ask(new Command.Vouch(List.of(F), "north", true), A);
    fleet.runFor(AGES.multipliedBy(4));

    requireEditsIn("north", 40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorThatIsLostBeforeItHasCopiedItsHistoryKeepsThat(boolean doSectorsRecover) {
    acceptTheLossBeforeTheHistoryCanBeCopied();
    await(() -> roster().size() > 1);
    fleet.runFor(NOTICED);
    List<ServerId> others = roster().stream().filter(it -> !it.equals(F)).toList();
    List<ServerId> lost = Stream.concat(Stream.of(F), others.stream().skip(1)).toList();
    fleet.network().partition(lost);
    fleet.runFor(AGES);
    order(new Command.AcceptLoss(lost, "north", true), others.get(0));
    fleet.runFor(AGES);

    fleet.network().heal();
    fleet.runFor(AGES);
    fleet.crash(F);
    fleet.server(F).disk().archive().setReadErrors(ReadErrors.NONE);
    if (doSectorsRecover) {
      recoverSectors();
    } else {
      fleet.restart(F);
    }
    fleet.runFor(Duration.ofMinutes(20));

    requireEditsIn("north", 40);
  }

  private List<ServerId> roster() {
    return requireNonNull(fleet.server(A).directory().board("north")).roster().servers();
  }

  private void acceptTheLossBeforeTheHistoryCanBeCopied() {
    SimulatedBoard north = beginWithAHistory();
    fleet.runFor(Duration.ofMinutes(2)); // The history is then in files.
    spoilTheSurvivorsLastWrite(north);
    fleet.restart(F);
    fleet.runFor(NOTICED);
    fleet.server(F).disk().archive().setReadErrors(ReadErrors.ALL);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    await(() -> add("later", F) instanceof Answer.Confirmed);
  }

  private void spoilTheSurvivorsLastWrite(SimulatedBoard north) {
    fleet.crash(D);
    await(() -> add("first", F) instanceof Answer.Confirmed);
    fleet.runFor(NOTICED);
    fleet.runUntil(fleet.planner("ines").via(F).submit(north)::isConfirmed);
    fleet.crash(E, F);
    fleet.server(F).disk().spoilTornWrite(); // A checkpoint may have followed the edit at once.
    fleet.server(F).disk().spoilLastSyncedWrite();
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
    requireEditsIn(status(A).keptCopies().get(0).board(), count);
  }

  private void requireEditsIn(String board, int count) {
    for (long after = 0; after < count; after++) {
      Answer page = ask(new Request.History(board, after, 1), A);
      Violation.require(
          page instanceof Answer.Edits found && found.events().size() == 1,
          "a board and its kept copy have their history",
          "%s after %d: %s",
          board,
          after,
          page);
    }
  }

  private void recoverSectorsAfterALoss() {
    loseEditsToBadSectors();
    recoverSectors();
  }

  private void loseEditsToBadSectors() {
    for (int i = 0; i < 40; i++) {
      assertThat(add("berth" + i, F)).isInstanceOf(Answer.Confirmed.class);
      fleet.runFor(Duration.ofMillis(200)); // So each has a batch of its own.
    }
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F);
    fleet.server(F).disk().spoilContent(0.8, 1);
    acceptTheLoss();
    assertThat(stateOf("north", F)).doesNotContain("berth39");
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
