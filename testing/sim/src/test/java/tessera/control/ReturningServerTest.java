package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_SERVER;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Report.Adoption.Effect;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;

/** Tests how a server that has missed the directory's recovery gets into the new directory. */
class ReturningServerTest extends TwoDirectoriesScenario {
  @Test
  void itJoinsByItselfIfThatChangesNoBoard() {
    beginWithNorthOn(6, D, E, F);
    recoverDirectoryWithout(A, B, F);
    confirm("after", D);

    fleet.restart(A, F);
    fleet.runFor(AGES);
    fleet.restart(B);
    fleet.runFor(AGES);

    assertReunitedWith("before", "after");
    assertThat(fleet.servers()).allMatch(server -> server.isReady());
    assertThat(status(A).keptCopies()).isEmpty();
  }

  @Test
  void itJoinsByItselfIfItsReplicaOfARecoveredBoardIsEmpty() {
    beginWithNorthOn(6, D, E, F);
    fleet.crash(E, F);
    fleet.wipe(F);
    fleet.restart(F);
    fleet.runUntil(() -> fleet.boards().get(0).isOn(F));
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    assertThat(fleet.boards().get(0).on(F).replica().group().hasEmptyLog()).isTrue();
    recoverDirectoryWithout(A, B, E, F);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), C);
    confirm("after", D);

    fleet.network().heal();
    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(isFenced(F)).isFalse();
    assertThat(stateVia(F)).contains("before", "after");
    assertThat(status(F).keptCopies()).isEmpty();
  }

  @Test
  void itDoesNotJoinADirectoryOfOneMember() {
    beginUnchecked(FleetLayout.of(3));
    recoverDirectoryWithout(A, B);

    fleet.restart(A);
    fleet.runFor(AGES);

    assertThat(isFenced(A)).isTrue();
    assertThat(effectsOfAdopting(A, false)).isEmpty();
    adopt(List.of(A), C);
    assertThat(fleet.server(A).isReady()).isTrue();
  }

  @Test
  void itWaitsForTheOperatorIfItsReplicaWouldFreezeAndADryRunChangesNothing() {
    beginWithNorthOn(6, D, E, F);
    recoverDirectoryWithout(A, B, E, F);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), C);
    confirm("after", D);
    fleet.restart(F);
    fleet.runFor(AGES);

    assertThat(effectsOfAdopting(F, false)).containsExactly(new Effect(F, "north", "frozen"));
    fleet.runFor(AGES);

    assertOnlyTheseServe(List.of(C, D), "after");
    adopt(List.of(F), D);
    assertThat(stateVia(F)).contains("after");
    adopt(List.of(F), D);
  }

  /** The survivor's copy of the directory is from before the board's loss, which G knows. */
  @Test
  void itsLaterEraGoesOnIfTheBoardDoesNotWorkHere() {
    leaveALaterEraWithG();

    assertThat(effectsOfAdopting(G, false)).containsExactly(new Effect(G, "north", "supersedes"));
    adopt(List.of(G), C);
    vouchFor(G);

    assertThat(stateVia(C)).contains("before", "later era");
  }

  @Test
  void itsLaterEraReplacesNoWorkingBoardAndIsSetAsideOnRequest() {
    leaveALaterEraWithG();
    fleet.crash(G);
    fleet.restart(E, F);
    fleet.runFor(AGES);
    vouchFor(E, F);
    confirm("earlier era", C);
    fleet.restart(G);
    fleet.runFor(AGES);

    assertTurnedDown(
        new Command.AdoptServers(List.of(G), false, true), C, NOT_POSSIBLE, "--set-aside");
    assertFenced(List.of(G));
    assertThat(effectsOfAdopting(G, true)).containsExactly(new Effect(G, "north", "set_aside"));
    order(new Command.AdoptServers(List.of(G), true, true), C);
    fleet.runFor(AGES);

    assertThat(stateVia(G)).contains("earlier era").doesNotContain("later era");
    assertConfirmedEditsAreKept(C);
  }

  @Test
  void aLaterEraIsNotSetAsideIfTheBoardHasNoOtherCopy() {
    leaveALaterEraWithG();
    fleet.restart(A, B, E, F);
    fleet.runFor(AGES);

    Answer answer = ask(new Command.AdoptServers(List.of(A, B, E, F, G), true, true), C);
    fleet.runFor(AGES);

    assertThat(((Report.Adoption) answer).effects()).contains(new Effect(G, "north", "supersedes"));
    vouchFor(G);
    assertThat(stateVia(C)).contains("before", "later era");
  }

  @Test
  void itsEraIsNotSetAsideWhileItImportsItsHistory() {
    leaveALaterEraWithG();
    fleet.crash(G);
    fleet.restart(E, F);
    fleet.runFor(AGES);
    vouchFor(E, F);
    fleet.restart(G);
    fleet.runFor(AGES);
    var adoption = new Command.AdoptServers(List.of(G), true, true);

    fleet.server(G).replicas().forEach(replica -> replica.setImporting(true));
    ask(adoption, C);
    assertThat(fleet.server(G).metric("set_aside_lost_copies")).isZero();

    fleet.server(G).replicas().forEach(replica -> replica.setImporting(false));
    order(adoption, C);
    assertThat(fleet.server(G).metric("set_aside_lost_copies")).isPositive();
  }

  /** G's mirror has the board as deleted or as closing, and G has no copy, so it joins at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsNewsOfADeletionEndsNoBoardThatHasGoneOnHere(boolean hasEnded) {
    beginWithNorthOn(7, D, E, F);
    fleet.network().partition(List.of(C, D));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C, D), C);
    confirm("after", D);
    beginAsking(new Command.Delete("north"), A);
    fleet.runUntil(
        () -> {
          BoardEntry north = fleet.server(G).directory().board("north");
          return north == null || (!hasEnded && north.isClosing());
        });
    fleet.crash(A, B, E, F, G);

    fleet.network().heal();
    fleet.restart(G);
    fleet.runFor(AGES.multipliedBy(2));

    assertThat(stateVia(G)).contains("after");
  }

  @Test
  void noServerIsAdoptedUnlessAllThatAreNamedAnswer() {
    beginUnchecked(FleetLayout.of(3));
    recoverDirectoryWithout(A, B);
    fleet.restart(A);
    fleet.runFor(AGES);

    assertThat(ask(new Command.AdoptServers(List.of(A, B), false, true), C))
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.message()).contains("B does not answer"));
    assertTurnedDown(new Command.AdoptServers(List.of(A, G), false, true), C, NO_SUCH_SERVER, "G");

    fleet.runFor(NOTICED);
    assertThat(isFenced(A)).isTrue();
  }

  /** Returns with C and D in a recovered directory, G fenced, and all others down. */
  private void leaveALaterEraWithG() {
    beginWithNorthOn(7, E, F, G);
    fleet.crash(C, D, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    confirm("later era", G);
    fleet.crash(A, B, G);
    fleet.restart(C, D);
    fleet.runFor(NOTICED);
    recoverDirectoryWithout(A, B, E, F, G);
    fleet.restart(G);
    fleet.runFor(AGES);
    assertThat(isFenced(G)).isTrue();
  }

  private List<Effect> effectsOfAdopting(ServerId server, boolean setsAside) {
    Answer answer = ask(new Command.AdoptServers(List.of(server), setsAside, false), C);
    assertThat(answer).isInstanceOf(Report.Adoption.class);
    return ((Report.Adoption) answer).effects();
  }

  private void beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    fleet.createBoard("north", roster);
    confirm("before", roster[0]);
    fleet.runFor(NOTICED);
  }

  private void recoverDirectoryWithout(ServerId... lost) {
    fleet.runFor(NOTICED);
    fleet.crash(lost);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(lost), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);
  }
}
