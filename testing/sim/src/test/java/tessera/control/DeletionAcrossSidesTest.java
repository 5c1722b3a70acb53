package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.fence.Adoptee;
import tessera.sim.fleet.FleetLayout;

/** Tests that a deletion ends only the era that it has sealed. */
final class DeletionAcrossSidesTest extends TwoDirectoriesScenario {
  @Test
  void aMemberThatMissedAnOrdinaryDeletionKeepsNoCopy() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(F);
    order(new Command.Delete("north"), A);

    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(replicasOn(F)).isZero();
    assertThat(status(A).keptCopies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEditsOfACutOffMajorityOutliveTheDeletion(boolean isWrittenOff) {
    beginWithNorthOn(6, D, E, F);
    List<ServerId> far = isWrittenOff ? List.of(D, E, F) : List.of(E, F);
    cutOff(far);
    order(new Command.AcceptLoss(far, "north", true), A);
    order(new Command.Delete("north"), A);
    confirm("unseen", E);
    fleet.runFor(AGES);

    healAndWait();

    assertThat(keptStatesOf("north", A)).hasSize(far.size()).allMatch(it -> it.contains("unseen"));
  }

  @Test
  void anAdoptionAnnouncesAndKeepsTheEditsOfABoardThatThisSideHasDeleted() {
    beginWithNorthOn(6, A, B, D);
    cutOff(List.of(A, B));
    goOnWithout(List.of(A, B), C);
    fleet.runFor(AGES);
    order(new Command.Delete("north"), C);
    confirm("unseen", A);
    healAndWait();

    var dryRun = (Report.Adoption) ask(new Command.AdoptServers(List.of(A, B), false, false), C);
    adopt(List.of(A, B), C);

    assertThat(dryRun.effects())
        .containsExactly(
            new Report.Adoption.Effect(A, "north", "set_aside"),
            new Report.Adoption.Effect(B, "north", "set_aside"));
    assertThat(keptStatesOf("north", C)).hasSize(2).allMatch(it -> it.contains("unseen"));
  }

  @Test
  void aWorkingBoardOutlivesItsWriteOffAndDeletionOnTheSideThatIsGivenUp() {
    beginWithNorthOn(5, C, D, E);
    cutOff(List.of(A, B));
    order(new Command.AcceptLoss(List.of(C, D, E), "north", true), A);
    order(new Command.Delete("north"), A);

    assertNorthOutlivesTheAdoptionOfAAndB();
  }

  @Test
  void aWorkingBoardOutlivesTheDeletionOfAnotherEraOnTheSideThatIsGivenUp() {
    beginWithNorthOn(5, A, D, E);
    cutOff(List.of(A, B));
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(AGES);
    order(new Command.Delete("north"), A);

    assertNorthOutlivesTheAdoptionOfAAndB();
  }

  /** A has yet to notice the cut, so its directory takes the order. */
  @Test
  void aWorkingBoardOutlivesAnOrderToDeleteThatNeverReachedIt() {
    beginWithNorthOn(5, C, D, E);
    fleet.network().partition(List.of(A, B));
    ask(new Command.Delete("north"), A);
    assertThat(fleet.server(A).directory().boards()).anyMatch(board -> board.isClosing());

    assertNorthOutlivesTheAdoptionOfAAndB();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFoundingThatOneSideAbandonedAndTheOtherEditedIsAnnouncedAndKept(boolean isOnlyLogged) {
    beginUnchecked(FleetLayout.of(5));
    List<ServerId> far = List.of(C, D, E);
    far.forEach(
        one ->
            far.stream()
                .filter(it -> !it.equals(one))
                .forEach(other -> fleet.network().cut(one, other)));
    fleet.attemptBoard("north", far);
    fleet.runUntil(() -> replicasOn(C) == 2 && replicasOn(D) == 1 && replicasOn(E) == 1);
    fleet.network().heal();
    cutOff(far);
    order(new Command.Delete("north"), A);
    recoverDirectoryFromC();
    confirm("unseen", C);
    fleet.runFor(NOTICED);
    if (isOnlyLogged) {
      fleet.crash(C, D, E);
    }
    fleet.network().heal();

    for (ServerId server : List.of(D, E, C)) {
      fleet.server(server).start();
      fleet.runFor(AGES);
      var dryRun =
          (Report.Adoption) ask(new Command.AdoptServers(List.of(server), false, false), A);
      assertThat(dryRun.effects())
          .containsExactly(new Report.Adoption.Effect(server, "north", "set_aside"));
      adopt(List.of(server), A);
    }

    assertThat(keptStatesOf("north", A)).anyMatch(it -> it.contains("unseen"));
  }

  @Test
  void anUneditedBoardThatWasWrittenOffReturnsWithAnyOfItsServers() {
    for (ServerId returning : List.of(D, E, F)) {
      beginUnchecked(FleetLayout.of(6));
      fleet.createBoard("north", D, E, F);
      fleet.runFor(NOTICED);
      fleet.crash(D, E, F);
      fleet.runFor(NOTICED);
      order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);

      fleet.restart(returning);
      fleet.runFor(AGES);

      assertThat(fleet.server(A).directory().board("north")).as("with %s", returning).isNotNull();
    }
  }

  @Test
  void anAdoptionAnnouncesADeletionByTheBoardsMajority() {
    beginWithNorthOn(5, A, B, D);
    cutOff(List.of(A, B));
    order(new Command.Delete("north"), A);
    recoverDirectoryFromC();
    healAndWait();

    var dryRun = (Report.Adoption) ask(new Command.AdoptServers(List.of(A), false, false), C);
    adopt(List.of(A), C);

    assertThat(dryRun.effects()).containsExactly(new Report.Adoption.Effect(A, "north", "deleted"));
    assertThat(fleet.server(C).directory().wasDeleted("north")).isTrue();
  }

  @Test
  void itAnnouncesThatDeletionBehindAFullPageOfLaterOnes() {
    beginUnchecked(FleetLayout.of(5).withOrdinaryLog());
    fleet.createBoard("north", A, B, D);
    for (int i = 0; i < Adoptee.MAX_SEALS; i++) {
      fleet.createBoard("b" + i, A, B, D);
      beginAsking(new Command.Delete("b" + i), A);
    }
    fleet.runFor(AGES);
    cutOff(List.of(A, B));
    order(new Command.Delete("north"), A);
    recoverDirectoryFromC();
    healAndWait();

    var dryRun = (Report.Adoption) ask(new Command.AdoptServers(List.of(A), false, false), C);

    assertThat(dryRun.effects()).containsExactly(new Report.Adoption.Effect(A, "north", "deleted"));
  }

  private void assertNorthOutlivesTheAdoptionOfAAndB() {
    recoverDirectoryFromC();
    confirm("late", D);
    healAndWait();
    var dryRun = (Report.Adoption) ask(new Command.AdoptServers(List.of(A, B), false, false), C);
    assertThat(dryRun.effects()).noneMatch(it -> it.effect().equals("deleted"));
    adopt(List.of(A, B), C);
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "late");
  }

  private void recoverDirectoryFromC() {
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);
  }

  private void beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    fleet.createBoard("north", roster);
    confirm("before", roster[0]);
    fleet.runFor(NOTICED);
  }

  private void cutOff(List<ServerId> side) {
    fleet.network().partition(side);
    fleet.runFor(NOTICED);
  }

  private void healAndWait() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }
}
