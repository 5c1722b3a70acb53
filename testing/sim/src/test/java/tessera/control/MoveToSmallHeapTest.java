package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.routing.RoutingRefusals;
import tessera.sim.check.Violation;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

class MoveToSmallHeapTest extends FleetScenario {
  private static final long HEAP_BYTES = 2 << 20;

  @Test
  void movesWaitUntilTheNewMemberHasTheMemory() {
    begin(1, 4);
    restartWithHeap(HEAP_BYTES);
    List<SimulatedBoard> boards = IntStream.range(0, 9).mapToObj(this::largeBoard).toList();

    boards.forEach(board -> order(new Command.Resize(board.name(), 4), A));
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(boards).anyMatch(board -> board.roster().contains(D));
    assertThat(boards).anyMatch(board -> !board.roster().contains(D));
    assertThat(fleet.server(D).metric("board_state_bytes")).isLessThan(HEAP_BYTES / 2);
    boards.forEach(board -> confirm(board, A));
    restartWithHeap(100 * HEAP_BYTES);
    boards.forEach(board -> awaitRoster(board, 4));
  }

  /** Each old server finds room for some of its own boards in the same report of the new one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void spreadingLeavesASmallNewServerWithinItsLimitAndRepairsGoOn(long seed) {
    begin(seed, 7, G);
    List<SimulatedBoard> boards = makeBoards(36);
    boards.forEach(this::fill);

    fleet.server(G).setHeap(2 * HEAP_BYTES);
    fleet.restart(G);
    fleet.runFor(Duration.ofSeconds(60));

    assertThat(boards).anyMatch(board -> board.roster().contains(G));
    assertThat(status(A).troubles()).isEmpty();
    assertThat(fleet.server(G).metric("board_state_bytes"))
        .isLessThan(fleet.server(G).metric("board_state_limit_bytes"));
    fleet.crash(E);
    await(() -> boards.stream().noneMatch(board -> board.roster().contains(E)));
  }

  /**
   * Any member may invite a learner, whose copy may then take the room that the sequencer asks for.
   */
  @Test
  void aLearnerThatHasTheBoardIsAdmittedWhicheverMemberFoundTheRoom() {
    begin(1, 4);
    SimulatedBoard board = largeBoard(0);
    restartWithHeap(1_700 << 10);
    fleet.network().cut(A, D);
    fleet.runFor(Duration.ofSeconds(20)); // The sequencer forgets D's last report of room.
    order(new Command.Resize(board.name(), 4), B);
    await(() -> fleet.server(D).metric("board_state_bytes") > 250_000);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.heal();

    await(() -> board.roster().contains(D));
  }

  /** The new server replays so slowly that it has fetched all boards before it has rebuilt one. */
  @Test
  void aNewcomerReplacesNoMemberBeforeItKnowsThatTheBoardFits() {
    begin(1, 7, G);
    List<SimulatedBoard> boards = makeBoards(36);
    boards.forEach(this::fill);

    fleet.server(G).setHeap(2 * HEAP_BYTES);
    fleet.server(G).setReplayNanos(Duration.ofMillis(20).toNanos());
    fleet.restart(G);
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(boards).anyMatch(board -> board.roster().contains(G));
    assertThat(status(A).troubles()).isEmpty();
  }

  @Test
  void aBoardThatWasOnceFarLargerMovesToAServerWithRoomForItsPresentState() {
    begin(1, 4);
    restartWithHeap(HEAP_BYTES / 2);
    SimulatedBoard board = fleet.createBoard("north", A, B, C);
    // The log is short, so a newcomer is sent all of it instead of a snapshot.
    for (int first = 0; first < 180; first += 6) {
      apply(
          board,
          IntStream.range(first, first + 6)
              .boxed()
              .flatMap(
                  i -> Stream.of(Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000))));
    }
    apply(board, IntStream.range(10, 180).mapToObj(i -> Ops.cancel("c" + i)));

