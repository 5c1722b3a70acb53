package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests a fleet in which C has a small heap, while clients talk to another server. */
class SmallHeapTest {
  private static final long HEAP_BYTES = 1 << 20;

  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));

  SmallHeapTest() {
    fleet.server(C).setHeap(HEAP_BYTES);
    fleet.restart(C);
    fleet.settle();
  }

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
  @ExpectedToFail(
      value = "a member that is gone does not limit its boards' growth",
      withExceptions = AssertionError.class)
  void aBoardDoesNotOutgrowTheHeapOfAMemberThatIsDown() {
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    fleet.crash(C);
    fleet.runFor(Duration.ofMinutes(1));
    grow(north, 250);

    fleet.restart(C);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.server(C).metric("board_state_bytes")).isLessThan(HEAP_BYTES);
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
