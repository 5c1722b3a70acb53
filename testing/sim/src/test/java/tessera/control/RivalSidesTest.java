package tessera.control;

import static java.util.Objects.requireNonNull;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.group.api.Roster;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.ObservedReplica;

/** The meetings of two sides that went wrong in random runs. */
class RivalSidesTest extends TwoDirectoriesScenario {
  private static final FleetSettings HASTY =
      new FleetSettings(NOTICED.toNanos() / 2, NOTICED.toNanos() / 3);

  @Test
  void aSurvivorThatHasGrownIsNotOverruledForAStatusFromWhenItWasAlone() {
    beginWithNorthOnTheSeeds(6);
    fleet.network().partition(List.of(C, D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, F), Command.ALL_BOARDS, true), C);
    order(new Command.Drain(C), A);
    fleet.runFor(AGES);
    confirm("chosen", C);
    confirm("working", A);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(List.of(A, B, F), C);
    assertReunitedWith("before", "chosen");
  }

  /** D's side lost F by its first command, and its roster only remembers the second. */
  @Test
  void aSoleSurvivorIsNotOverruledByASideThatHasAcceptedTwoLosses() {
    beginUnchecked(FleetLayout.of(8));
    SimulatedBoard board = fleet.createBoard("north", D, E, F, G, H);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(E, H);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F, H), "north", true), D);
    fleet.runFor(NOTICED);
    fleet.crash(G);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F, G, H), "north", true), D);
    fleet.restart(G);
    await(() -> board.on(D).replica().group().roster().size() > 1);
    goOnWithout(allBut(F), F);
    confirm("chosen", F);

    fleet.network().repair(D, F);
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.restart(E, H);
    fleet.runFor(AGES);

    assertFenced(List.of(F));
    adopt(allBut(F), F);
    assertReunitedWith("before", "chosen");
  }

  /**
   * D joins the first side, whose other servers are then fenced by C's before D is heard of again.
   */
  @Test
  void aSoleSurvivorIsNotOverruledByASideThatNeverHadIt() {
    beginWithNorthOnTheSeeds(5);
    fleet.network().partition(List.of(C, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, D), Command.ALL_BOARDS, true), C);
    order(new Command.Drain(C), A);
    fleet.runFor(AGES);
    await(() -> fleet.server(C).directory().roster().size() > 1);
    confirm("earlier", C);
    confirm("working", D);
    fleet.network().heal();
    fleet.network().partition(List.of(D));
    fleet.runFor(AGES);
    goOnWithout(allBut(D), D);
    confirm("chosen", D);

    fleet.network().repair(A, D);
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(allBut(D), D);
    assertReunitedWith("before", "working", "chosen");
  }

  /** A vouch chooses no side. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneReplicaYieldsToASoleSurvivorOnlyWhenItIsAdopted(boolean isVouchedFor) {
    beginWithNorthOnTheSeeds(4);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, D), Command.ALL_BOARDS, true), C);
    order(new Command.Drain(C), A);
    fleet.runFor(AGES);
    add("alone", C);
    add("working", A);

    // A hears from C before it misses the rest of its side.
    fleet.crash(B, D);
    fleet.network().heal();
    fleet.restart(C);
    fleet.runFor(NOTICED);
    if (isVouchedFor) {
      for (ObservedReplica replica : fleet.server(A).replicas()) {
        fleet.server(A).inNextTurn(replica.group()::vouch);
      }
    }
    fleet.runFor(AGES);

    assertFenced(List.of(A));
    vouchFor(C);
    adopt(List.of(A), C);
    assertThat(stateVia(A)).contains("alone").doesNotContain("working");
    assertConfirmedEditsAreKept(A);
  }

  /** D's watch of its own replica stalls while the seeds, which were out of reach, are avoided. */
  @Test
  void aServerWhoseRebuiltDirectoryIsGivenUpFollowsTheOtherOne() {
    beginUnchecked(FleetLayout.of(4).with(HASTY));
    fleet.network().partition(List.of(D));
    fleet.runFor(AGES);
    order(new Command.Drain(D), A);
    order(new Command.AcceptLoss(List.of(A, B, C), DirectoryApp.NAME, true), D);
    fleet.runFor(NOTICED);
    List<ServerId> listed =
        requireNonNull(fleet.server(D).directory().boardOf(DirectoryApp.GROUP)).involved();

    List<ServerId> reached = fleet.seeds().stream().filter(seed -> !listed.contains(seed)).toList();
    reached.forEach(seed -> fleet.network().repair(D, seed));
    fleet.runFor(AGES);
    adopt(List.of(D), reached.get(0));

    assertThat(fleet.server(D).directory().roster())
        .isEqualTo(fleet.server(A).directory().roster());
  }

  @Test
  void twoFormerMembersOfTheDirectoryDoNotOnlyWatchEachOther() {
    beginUnchecked(FleetLayout.of(4).with(HASTY));
    fleet.network().partition(List.of(A, C));
    fleet.pause(C);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(B, C, D), DirectoryApp.NAME, true), A);
    fleet.resume(C);
    fleet.runFor(AGES);
    order(new Command.AcceptLoss(List.of(A, C), DirectoryApp.NAME, true), B);
    fleet.runFor(AGES);

    fleet.network().heal();
    fleet.runFor(AGES);
    adopt(allBut(B), B);

    assertThat(status(A).directory()).hasSize(3).isEqualTo(status(B).directory());
  }

  /** Both directories are of one generation, and so count their edits from the same number. */
  @Test
  void aServerThatComesToAnotherSideOfTheSameEraRegistersThere() {
    beginWithNorthOnTheSeeds(4);
    order(new Command.Drain(D), A);
    fleet.crash(B);
    fleet.network().partition(List.of(C, D));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    goOnWithout(List.of(B, C, D), A);
    fleet.wipe(B);
    fleet.restart(D);
    fleet.runFor(AGES);
    for (int edits = 0; edits < 10; edits++) {
      fleet.restart(B); // Each registration raises the seq of A's side.
      await(fleet.server(B).service()::isReady);
    }

    fleet.crash(C);
    fleet.network().heal();
    fleet.runFor(AGES);
    adopt(List.of(D), A);

    assertThat(fleet.server(D).isReady()).isTrue();
    assertThat(fleet.server(D).identity().cluster())
        .isEqualTo(fleet.server(A).identity().cluster());
  }

  /** C recovers the directory once, and B twice. A shows C the side in between. */
  @Test
  void aServerThatIsAlreadyFencedStillMeetsALaterSide() {
    beginWithNorthOnTheSeeds(3);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.network().partition(List.of(C));
    fleet.restart(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(C), DirectoryApp.NAME, true), A);
    fleet.runFor(NOTICED);

    fleet.network().partition(List.of(B));
    fleet.network().repair(A, C);
    fleet.runFor(AGES);
    order(new Command.AcceptLoss(List.of(A, C), DirectoryApp.NAME, true), B);
    fleet.runFor(AGES);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(status(B).unadopted()).extracting(Report.Foreigner::name).containsExactly(A, C);
    assertFenced(List.of(A, B, C));
    adopt(List.of(A, C), B);
    assertReunitedWith("before");
    assertThat(status(B).directory()).hasSize(3);
  }

  @Test
  void twoSidesThatShareNoServerMeetWhileTheirSeedsAreDown() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(A, B, C);
    fleet.network().partition(List.of(F));
    fleet.restart(D, E);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B, C, F), D);
    confirm("first", D);
    goOnWithout(List.of(A, B, C, D, E), F);
    confirm("second", F);

    fleet.crash(D, E);
    fleet.network().heal();
    fleet.restart(D, E);
    fleet.runFor(AGES);

    assertFenced(List.of(F));
    adopt(List.of(D, E), F);
    assertThat(stateVia(D)).contains("second").doesNotContain("first");
    assertConfirmedEditsAreKept(D);
  }

  /** Each side of the directory records its own side of the board, and then stops. */
  @Test
  void twoSidesThatShareNoServerMeetWhileBothOfTheirDirectoriesAreDown() {
    beginUnchecked(FleetLayout.of(7));
    SimulatedBoard board = fleet.createBoard("north", D, E, F, G);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C, D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, F, G), Command.ALL_BOARDS, true), D);
    await(() -> Stream.of(D, E).allMatch(id -> hasRecordedLoss(id, board)));
    fleet.runFor(NOTICED);
    fleet.crash(C);
    order(new Command.AcceptLoss(List.of(C, D, E), "north", true), F);
    await(() -> Stream.of(F, G).allMatch(id -> hasRecordedLoss(id, board)));
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    fleet.restart(D, E, F, G); // That drops the notices which have waited on the links.
    fleet.runFor(AGES);
    confirm("first", D);
    confirm("second", F);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNeitherServes();
    assertThat(stateAtLeast(D)).contains("first");
    assertThat(stateAtLeast(F)).contains("second");
  }

  private boolean hasRecordedLoss(ServerId server, SimulatedBoard board) {
    Roster listed = requireNonNull(fleet.server(server).directory().board(board.name())).roster();
    return !listed.lost().isEmpty();
  }

  /** The board is not pinned, so that it can be moved and can grow. */
  private void beginWithNorthOnTheSeeds(int servers) {
    beginUnchecked(FleetLayout.of(3));
    SimulatedBoard board = fleet.requestBoard("north", 3, List.of());
    await(board::isCreated);
    while (fleet.servers().size() < servers) {
      await(fleet.addServer().service()::isReady);
    }
    add("before", A);
    fleet.runFor(NOTICED);
  }
}
