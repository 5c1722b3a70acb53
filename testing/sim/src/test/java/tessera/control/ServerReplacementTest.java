package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;

/** Tests how the fleet replaces failed servers without an operator. */
class ServerReplacementTest extends FleetScenario {
  @Test
  void aDiskThatIsLostJustAsANewcomerIsLetInStallsNothing() {
    begin(11, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.runFor(Duration.ofSeconds(1));
    long proposed = fleet.server(D).metric("views_proposed_total");
    fleet.planner("admin").send(new Command.Resize("north", 4), A);
    fleet.runUntil(() -> fleet.server(D).metric("views_proposed_total") > proposed);

    ServerId newcomer = Stream.of(A, B, C, G).filter(board::isOn).findFirst().orElseThrow();
    fleet.pause(newcomer);
    fleet.runFor(Duration.ofMillis(60));
    fleet.wipe(E);
    fleet.restart(E, newcomer);

    confirm(board, D);
    awaitRoster(board, 4);
  }

  /** Seed 17265. An idle server does not notice that its disk has stalled until it writes. */
  @Test
  void aNewcomerWhoseDiskHasAlreadyStalledIsNotAdmitted() {
    begin(12, 5);
    var board = fleet.createBoard("north", A, B, C);
    confirm(board, A);
    fleet.crash(C);
    fleet.runFor(Duration.ofSeconds(3));
    Stream.of(D, E).forEach(spare -> fleet.server(spare).stallDisk(true));

    order(new Command.Resize("north", 4), A);
    fleet.runUntil(() -> Stream.of(D, E).anyMatch(id -> board.isOn(id) && board.on(id).seq() > 0));
    fleet.runFor(Duration.ofSeconds(3));

    confirm(board, A);
    assertThat(board.roster()).containsExactlyInAnyOrder(A, B, C);

    fleet.heal();
    awaitRoster(board, 4);
  }

  @Test
  void aSeedThatStaysDeadIsReplacedInItsBoardsAndInTheDirectory() {
    begin(1, 9);
    List<SimulatedBoard> boards = makeBoards(12);

    fleet.crash(A);
    fleet.runFor(REPLACE_AFTER);
    assertThat(boards).anyMatch(board -> board.roster().contains(A));
    assertThat(status(B).changes())
        .singleElement()
        .extracting(Report.Progress::kind)
        .isEqualTo("replace");

    boards.forEach(board -> awaitRoster(board, 3, A));
    await(() -> status(B).changes().isEmpty());
    assertThat(status(B).directory()).hasSize(3).containsAnyOf(D, G).doesNotContain(A);
  }

  @Test
  void aRepairGoesOnWhenTheDirectorysSequencerDiesInTheMiddle() {
    begin(2, 9);
    List<SimulatedBoard> boards = makeBoards(12);
    fleet.crash(E);
    await(
        () ->
            boards.stream().anyMatch(board -> board.roster().size() == 4)
                || !status(B).moves().isEmpty());

    fleet.restart(fleet.directory().sequencer().orElseThrow());

    boards.forEach(board -> awaitRoster(board, 3, E));
  }

  @Test
  void theLossOfAZoneStopsNoBoardAndStartsNoRepair() {
    begin(3, 9);
    List<SimulatedBoard> boards = makeBoards(12);
    List<List<ServerId>> rosters = boards.stream().map(SimulatedBoard::roster).toList();

    fleet.crash(A, D, G);
    fleet.runFor(REPLACE_AFTER.multipliedBy(3));

    boards.forEach(board -> confirm(board, B));
    assertThat(boards).map(SimulatedBoard::roster).isEqualTo(rosters);
    assertThat(status(B).repairPaused()).isTrue();
    assertThat(status(B).troubles()).isEmpty();
  }

  @Test
  void aServerThatOneNeighbourCannotReachIsNotReplaced() {
    begin(4, 6);
    List<SimulatedBoard> boards = makeBoards(6);
    List<List<ServerId>> rosters = boards.stream().map(SimulatedBoard::roster).toList();

    fleet.network().cut(D, E);
    fleet.runFor(REPLACE_AFTER.multipliedBy(5));

    assertThat(boards).map(SimulatedBoard::roster).isEqualTo(rosters);
  }

  @Test
  void boardsSpreadOntoNewServersOnceTheFleetIsCalm() {
    begin(5, 6, D, E, F);
    List<SimulatedBoard> boards = makeBoards(12);
    fleet.runFor(CALM.multipliedBy(2));
    boards.subList(0, 4).forEach(board -> keepEditing(board, A));

    fleet.restart(D, E, F);
    fleet.runFor(CALM.minusSeconds(1));
    assertThat(replicasOn(D) + replicasOn(E) + replicasOn(F)).isZero();
    await(
        () -> replicasOn(F) > 0 && fleet.serverIds().stream().allMatch(id -> replicasOn(id) <= 7));

    assertNoEditFailed();
    assertThat(status(A).directory()).containsExactly(A, B, C);
  }
}
