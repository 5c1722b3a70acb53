package tessera.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.base.CopyRoom;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Tests that each shortage of room for copies ends alike with one lane and with eight. The boards
 * are on A, B and C.
 */
final class CopyShortageTest {
  private static final CopyRoom.Purpose OTHER = new CopyRoom.Purpose("other copies", 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aServerWithoutReplicasReadsWhatFitsOnceAndSaysWhyItRefusesMore(int lanes) {
    SimulatedFleet fleet = fleetWith(lanes);
    SimulatedBoard[] boards = boardsOf(fleet, 3, 750); // They take 9.3 MB together.
    fleet.network().narrow(D, 20_000_000);

    CopyRoom.Claim others = leaveRoom(fleet, D, 10_000_000);
    assertThat(largeCut(fleet, boards)).isInstanceOf(Answer.Cut.class);

    others.release();
    others = leaveRoom(fleet, D, 4_000_000);
    assertOverloaded(largeCut(fleet, boards));

    others.release();
    assertThat(largeCut(fleet, boards)).isInstanceOf(Answer.Cut.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void membersWithoutRoomSaySoAndStillServeOneBoardAndLaterAll(int lanes) {
    SimulatedFleet fleet = fleetWith(lanes);
    SimulatedBoard[] boards = boardsOf(fleet, 2, 40);
    List<CopyRoom.Claim> others =
        List.of(leaveRoom(fleet, A, 0), leaveRoom(fleet, B, 0), leaveRoom(fleet, C, 0));

    for (ServerId via : List.of(D, A)) {
      assertOverloaded(cut(fleet, via, boards));
      assertThat(answerTo(fleet, readerOn(fleet, via).read(boards[0])))
          .isInstanceOf(Answer.Found.class);
    }

    others.forEach(CopyRoom.Claim::release);
    assertThat(cut(fleet, D, boards)).isInstanceOf(Answer.Cut.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aFloodOfReadsLeavesRoomToReadSeveralBoards(int lanes) {
    SimulatedFleet fleet = fleetWith(lanes);
    SimulatedBoard[] boards = boardsOf(fleet, 8, 70); // Each takes 290 kB.
    for (ServerId member : List.of(A, B, C)) {
      fleet.server(member).setHeap(9 << 20);
      fleet.restart(member);
      fleet.settle();
    }
    fleet.network().narrow(E, 500_000);
    SimulatedClient crowd = readerOn(fleet, E);
    for (int read = 0; read < 400; read++) {
      crowd.read(boards[read % boards.length]);
      fleet.runFor(ofMillis(1));
    }

    for (ServerId via : List.of(A, B, C, D)) {
      assertThat(cut(fleet, via, boards[0], boards[1])).isInstanceOf(Answer.Cut.class);
    }
  }

  private static void assertOverloaded(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Answer.Refused.Reason.OVERLOADED));
  }

  /** Takes all of a server's room for copies but so much. */
  private static CopyRoom.Claim leaveRoom(SimulatedFleet fleet, ServerId server, long bytes) {
    fleet.runFor(ofSeconds(3)); // Earlier answers count for a while.
    CopyRoom.Claim claim = fleet.server(server).node(0).boards().heap().copyRoom().claim(OTHER);
    long held = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      held += claim.tryHold(held + step) ? step : 0;
    }
    claim.hold(held - bytes);
    return claim;
  }

  private static Answer cut(SimulatedFleet fleet, ServerId via, SimulatedBoard... boards) {
    return answerTo(fleet, readerOn(fleet, via).readCut(boards));
  }

  /** Has the API's default timeout, since the narrow link alone can take a second. */
  private static Answer largeCut(SimulatedFleet fleet, SimulatedBoard... boards) {
    return answerTo(fleet, readerOn(fleet, D).withTimeout(ofSeconds(5)).readCut(boards));
  }

  private static SimulatedClient readerOn(SimulatedFleet fleet, ServerId via) {
    return fleet.planner("reader-" + via).via(via).withAttempts(1);
  }

  private static Answer answerTo(SimulatedFleet fleet, Submission read) {
    fleet.runUntil(read::isAnswered);
    return read.lastAnswer();
  }

  private static SimulatedFleet fleetWith(int lanes) {
    return SimulatedFleet.withSeed(1, FleetLayout.of(5).withLanes(lanes));
  }

  /** Makes boards with calls of 4 kB each, and with their sequencers on the members in turn. */
  private static SimulatedBoard[] boardsOf(SimulatedFleet fleet, int count, int calls) {
    ServerId[][] rosters = {{A, B, C}, {B, C, A}, {C, A, B}};
    SimulatedClient filler = fleet.planner("filler").via(A).settling();
    SimulatedBoard[] boards =
        IntStream.range(0, count)
            .mapToObj(i -> fleet.createBoard("b" + i, rosters[i % rosters.length]))
            .toArray(SimulatedBoard[]::new);
    for (SimulatedBoard board : boards) {
      for (int first = 0; first < calls; first += 10) {
        var ops = new String[20];
        for (int i = 0, call = first; i < ops.length; call++) {
          ops[i++] = Ops.book("c" + call, "B1", call, call + 1);
          ops[i++] = Ops.annotate("c" + call, 4_000);
        }
        fleet.runUntil(filler.submit(board, ops)::isConfirmed);
      }
    }
    return boards;
  }
}
