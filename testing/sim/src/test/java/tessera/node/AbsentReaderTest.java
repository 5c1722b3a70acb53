package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.PastRequest;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests that answers keep no room once the server that they were for has stopped taking them. */
final class AbsentReaderTest {
  /** It shares no group with the large board's members. */
  private static final ServerId READER = SimulatedFleet.G;

  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(7));

  @Test
  void theSenderDropsWhatIsQueuedForADeadServer() {
    receivePartOfALargeBoard();

    fleet.crash(READER);
    fleet.runFor(ofSeconds(30));

    assertThat(queuedBytes()).isLessThan(10_000);
  }

  @Test
  void aPastStateHoldsUpNoEditAndIsDroppedForADeadServer() {
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    for (int edit = 0; edit < 30; edit++) {
      String[] ops =
          IntStream.range(50 * edit, 50 * edit + 50)
              .mapToObj(i -> Ops.book("c" + i, "B1", i, i + 1) + "," + Ops.annotate("c" + i, 4_000))
              .toArray(String[]::new);
      fleet.runUntil(fleet.planner("filler").submit(north, ops)::isConfirmed);
    }
    SimulatedBoard south = fleet.createBoard("south", D, E, F);
    fleet.network().narrow(READER, 2_000_000);
    SimulatedClient ines = fleet.planner("ines").via(READER).withAttempts(1);
    ines.send(new PastRequest.AtSeq(north.name(), north.seq() - 1), READER);
    fleet.runUntil(() -> queuedBytes() > 2_000_000);

    for (int i = 0; i < 5; i++) {
      Submission edit = ines.submit(south, Ops.book("c" + i, "B1", i, i + 1));
      fleet.runUntil(edit::isAnswered);
      assertThat(edit.isConfirmed()).isTrue();
    }
    assertThat(queuedBytes()).as("the edits have passed it").isGreaterThan(1_000_000);

    fleet.crash(READER);
    fleet.runFor(ofSeconds(30));
    assertThat(queuedBytes()).isLessThan(10_000);
  }

  private void receivePartOfALargeBoard() {
    SimulatedBoard north = boardOf("north", 1_000, D, E, F);
    fleet.network().narrow(READER, 2_000_000);
    fleet.planner("ines").via(READER).withAttempts(1).read(north);
    fleet.runUntil(() -> queuedBytes() > 2_000_000);
    fleet.runFor(ofMillis(1_500));
  }

  private long queuedBytes() {
    return fleet.server(D).metric("routing_queued_bytes")
        + fleet.server(E).metric("routing_queued_bytes")
        + fleet.server(F).metric("routing_queued_bytes");
  }

  /** Makes a board with calls of 4 kB each. */
  private SimulatedBoard boardOf(String name, int calls, ServerId... members) {
    SimulatedBoard board = fleet.createBoard(name, members);
    SimulatedClient filler = fleet.planner("filler").via(members[0]).settling();
    for (int i = 0; i < calls; i++) {
      String[] ops = {Ops.book(name + i, "B1", i, i + 1), Ops.annotate(name + i, 4_000)};
      fleet.runUntil(filler.submit(board, ops)::isConfirmed);
    }
    return board;
  }
}
