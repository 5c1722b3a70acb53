package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.base.ServerId;
import tessera.board.HeapTooSmallException;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests a fleet in which C has a small heap, while clients talk to another server. */
class SmallHeapTest {
  private static final long HEAP_BYTES = 1 << 20;

  private SimulatedFleet fleet = withSmallHeap(FleetLayout.of(4));

  @Test
  void aBoardStopsGrowingBeforeItsFollowersHeapIsFull() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    SimulatedBoard south = fleet.createBoard("south", A, B, C);

    Submission last = grow(north, 200);

    assertThat(last.lastAnswer()).isInstanceOf(Answer.Refused.class);
    assertThat(fleet.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES / 2);
    Submission cancellation = fleet.planner("ines").via(A).submit(north, Ops.cancel("c0"));
    Submission booking = fleet.planner("ben").via(A).submit(south, Ops.book("c", "B1", 0, 1));
    fleet.runUntil(() -> cancellation.isConfirmed() && booking.isConfirmed());
  }

  @Test
  void whatPurgedBoardsLeaveInMemoryStopsNewBoardsBeforeItStopsEdits() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    int made = 0;
    for (; made < 400; made++) {
      SimulatedBoard trial = fleet.requestBoard("trial-" + made, 3, List.of(A, B, C));
      fleet.runFor(Duration.ofSeconds(1));
      if (!trial.isCreated()) {
        break;
      }
      fleet.runUntil(fleet.requestDeletion(trial, A)::isFinal);
    }

    assertThat(made).isBetween(50, 170);
    fleet.runUntil(
        fleet.planner("ben").via(A).submit(north, Ops.book("c", "B1", 0, 1))::isConfirmed);
  }

  @Test
  void oneBoardMayFillThePoolOfAllLanesAndLeavesTheOthersLittle() {
    fleet = withSmallHeap(FleetLayout.of(4).withLanes(3));
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    SimulatedBoard south = fleet.createBoard("south", A, B, C);
    assertThat(north.lanes()).doesNotContainAnyElementsOf(south.lanes());

    grow(north, 200);
    assertThat(stateBytesOfAllLanes(C)).isGreaterThan(HEAP_BYTES / 5);

    assertThat(grow(south, 200).lastAnswer()).isInstanceOf(Answer.Refused.class);
    assertThat(stateBytesOfAllLanes(C)).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void lanesThatCatchUpTogetherStayBelowOneCeiling() {
    fleet = withSmallHeap(FleetLayout.of(4).withLanes(3));
    var boards =
        Stream.of("north", "south", "west").map(it -> fleet.createBoard(it, A, B, C)).toList();
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    boards.forEach(board -> grow(board, 100));

    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(stateBytesOfAllLanes(C)).isBetween(HEAP_BYTES / 4, HEAP_BYTES / 5 * 3);
  }

  private long stateBytesOfAllLanes(ServerId server) {
    return fleet.server(server).node(0).metrics().value("board_state_bytes");
  }

  @Test
  void anIdleBoardForgetsTheOutcomesThatFillAFollowersHeap() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    SimulatedClient flood = fleet.planner("flood").via(A);
    for (int i = 0; i < 100; i++) {
      fleet.runUntil(flood.submit(north, Ops.cancel("none"))::isFinal);
    }
    fleet.restart(A, B, C);
    fleet.settle();
    long bytes = fleet.server(C).metric("outcome_bytes");

    fleet.runFor(Duration.ofMinutes(12));

    assertThat(fleet.server(C).metric("outcome_bytes")).isLessThan(bytes - 20_000);
  }

  @Test
  void boardsThatWaitForRoomDoNotPileUp() {
    grow(fleet.createBoard("north", A, B, C), 200);
    SimulatedClient operator = fleet.planner("operator").withAttempts(1);
    byte[] init = Ops.INIT.getBytes(UTF_8);

    for (int wave = 0; wave < 14; wave++) {
      for (int i = 0; i < 125; i++) {
        String name = "b" + wave + "-" + i;
        ServerId via = fleet.serverIds().get(i % 4);
        operator.send(
            new Request.CreateBoard(name, "berth-plan", 3, "", List.of(A, B, C), init), via);
      }
      fleet.runFor(Duration.ofSeconds(2));
    }

    assertThat(fleet.server(C).metric("replicas")).isBetween(1_000L, 1_200L);
  }

  @Test
  void aBoardDoesNotOutgrowTheHeapOfAMemberThatIsDown() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    grow(north, 250);

    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatDoesNotFitWaitsAndSaysSoUntilTheHeapIsRaised(boolean needsSnapshot) {
    fleet = withSnapshots(needsSnapshot);
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    SimulatedBoard south = fleet.createBoard("south", A, B, C);
    outgrowC(north);

    for (int run = 0; run < 2; run++) {
      fleet.restart(C);
      fleet.runFor(Duration.ofSeconds(20));

      assertThat(fleet.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES / 5 * 3);
      assertThat(((Report.Fleet) fleet.ask(new Command.Status(), D)).troubles())
          .containsExactly(
              new Report.Trouble("north", "short_of_memory", List.of(A, B, C), List.of(C.name())));
      fleet.runUntil(
          fleet.planner("ines").via(C).submit(north, Ops.book("x" + run, "B2", run, run + 1))
              ::isConfirmed);
      assertThat(south.on(C).status()).isEqualTo(Group.Status.MEMBER);
    }
    fleet.server(C).setHeap(8 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    assertThat(north.on(C).seq()).isEqualTo(north.seq());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingReplicaGoesOnWhenAnotherBoardMakesRoom(boolean needsSnapshot) {
    fleet = withSnapshots(needsSnapshot);
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    SimulatedBoard south = fleet.createBoard("south", A, B, C);
    grow(south, 60);
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    grow(north, 80);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(north.on(C).replica().group().lacksMemoryAt(C)).isTrue();

    fleet.requestDeletion(south, A);

    fleet.runUntil(() -> north.on(C).status() == Group.Status.MEMBER);
    assertThat(north.on(C).seq()).isEqualTo(north.seq());
  }

  @Test
  void aBoardIsDeletedFromTheServerThatItHasOutgrown() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    outgrowC(north);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(20));

    fleet.requestDeletion(north, A);

    fleet.runUntil(() -> !north.isOn(C));
  }

  @Test
  void outcomesDoNotOutgrowTheHeapOfAMemberThatIsDown() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    for (int i = 0; i < 2_000; i++) {
      fleet.runUntil(fleet.planner("flood" + i).via(A).submit(north, Ops.cancel("none"))::isFinal);
    }
    assertThat(fleet.server(A).metric("outcome_bytes")).isGreaterThan(HEAP_BYTES);

    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.server(C).metric("outcome_bytes")).isLessThan(HEAP_BYTES);
  }

  @Test
  void manyServersThatSpendOneReportAtOnceDoNotOverfillTheirCommonMember() {
    var large = withSmallHeap(FleetLayout.of(9));
    List<ServerId> others = large.serverIds().stream().filter(id -> !id.equals(C)).toList();
    List<SimulatedBoard> boards =
        IntStream.range(0, 8)
            .mapToObj(i -> large.createBoard("b" + i, others.get(i), others.get(i ^ 1), C))
            .toList();
    large.runFor(Duration.ofSeconds(10));
    String[] ops = bookings(0, 18);

    List<Submission> edits =
        IntStream.range(0, 8)
            .mapToObj(i -> large.planner("p" + i).via(others.get(i)).submit(boards.get(i), ops))
            .toList();
    large.runFor(Duration.ofSeconds(10));

    assertThat(edits).allMatch(Submission::isConfirmed);
    assertThat(large.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES / 5 * 3);
    large.restart(C);
    large.runFor(Duration.ofSeconds(10));
    assertThat(large.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES / 5 * 3);
  }

  @Test
  void aBoardWhoseMajorityWaitsForMemoryCanBeDeleted() {
    var large = withSmallHeap(FleetLayout.of(10));
    large.server(D).setHeap(HEAP_BYTES);
    large.restart(D);
    large.settle();
    List<ServerId> others =
        large.serverIds().stream().filter(id -> !id.equals(C) && !id.equals(D)).toList();
    List<SimulatedBoard> boards =
        others.stream().map(id -> large.createBoard("of-" + id.name(), id, C, D)).toList();
    large.runFor(Duration.ofSeconds(10));
    for (int i = 0; i < others.size(); i++) {
      large
          .planner("p" + i)
          .via(others.get(i))
          .withAttempts(1)
          .submit(boards.get(i), bookings(0, 18));
    }
    large.runFor(Duration.ofSeconds(10));
    SimulatedBoard stuck =
        boards.stream()
            .filter(board -> waitsAt(board, C) && waitsAt(board, D))
            .findFirst()
            .orElseThrow();

    large.requestDeletion(stuck, A);

    large.runUntil(() -> !stuck.isOn(C) && !stuck.isOn(D));
  }

  @Test
  void boardsThatFilledTheHeapInTurnAndWereEmptiedFitAfterARestart() {
    fleet.server(C).setHeap(4 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    for (int i = 0; i < 20; i++) {
      SimulatedBoard board = fleet.createBoard("b" + i, A, B, C);
      confirm(board, bookings(0, 60));
      confirm(board, cancellations(0, 60));
    }

    fleet.crash(A, B, C);
    fleet.restart(A, B, C);

    assertThat(fleet.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES);
    fleet.settle();
  }

  @Test
  void aRestartDoesNotPassThroughAPeakThatIsLongGone() {
    fleet.server(C).setHeap(4 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    confirm(north, bookings(0, 17));
    confirm(north, bookings(17, 77));
    confirm(north, cancellations(17, 77));
    fleet.runFor(Duration.ofSeconds(5));

    fleet.server(C).setHeap(HEAP_BYTES);
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(north.on(C).status()).isEqualTo(Group.Status.MEMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerDoesNotOpenABoardThatHasOutgrownItsHeap(boolean isByOutcomes) {
    fleet = withSnapshots(true);
    fleet.server(C).setHeap(32 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    for (int i = 0; i < (isByOutcomes ? 2_500 : 0); i++) {
      fleet.runUntil(fleet.planner("flood" + i).via(A).submit(north, Ops.cancel("none"))::isFinal);
    }
    grow(north, isByOutcomes ? 1 : 400);
    fleet.settle();
    fleet.crash(C);

    fleet.server(C).setHeap(HEAP_BYTES);
    for (int start = 0; start < 2; start++) {
      fleet.restart(C);
      fleet.runFor(Duration.ofSeconds(10));
      assertThat(waitsAt(north, C)).isTrue();
      assertThat(
              fleet.server(C).metric("board_state_bytes") + fleet.server(C).metric("outcome_bytes"))
          .isLessThan(HEAP_BYTES);
      assertThat(fleet.server(C).node(0).boards().heapAdvice().orElseThrow())
          .contains("it has 1 MiB");
    }

    fleet.server(C).setHeap(24 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    assertThat(north.on(C).seq()).isEqualTo(north.seq());
  }

  @Test
  void theHeapThatAServerAsksForHoldsWhatHasGrownSinceTheLastRecord() {
    fleet.server(C).setHeap(512 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    // The need is recorded in steps of 8 MiB. This is about half way from the first to the second.
    for (int i = 0; fleet.server(C).metric("board_state_bytes") < 7 * HEAP_BYTES; i += 20) {
      confirmAtOnce(north, bookings(i, i + 20));
    }
    fleet.settle();
    long needBytes = fleet.server(C).metric("board_state_bytes") / 3 * 5;
    fleet.crash(C);

    fleet.server(C).setHeap(HEAP_BYTES);
    fleet.restart(C);
    String advice = fleet.server(C).node(0).boards().heapAdvice().orElseThrow();

    long namedBytes = Long.parseLong(advice.replaceAll(".*a heap of (\\d+) MiB.*", "$1")) << 20;
    assertThat(namedBytes).isGreaterThan(needBytes);
    fleet.server(C).setHeap(namedBytes);
    fleet.restart(C);
    fleet.runUntil(() -> north.on(C).status() == Group.Status.MEMBER);
    assertThat(north.on(C).seq()).isEqualTo(north.seq());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainEndsAlthoughAReplicaWaitsForMemory(boolean isOfTheWaitingServer) {
    fleet = withSmallHeap(FleetLayout.of(5));
    SimulatedBoard north = fleet.requestBoard("north", 3, List.of());
    fleet.settle();
    List<ServerId> roster = north.roster();
    ServerId small = roster.get(2);
    fleet.server(C).setHeap(64 * HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    fleet.server(small).setHeap(HEAP_BYTES);
    fleet.crash(small);
    fleet.runFor(Duration.ofMinutes(1));
    fleet.runUntil(fleet.planner("p").via(roster.get(0)).submit(north, bookings(0, 60))::isFinal);
    fleet.restart(small);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(waitsAt(north, small)).isTrue();
    ServerId drained = isOfTheWaitingServer ? small : roster.get(0);

    fleet.order(new Command.Drain(drained), roster.get(1), 10);

    fleet.runUntil(() -> !north.isOn(drained));
    fleet.runUntil(fleet.planner("ines").submit(north, Ops.cancel("c0"))::isConfirmed);
  }

  @Test
  void aServerThatABoardHasOutgrownIsDrainedAlthoughTheHistoryHasBeenCut() {
    fleet = withSmallHeap(FleetLayout.of(3).withSmallSettings());
    SimulatedBoard north = fleet.requestBoard("north", 3, List.of());
    fleet.settle();
    outgrowC(north);
    for (ServerId server : List.of(A, B)) {
      var folder = fleet.server(server).disk().archive();
      folder.allow(folder.usedBytes() / 4);
    }
    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(30));
    assertThat(waitsAt(north, C)).isTrue();
    assertThat(List.of(A, B))
        .allMatch(it -> fleet.server(it).metric("archive_edits_cut_total") > 0);
    fleet.runUntil(fleet.addServer()::isReady);

    fleet.order(new Command.Drain(C), A, 10);
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(north.roster()).containsExactlyInAnyOrder(A, B, D);
    assertThat(((Report.Fleet) fleet.ask(new Command.Status(), A)).cleared()).containsExactly(C);
  }

  @Test
  void interruptedSnapshotsFromManyDonorsDoNotFillTheHeap() {
    fleet = withSmallHeap(FleetLayout.of(9).withSmallSettings());
    List<ServerId> others = fleet.serverIds().stream().filter(id -> !id.equals(C)).toList();
    List<SimulatedBoard> boards =
        IntStream.range(0, 16)
            .mapToObj(i -> fleet.createBoard("b" + i, others.get(i % 8), others.get(i % 8 ^ 1), C))
            .toList();
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    for (SimulatedBoard board : boards) {
      for (int i = 0; i < 50; i++) {
        confirmAtOnce(board, bookings(i, i + 1));
      }
    }
    fleet.restart(C);

    long mostKept = 0;
    for (int i = 0; i < 30; i++) {
      fleet.network().heal();
      fleet.network().narrow(C, 100_000);
      fleet.runFor(Duration.ofSeconds(3));
      fleet.network().partition(List.of(C));
      fleet.runFor(Duration.ofSeconds(20));
      long states = fleet.server(C).metric("board_state_bytes");
      mostKept = Math.max(mostKept, states + fleet.server(C).metric("group_partial_bytes"));
    }

    assertThat(mostKept).isLessThan(HEAP_BYTES / 6 * 5);
  }

  @Test
  void aMemberGoesOnOnceItsBoardHasShrunk() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    outgrowC(north);
    fleet.restart(C);
    fleet.runUntil(() -> waitsAt(north, C));

    confirm(north, cancellations(1, 251));
    fleet.runFor(Duration.ofMinutes(6));

    Violation.require(!waitsAt(north, C), "a replica that fits goes on", "%s still waits", C);
  }

  @Test
  @ExpectedToFail(
      value = "a checkpoint is read whole, so the server refuses to start",
      withExceptions = Violation.class)
  void aServerStartsAlthoughOneLogTakesOverAFifthOfItsHeap() {
    fleet = SimulatedFleet.unchecked(1, FleetLayout.of(3));
    fleet.foundCluster();
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    Ledger log =
        fleet
            .server(C)
            .node(0)
            .stack()
            .log()
            .ledger(Log.Namespace.GROUP, north.group().orElseThrow().number());
    for (int i = 0; log.contentBytes() <= ServerHeap.PROCESS_BYTES / 5; i += 50) {
      confirmAtOnce(
          north,
          i < 4_000
              ? bookings(i, i + 50)
              : Collections.nCopies(50, Ops.annotate("c0", 4_000)).toArray(String[]::new));
    }
    fleet.runFor(Duration.ofSeconds(2));
    fleet.crash(C);
    fleet.server(C).setHeap(HEAP_BYTES);

    try {
      fleet.restart(C);
    } catch (HeapTooSmallException e) {
      throw new Violation("one board does not stop a server", e.toString());
    }
  }

  private void confirmAtOnce(SimulatedBoard board, String[] ops) {
    fleet.runUntil(fleet.planner("filler").via(A).submit(board, ops)::isConfirmed);
  }

  private void confirm(SimulatedBoard board, String[] ops) {
    fleet.runUntil(fleet.planner("filler").via(A).submit(board, ops)::isConfirmed);
    fleet.runFor(Duration.ofMillis(500));
  }

  private static boolean waitsAt(SimulatedBoard board, ServerId server) {
    return board.on(server).replica().group().lacksMemoryAt(server);
  }

  /** Books calls of 4 kB each. */
  private static String[] bookings(int from, int to) {
    return IntStream.range(from, to)
        .boxed()
        .flatMap(i -> Stream.of(Ops.book("c" + i, "B1", i, i + 1), Ops.annotate("c" + i, 4_000)))
        .toArray(String[]::new);
  }

  private static String[] cancellations(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> Ops.cancel("c" + i)).toArray(String[]::new);
  }

  /** Grows the board beyond C's heap while C is down. */
  private void outgrowC(SimulatedBoard board) {
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    grow(board, 250);
  }

  /** With the small settings, a member that has missed a few edits is sent a snapshot. */
  private static SimulatedFleet withSnapshots(boolean needsSnapshot) {
    FleetLayout layout = FleetLayout.of(4);
    return withSmallHeap(needsSnapshot ? layout.withSmallSettings() : layout);
  }

  private static SimulatedFleet withSmallHeap(FleetLayout layout) {
    var fleet = SimulatedFleet.withSeed(1, layout);
    fleet.server(C).setHeap(HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
    return fleet;
  }

  /** Books large calls until one is not confirmed, and returns the last. */
  private Submission grow(SimulatedBoard board, int calls) {
    SimulatedClient planner = fleet.planner("filler").via(A).withAttempts(1).settling();
    for (int i = 0; ; i++) {
      String call = "c" + i;
      Submission edit =
          planner.submit(board, Ops.book(call, "B1", i, i + 1), Ops.annotate(call, 4_000));
      fleet.runUntil(edit::isAnswered);
      if (!edit.isConfirmed() || i == calls) {
        return edit;
      }
    }
  }
}
