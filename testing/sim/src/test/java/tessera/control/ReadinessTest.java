package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.control.survey.AuditCopies;
import tessera.sim.fleet.SimulatedBoard;

/** A server with a new disk is ready only once it is safe to replace the next disk. */
final class ReadinessTest extends FleetScenario {
  @ParameterizedTest
  @ValueSource(ints = {3, 64})
  void anEmptyServerNeedsTheBoardThatItIsLeaving(int keepers) {
    begin(1, 6, keepers);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.network().cut(F, D);
    fleet.network().cut(F, E);
    fleet.wipe(D);
    order(new Command.Drain(D), A);
    fleet.runFor(ofSeconds(1));

    fleet.restart(D);
    fleet.runFor(ofSeconds(5));
    assertThat(isReady(D)).isFalse();

    fleet.heal();
    awaitRoster(north, 3, D);
    fleet.runUntil(() -> isReady(D));
  }

  @Test
  void aServerThatIsCutOffIsNotReadyUntilItIsBack() {
    begin(2, 3);
    makeBoards(2);

    fleet.isolate(C);
    fleet.runFor(ofSeconds(20));

    assertThat(List.of(A, B, C)).filteredOn(this::isReady).containsExactly(A, B);
    fleet.heal();
    fleet.runUntil(() -> isReady(C));
  }

  @Test
  void emptyServersAreNotReadyWhileASoleSurvivorHasTheOnlyCopy() {
    begin(2, 3);
    List<SimulatedBoard> boards = makeBoards(5);
    fleet.wipe(B, C);
    fleet.restart(B, C);
    fleet.runFor(ofSeconds(4));

    fleet.order(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, true), A, 5);
    fleet.runUntil(() -> isReady(B) && isReady(C));

    assertThat(boards).allMatch(board -> board.isOn(B) && board.isOn(C));
    assertThat(boards).allMatch(board -> board.roster().size() == 3);
  }

  /** With three keepers, the board is no longer in the empty server's part of the directory. */
  @ParameterizedTest
  @ValueSource(ints = {3, 64})
  void anEmptyServerWaitsUntilABoardThatWentOnWithoutItHasGrownAgain(int keepers) {
    begin(3, 7, keepers);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.wipe(E, F);
    fleet.runFor(ofSeconds(3));
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    fleet.runUntil(() -> recordedRoster("north").equals(List.of(D)));
    fleet.isolate(D);

    // The second start shows that the server remembers that its disk is new.
    for (int start = 0; start < 2; start++) {
      fleet.restart(E, G);
      fleet.runFor(ofSeconds(4));
      assertThat(isReady(E)).isFalse();
      assertThat(isReady(G)).as("a server that has kept its disk is ready").isTrue();
    }

    fleet.heal();
    fleet.runUntil(() -> isReady(E));
    assertThat(north.roster().size() == 3 || north.roster().contains(E)).isTrue();
  }

  /** A disk that is old or damaged may have lost as much as one that is new. */
  @ParameterizedTest
  @ValueSource(ints = {3, 64})
  void aServerWhoseCopyWasDeclaredLostWaitsUntilTheBoardHasGrownAgain(int keepers) {
    begin(4, 7, keepers);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.runFor(ofSeconds(1));
    fleet.crash(E, F);
    fleet.runFor(ofSeconds(3));
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    fleet.runUntil(() -> recordedRoster("north").equals(List.of(D)));
    fleet.isolate(D);

    for (int start = 0; start < 2; start++) {
      fleet.restart(E);
      for (int i = 0; i < 200; i++) {
        fleet.runFor(ofMillis(20));
        assertThat(isReady(E)).as("after %d ms of start %d", 20 * i, start).isFalse();
      }
    }

    fleet.heal();
    fleet.runUntil(() -> isReady(E));
    assertThat(north.roster().size() == 3 || north.roster().contains(E)).isTrue();
  }

  /** An excerpt has only the first board that lacks copies, unless the others concern it. */
  @Test
  void aServerWithAnExcerptIsNotReadyForAMomentIfAnotherBoardLacksCopiesToo() {
    begin(4, 9, 3);
    fleet.createBoard("east", D, G, H);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(ofSeconds(1));
    fleet.crash(E, F, G, H);
    fleet.runFor(ofSeconds(3));
    order(new Command.AcceptLoss(List.of(E, F, G, H), Command.ALL_BOARDS, true), A);
    fleet.runUntil(
        () -> recordedRoster("north").equals(List.of(D)) && recordedRoster("east").size() == 1);
    fleet.isolate(D);

    for (int start = 0; start < 2; start++) {
      fleet.restart(E);
      for (int i = 0; i < 400; i++) {
        fleet.runFor(ofMillis(10));
        assertThat(isReady(E)).as("after %d ms of start %d", 10 * i, start).isFalse();
      }
    }
  }

  private List<ServerId> recordedRoster(String name) {
    var board = fleet.server(A).directory().board(name);
    return board == null ? List.of() : board.roster().servers();
  }

  private boolean isReady(ServerId server) {
    return fleet.server(server).isReady();
  }

  @Test
  void aNewDiskWaitsForTheAuditLog() {
    begin(1, 4);
    var audit = new SlowAuditCopies();
    fleet.wipe(D);
    fleet.restart(D);
    fleet.server(D).node(0).useAuditCopies(audit);
    fleet.runFor(CALM);
    order(new Command.Drain(D), A);
    fleet.runFor(CALM);
    assertThat(fleet.server(D).isReady()).isFalse();
    assertThat(status(A).cleared()).isEmpty();

    audit.areMade = true;
    fleet.server(D).inNextTurn(audit.listener);
    fleet.runFor(CALM);

    assertThat(fleet.server(D).isReady()).isTrue();
    assertThat(status(A).cleared()).containsExactly(D);
  }

  private static final class SlowAuditCopies implements AuditCopies {
    boolean areMade;
    Runnable listener = () -> {};

    @Override
    public boolean areRefilled(Runnable onRefilled) {
      listener = onRefilled;
      return areMade;
    }

    @Override
    public boolean arePassedOn() {
      return areMade;
    }
  }
}
