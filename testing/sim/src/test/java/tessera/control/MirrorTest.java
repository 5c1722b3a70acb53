package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/** Tests routing when the directory is down, has moved, or is far away. */
class MirrorTest extends FleetScenario {
  @Test
  void withTheDirectoryDownARestartedServerStillReachesABoardThatFailsOver() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.crash(A, B, C, D);
    fleet.restart(G);

    Submission edit =
        fleet
            .planner("ines")
            .via(G)
            .withTimeout(Duration.ofSeconds(5))
            .withAttempts(1)
            .submit(board);
    fleet.runUntil(edit::isAnswered);
    assertThat(edit.isConfirmed()).isTrue();
    Report.Fleet status = status(G);
    assertThat(status.silent()).containsExactly(A, B, C, D);
    assertThat(status.troubles())
        .containsExactly(
            new Report.Trouble(
                    ".directory", "no_majority", List.of(A, B, C), List.of("A", "B", "C"))
                .unlessItWorksOn(List.of(A, B, C)));
  }

  @Test
  void aServerWhoseMirrorKnowsOnlyFormerMembersStillTakesAnEditAndAWatch() {
    begin(2, 10);
    var board = fleet.createBoard("north", D, E, F);
    ServerId stale = fleet.serverIds().get(9);
    order(new Command.Drain(stale), stale);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(stale);
    Stream.of(D, E, F).forEach(server -> order(new Command.Drain(server), A));
    awaitRoster(board, 3, D, E, F);
    assertThat(board.roster()).containsExactlyInAnyOrder(G, H, I);

    Stream.of(A, B, C).forEach(seed -> fleet.network().delay(seed, stale, 30_000_000));
    fleet.restart(stale);
    SimulatedClient planner =
        fleet.planner("ines").via(stale).withTimeout(Duration.ofSeconds(5)).withAttempts(1);
    Submission edit = planner.submit(board);
    var watch = planner.watch(board);
    fleet.runUntil(edit::isAnswered);

    assertThat(edit.isConfirmed()).isTrue();
    fleet.runUntil(watch::isUpToDate);
  }

  @Test
  void serversRestartAndRejoinAfterTheDirectoryHasLeftTheSeeds() {
    var board = moveTheDirectoryOffTheSeeds();

    fleet.crash(A, B, C);
    fleet.restart(D, E, F, G);
    await(() -> fleet.server(G).isReady());
    confirm(board, G);

    fleet.wipe(G);
    fleet.restart(C, G);
    await(() -> fleet.server(G).isReady());
  }

  @Test
  void aFormerSeedWhoseOldDiskShowsTheDirectoryOnTheSeedsFindsItThroughThem() {
    begin(4, 6);
    fleet.runFor(Duration.ofSeconds(2));
    var image = fleet.server(A).image();
    Stream.of(A, B, C).forEach(seed -> order(new Command.Drain(seed), D));
    await(() -> replicasOn(A) + replicasOn(B) + replicasOn(C) == 0);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.server(A).restoreDisk(image);
    fleet.restart(A);

    await(() -> fleet.server(A).isReady());
    assertThat(status(A).directory()).containsExactlyInAnyOrder(D, E, F);
  }

  /** Seed 1014603. No seed knows where the directory is, but B knows of servers that do. */
  @Test
  void theOnlySeedWithAMirrorFindsTheDirectoryThroughTheOtherServersInIt() {
    begin(6, 6);
    fleet.runFor(Duration.ofSeconds(2));
    fleet.crash(B);
    for (ServerId seed : List.of(B, A, C)) {
      order(new Command.Drain(seed), D);
      awaitRoster(fleet.directory(), 3, seed);
    }
    await(() -> replicasOn(A) + replicasOn(C) == 0);

    fleet.restart(B);
    fleet.runUntil(() -> replicasOn(B) == 0);
    fleet.wipe(A, C);
    fleet.restart(A, C);

    await(() -> Stream.of(A, B, C).allMatch(seed -> fleet.server(seed).isReady()));
    assertThat(status(A).directory()).containsExactlyInAnyOrder(D, E, F);
  }

  @Test
  void formerSeedsThatWereWipedFoundNoSecondCluster() {
    moveTheDirectoryOffTheSeeds();
    fleet.wipe(C);
    fleet.restart(C);
    await(() -> fleet.server(C).isReady());

    fleet.wipe(A, B);
    fleet.restart(A, B);

    assertThat(ask(new Request.FoundCluster(), A)).isEqualTo(new Answer.Created(false));
    assertThat(fleet.server(A).placement().next()).containsOnlyKeys("north");
    assertThat(replicasOn(A) + replicasOn(B) + replicasOn(C)).isZero();
  }

  @Test
  void mirrorsAreFedAlongATreeThatClosesOverADeadServer() {
    begin(5, 26);
    fleet.runFor(Duration.ofSeconds(2));
    List<SimulatedServer> parents =
        fleet.servers().stream().filter(server -> server.metric("mirrors_fed") > 0).toList();
    assertThat(parents).allMatch(server -> server.metric("mirrors_fed") <= 4);
    assertThat(parents.stream().mapToLong(server -> server.metric("mirrors_fed")).sum())
        .isGreaterThanOrEqualTo(11);

    fleet.crash(parents.get(0).id());
    makeBoards(1);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(fleet.servers())
        .filteredOn(SimulatedServer::isUp)
        .allMatch(server -> server.placement().next().containsKey("b0"));
    assertThat(status(B).silent()).containsExactly(parents.get(0).id());
  }

  private SimulatedBoard moveTheDirectoryOffTheSeeds() {
    begin(3, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(G), D);
    Stream.of(A, B, C).forEach(seed -> order(new Command.Drain(seed), D));
    await(() -> replicasOn(A) + replicasOn(B) + replicasOn(C) == 0);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(status(G).directory()).containsExactlyInAnyOrder(D, E, F);
    return board;
  }

  @Test
  void manyBoardsAreListedInSlicesThatLeaveNoneOut() {
    begin(9, 3);
    makeBoards(600);
    fleet.runFor(Duration.ofSeconds(1));
    var rosters = new ArrayList<Integer>();
    var replicas = new ArrayList<Integer>();

    fleet.server(A).placement().forEachRemaining(slice -> rosters.add(slice.size()));
    fleet.server(A).service().replicas().forEachRemaining(slice -> replicas.add(slice.size()));

    // The directory is first in both, and is not listed.
    assertThat(rosters).containsExactly(511, 89).isEqualTo(replicas);
  }
}
