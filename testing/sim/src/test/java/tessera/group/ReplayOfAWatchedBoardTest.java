package tessera.group;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests a replay of the own log on replicas that the rest of their server is using. */
class ReplayOfAWatchedBoardTest extends GroupScenario {
  @Test
  void watchersAndMovesUnderWayComeThrough() {
    begin(THREE);
    SimulatedBoard other = fleet.createBoard("a-decider", A, B, C);
    List.of(D, E).forEach(id -> fleet.planner("ben").via(id).watch(board));
    fleet.runUntil(move(other)::isConfirmed);
    confirmManyVia(D, 20);
    fleet.crash(F);
    fleet.runFor(AGES);
    board.on(E).replica().tamper();
    Submission move = move(other);
    attemptVia(D);

    fleet.runFor(ofMinutes(2));

    assertThat(board.on(E).replica().isTampered()).isFalse();
    assertThat(move.isFinal()).isTrue();
    assertThat(fleet.server(E).metric("board_state_bytes"))
        .isEqualTo(fleet.server(D).metric("board_state_bytes"));
    assertThat(fleet.server(E).metric("outcome_bytes"))
        .isEqualTo(fleet.server(D).metric("outcome_bytes"));
    fleet.runUntil(move(other)::isConfirmed);
    recover();
  }

  @Test
  void theDirectoryKeepsItsBoards() {
    begin(THREE);
    confirmVia(D);
    fleet.crash(C);
    fleet.runFor(AGES);
    fleet.directory().on(B).replica().tamperWithDirectory();
    SimulatedBoard late = fleet.requestBoard("late", 3, List.of(D, E, F));

    fleet.runFor(ofMinutes(2));

    assertThat(fleet.directory().on(B).replica().isTampered()).isFalse();
    assertThat(late.isCreated()).isTrue();
    confirmVia(D);
    recover();
  }

  private Submission move(SimulatedBoard other) {
    return fleet.planner("ines").via(A).submit(other.part(), board.part());
  }
}
