package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.backup.BackupArchive;
import tessera.backup.BackupCoverage;
import tessera.sim.fleet.SimulatedOperator;

/** Tests what one backup proves about another, although neither has a history. */
final class BackupProofTest extends NorthScenario {
  @Test
  void aLaterStateOfTheSameEraStandsInForAnEarlierOne() {
    beginWithNorthOn(6, D, E, F);
    BackupArchive first = backUp();
    confirmAddition("next", D);
    fleet.restart(D, E, F);
    fleet.runFor(AGES);
    BackupArchive second = backUp();

    assertThat(reasonToKeep(first, second)).isEmpty();
    assertThat(reasonToKeep(second, first)).get().asString().contains("later state");
    assertThat(second.manifest().origin().servers()).hasSize(6);
  }

  @Test
  void noneStandsInForOneFromBeforeALoss() {
    beginWithAnEditThatDMisses();
    BackupArchive before = backUp();
    loseEAndF();
    BackupArchive after = backUp();
    confirmAddition("next", D);

    assertThat(reasonToKeep(before, after)).get().asString().contains("another era");
    assertThat(reasonToKeep(after, backUp())).isEmpty();
  }

  @Test
  void norForOneThatALossHasOvertaken() {
    beginWithAnEditThatDMisses();
    var operator = new SimulatedOperator(fleet, 1);
    var afterTheCut = new ArrayList<Runnable>();
    List<BackupArchive> overtaken =
        BackupOfFleet.begin(
            (request, answer) -> {
              if (request instanceof BackupRequest.ListServers) {
                afterTheCut.add(() -> operator.ask(request, answer));
              } else {
                operator.ask(request, answer);
              }
            });
    fleet.runUntil(() -> !afterTheCut.isEmpty());
    loseEAndF();
    afterTheCut.forEach(Runnable::run);
    fleet.runUntil(() -> !overtaken.isEmpty());

    assertThat(reasonToKeep(overtaken.get(0).withoutHistory(), backUp()))
        .get()
        .asString()
        .contains("not known");
  }

  @Test
  void aKeptCopyStandsInForItselfUntilItIsDeleted() {
    beginWithAnEditThatDMisses();
    fleet.crash(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    confirmAddition("after", D);
    fleet.restart(E, F);
    fleet.runFor(AGES);
    BackupArchive first = backUp();

    assertThat(first.manifest().boards()).hasSizeGreaterThan(1);
    assertThat(reasonToKeep(first, backUp())).isEmpty();
    status(A).keptCopies().forEach(copy -> ask(new Command.Delete(copy.board()), A));
    fleet.runFor(AGES);
    assertThat(reasonToKeep(first, backUp())).get().asString().contains("recovered-");
  }

  @Test
  void aBoardThatIsWrittenOffIsListedUntilItIsDeleted() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("south", A, B, C);
    BackupArchive before = backUp();
    fleet.crash(D, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    BackupArchive after = backUp();

    assertThat(after.manifest().origin().writtenOff()).containsExactly("north");
    ask(new Command.Delete("north"), A);
    BackupArchive last = backUp();
    assertThat(last.manifest().origin().writtenOff()).isEmpty();
    assertThat(reasonToKeep(before, last)).get().asString().contains("board north");
  }

  private void beginWithAnEditThatDMisses() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(D));
    fleet.runFor(NOTICED);
    confirmAddition("missed", E);
  }

  private void loseEAndF() {
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    fleet.restart(E, F);
    fleet.runFor(AGES);
  }

  private BackupArchive backUp() {
    return BackupOfFleet.take(fleet).withoutHistory();
  }

  private Optional<String> reasonToKeep(BackupArchive older, BackupArchive newer) {
    return new BackupCoverage(newer, fleet.server(A).wallMillis())
        .reasonToKeep(older, Optional.empty());
  }
}
