package tessera.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.FleetJson;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.log.Log;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;

/** Tests servers that restart with a heap that is too small for their boards, on D, E and F. */
final class UnopenedBoardTest {
  private static final long SMALL_BYTES = 3 << 20;
  private static final long LARGE_BYTES = 32 << 20;
  private static final int MIRROR_LEDGER = 1;

  private SimulatedFleet fleet = fleetWith(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void theSmallBoardsTakeEditsAndTheLargeOneLosesNothing(int lanes) {
    fleet = fleetWith(lanes);
    SimulatedBoard large = boardOf("large", 900);
    SimulatedBoard small = boardOf("small", 1);
    long seq = large.seq();

    restartWith(SMALL_BYTES, D, E, F);
    SimulatedClient planner = fleet.planner("ines").via(D).settling();
    for (int i = 0; i < 2_500; i++) { // The log goes round, and must carry the large board along.
      fleet.runUntil(planner.submit(small, Ops.annotate("c0", 4_000))::isConfirmed);
    }
    assertThat(isOpen(large)).isFalse();

    restartWith(LARGE_BYTES, D, E, F);
    fleet.runUntil(large::isCaughtUp);
    assertThat(large.on(D).seq()).isEqualTo(seq);
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aBoardIsOpenedOnceThereIsRoom(int lanes) {
    fleet = fleetWith(lanes);
    List<SimulatedBoard> boards =
        List.of("a", "b", "c", "d", "e", "f").stream().map(name -> boardOf(name, 110)).toList();
    restartWith(SMALL_BYTES, D);
    SimulatedBoard waiting = boards.stream().filter(it -> !isOpen(it)).findFirst().orElseThrow();
    fleet.runUntil(fleet.planner("ines").via(D).submit(waiting, Ops.cancel("c0"))::isConfirmed);

    for (SimulatedBoard other : boards) {
      if (!other.equals(waiting)) {
        fleet.runUntil(fleet.requestDeletion(other, A)::isFinal);
      }
    }

    fleet.settle();
    assertThat(waiting.on(D).seq()).isEqualTo(waiting.on(E).seq());
  }

  @Test
  void anAcceptedLossGoesOnFromACopyThatIsNotOpen() {
    SimulatedBoard large = boardOf("large", 900);
    restartWith(SMALL_BYTES, D);
    fleet.crash(E, F);
    fleet.runFor(ofSeconds(30));
    var loss = new Command.AcceptLoss(List.of(E, F), "large", true);

    assertThat(fleet.ask(new Command.AcceptLoss(List.of(E, F), "large", false), A))
        .isInstanceOf(Report.class)
        .asString()
        .containsPattern("from seq [1-9]");
    fleet.order(loss, A, 1);
    fleet.runFor(ofSeconds(30));
    assertThat(large.on(D).replica().group().logEra()).isZero();

    restartWith(LARGE_BYTES, D);
    fleet.ask(loss, A);
    fleet.runUntil(fleet.planner("ines").via(D).submit(large, Ops.cancel("c899"))::isConfirmed);
  }

  @Test
  void aBoardIsNotOpenedInRoomThatAnotherLaneIsFilling() {
    fleet = fleetWith(2);
    List<SimulatedBoard> boards =
        List.of("a", "b", "c", "d", "e", "f").stream().map(name -> boardOf(name, 110)).toList();
    restartWith(SMALL_BYTES, D);
    SimulatedBoard waiting = boards.stream().filter(it -> !isOpen(it)).findFirst().orElseThrow();
    // Simulated lanes never run at once, so this stands for one that is building a state.
    var opening = fleet.server(D).node(1).boards().heap().exactCount("opening boards");
    opening.add(SMALL_BYTES);

    boards.stream()
        .filter(other -> !other.equals(waiting))
        .forEach(other -> fleet.runUntil(fleet.requestDeletion(other, A)::isFinal));
    fleet.runFor(ofSeconds(20));
    assertThat(isOpen(waiting)).isFalse();

    opening.add(-SMALL_BYTES);
    fleet.runUntil(() -> isOpen(waiting));
  }

  @Test
  void theStatusBlamesOnlyTheMemoryAndShowsNoHash() {
    boardOf("large", 900);
    restartWith(SMALL_BYTES, D, E, F);

    assertThat(((Report.Fleet) fleet.ask(new Command.Status(), A)).troubles())
        .extracting(Report.Trouble::problem)
        .containsExactly("short_of_memory");
    assertThat(FleetJson.forClient((Report) fleet.ask(new Command.Describe("large"), A)))
        .asString()
        .contains("\"hash\":null")
        .doesNotContain("\"hash\":\"");
  }

  @Test
  void aRecoveredDirectoryDoesNotDenyAnUnopenedBoardThatNoMirrorLists() {
    fleet.foundCluster();
    fleet.runFor(ofSeconds(5));
    fleet.crash(C);
    boardOf("large", 900);
    fleet.runFor(ofSeconds(5));
    fleet.wipe(A, B, E, F);
    Log log = fleet.server(D).node(0).stack().log();
    fleet.server(D).inNextTurn(() -> log.ledger(Log.Namespace.SERVER, MIRROR_LEDGER).erase());
    restartWith(SMALL_BYTES, D);
    fleet.restart(C);
    fleet.runFor(ofSeconds(3));
    fleet.order(new Command.AcceptLoss(List.of(A, B, E, F), ".directory", true), C, 1);
    fleet.runFor(ofSeconds(10));
    fleet.restart(A, B, E, F);
    fleet.runFor(ofSeconds(30));

    assertThat(fleet.ask(new Command.Describe("large"), C)).isInstanceOf(Answer.Refused.class);

    restartWith(LARGE_BYTES, D);
    fleet.runFor(ofSeconds(30));
    assertThat(fleet.ask(new Command.Describe("large"), C)).isInstanceOf(Report.Board.class);
  }

  @Test
  void aRefusalDoesNotDenyTheCopy() {
    boardOf("large", 900);
    restartWith(SMALL_BYTES, D, E, F);

    var read = fleet.planner("ines").send(new Request.Read("large", OptionalLong.empty()), A);
    fleet.runFor(ofSeconds(30));

    assertThat(read.answers()).asString().contains("no memory to open");
  }

  @Test
  @ExpectedToFail(
      value = "a deletion needs a majority that has the board's state",
      withExceptions = AssertionError.class)
  void aBoardThatNoServerCanOpenIsDeleted() {
    SimulatedBoard large = boardOf("large", 900);
    restartWith(SMALL_BYTES, D, E, F);

    fleet.requestDeletion(large, A);
    fleet.runFor(ofSeconds(60));

    assertThat(fleet.server(D).node(0).boards().all()).noneMatch(it -> it.name().equals("large"));
  }

  private static boolean isOpen(SimulatedBoard board) {
    return board.on(D).seq() > 0;
  }

  private static SimulatedFleet fleetWith(int lanes) {
    var made = SimulatedFleet.withSeed(1, FleetLayout.of(6).withSmallSettings().withLanes(lanes));
    List.of(D, E, F).forEach(server -> made.server(server).setHeap(LARGE_BYTES));
    made.restart(D, E, F);
    return made;
  }

  private void restartWith(long heapBytes, ServerId... servers) {
    fleet.runFor(ofSeconds(5));
    List.of(servers).forEach(server -> fleet.server(server).setHeap(heapBytes));
    fleet.restart(servers);
    fleet.runFor(ofSeconds(3));
  }

  /** Makes a board with calls of 4 kB each. */
  private SimulatedBoard boardOf(String name, int calls) {
    SimulatedBoard board = fleet.createBoard(name, D, E, F);
    SimulatedClient filler = fleet.planner("filler").via(D).settling();
    for (int i = 0; i < calls; i++) {
      String[] ops = {Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000)};
      fleet.runUntil(filler.submit(board, ops)::isConfirmed);
    }
    return board;
  }
}