    order(new Command.Resize(board.name(), 4), A);
    fleet.runUntil(() -> board.isOn(D)); // The members have found room for the present state.
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(board.roster()).contains(D);
  }

  @Test
  void aBoardThatGrowsAndShrinksWhileItIsBeingCopiedStillMoves() {
    begin(1, 4);
    restartWithHeap(3 * HEAP_BYTES);
    SimulatedBoard board = largeBoard(0);
    for (int i = 0; i < 20; i++) {
      apply(board, IntStream.range(0, 10).mapToObj(call -> Ops.annotate("c" + call, 4_000)));
    }
    fleet.network().narrow(D, 200_000);
    fleet.crash(C);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Drain(C), A);
    await(() -> board.isOn(D) && board.on(D).seq() > 0);

    for (int first = 100; first < 1_100; first += 10) {
      apply(
          board,
          IntStream.range(first, first + 10)
              .boxed()
              .flatMap(
                  i -> Stream.of(Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000))));
    }
    fleet.runFor(Duration.ofMillis(200));
    for (int first = 100; first < 1_100; first += 100) {
      apply(board, IntStream.range(first, first + 100).mapToObj(i -> Ops.cancel("c" + i)));
    }
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(board.roster()).contains(D);
    assertThat(status(A).troubles()).isEmpty();
  }

  @Test
  void aRepairMayUseTheLastOfTheRoom() {
    begin(1, 4);
    restartWithHeap(HEAP_BYTES / 2);
    SimulatedBoard board = largeBoard(0);

    fleet.crash(C);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Drain(C), A);

    await(() -> board.roster().contains(D));
  }

  /** D is in A's zone, and is therefore the first choice. */
  @Test
  void aDrainGoesToAnotherServerThatHasTheMemory() {
    begin(1, 5);
    restartWithHeap(HEAP_BYTES / 2);
    SimulatedBoard board = largeBoard(0);

    order(new Command.Drain(A), B);

    await(() -> !board.roster().contains(A));
    assertThat(board.roster()).containsExactlyInAnyOrder(B, C, E);
    confirm(board, E);
  }

  @Test
  void statusSaysWhyADrainCannotFinishUntilTheHeapIsRaised() {
    begin(1, 4);
    restartWithHeap(HEAP_BYTES / 4);
    SimulatedBoard board = largeBoard(0);

    order(new Command.Drain(A), B);
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(status(B).troubles())
        .containsExactly(
            new Report.Trouble("b0", "short_of_memory", List.of(A, B, C), List.of(D.name())));
    restartWithHeap(HEAP_BYTES);
    await(() -> !board.roster().contains(A));
    assertThat(status(B).troubles()).isEmpty();
  }

  @Test
  void aBoardThatARepairHasPutOnASmallHeapGrowsAgainOnceALargeServerJoins() {
    begin(1, 5, E);
    restartWithHeap(700 << 10);
    SimulatedBoard board = largeBoard(0);
    fleet.crash(C);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Drain(C), A);
    await(() -> board.roster().contains(D));

    fleet.restart(E);
    fleet.runFor(Duration.ofMinutes(2));

    String[] ops = {Ops.book("new", "B1", 100, 101), Ops.annotate("new", 4_000)};
    Submission edit = fleet.planner("ines").via(A).withAttempts(1).submit(board, ops);
    fleet.runUntil(edit::isAnswered);
    Violation.require(edit.isConfirmed(), "a fleet with room takes edits", "%s", edit.lastAnswer());
  }

  @Test
  void soDoesTheRepairOfADeadServersBoard() {
    begin(1, 5);
    restartWithHeap(HEAP_BYTES / 2);
    SimulatedBoard board = largeBoard(0);

    fleet.crash(A);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Drain(A), B);

    await(() -> !board.roster().contains(A));
    assertThat(board.roster()).containsExactlyInAnyOrder(B, C, E);
  }

  @Test
  void aBriefRestartDoesNotReleaseAMoveThatWaitsForMemory() {
    begin(1, 4);
    restartWithHeap(HEAP_BYTES / 2);
    SimulatedBoard board = largeBoard(0);
    order(new Command.Resize(board.name(), 4), A);
    fleet.runFor(Duration.ofSeconds(30));

    fleet.crash(C);
    fleet.runFor(Duration.ofSeconds(3));
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(board.roster()).doesNotContain(D);
  }

  @Test
  void aBoardThatWasOnceLargerThanTheRoomIsNotCalledOffForEver() {
    begin(1, 4);
    restartWithHeap(700 << 10);
    SimulatedBoard board = largeBoard(0);
    for (int i = 0; i < 51; i++) {
      fleet.runUntil(
          fleet.planner("filler").via(A).submit(board, Ops.cancel("c" + i))::isConfirmed);
    }

    order(new Command.Drain(A), B);

    await(() -> !board.roster().contains(A));
  }

  /** D shares no other board with the dead server, and so does not know that this is a repair. */
  @Test
  void aRepairGoesBeyondTheLimitOfAServerThatHasNotSeenTheDeath() {
    begin(1, 5);
    restartWithHeap(700 << 10);
    SimulatedBoard board = fill(fleet.createBoard("north", A, B, E));
    order(new Command.Drain(C), A);
    await(() -> !fleet.directory().roster().contains(C));

    fleet.crash(E);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Drain(E), A);

    await(() -> board.roster().contains(D));
  }

  @Test
  void newBoardsAreMadeOnTheServersThatHaveTheMemory() {
    begin(1, 4);
    restartWithHeap(32 << 10);

    for (SimulatedBoard board : makeBoards(6)) {
      assertThat(board.roster()).containsExactlyInAnyOrder(A, B, C);
      confirm(board, A);
    }
  }

  @Test
  void aBoardThatCannotBeMadeForLackOfMemorySaysSo() {
    begin(1, 4);
    restartWithHeap(32 << 10);
    fleet.requestBoard("north", 3, List.of(B, C, D));
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(status(A).troubles())
        .containsExactly(
            new Report.Trouble("north", "short_of_memory", List.of(B, C, D), List.of("D")));
  }

  @Test
  void soDoesARepeatOfItsRequest() {
    begin(1, 4);
    restartWithHeap(32 << 10);
    var create =
        new Request.CreateBoard(
            "north",
            "berth-plan",
            3,
            "",
            List.of(B, C, D),
            "{\"berths\": [\"B1\"]}".getBytes(UTF_8));
    ask(create, A);

    assertThat(ask(create, A))
        .isEqualTo(
            RoutingRefusals.overloaded("the board is not made until [D] have the memory for it"));
  }

  private void apply(SimulatedBoard board, Stream<String> ops) {
    fleet.runUntil(
        fleet.planner("filler").via(A).submit(board, ops.toArray(String[]::new))::isConfirmed);
  }

  private void restartWithHeap(long bytes) {
    fleet.server(D).setHeap(bytes);
    fleet.restart(D);
    fleet.runFor(Duration.ofSeconds(2));
  }

  /** Makes a board of about 300 KB. */
  private SimulatedBoard largeBoard(int number) {
    return fill(fleet.createBoard("b" + number, A, B, C));
  }

  private SimulatedBoard fill(SimulatedBoard board) {
    for (int i = 0; i < 55; i++) {
      String[] ops = {Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000)};
      fleet.runUntil(fleet.planner("filler").via(A).submit(board, ops)::isConfirmed);
    }
    return board;
  }
}
