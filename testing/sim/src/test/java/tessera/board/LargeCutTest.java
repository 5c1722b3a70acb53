package tessera.board;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

final class LargeCutTest extends MoveScenario {
  @Test
  void aCutOfBoardsThatEachFillALaneIsStillAnswered() {
    begin();
    SimulatedBoard eastToo = fleet.createBoard("east-too", D, E, F);
    fill(east);
    fill(eastToo);

    // Both copies come from one server at one moment, and a fence gives its copy only once.
    Submission read = onceVia(A).withTimeout(ofSeconds(5)).readCut(east, eastToo);

    assertThat(answerTo(read)).isInstanceOf(Answer.Cut.class);
    recover();
  }

  /** Books a little over 4 MiB of calls. */
  private void fill(SimulatedBoard board) {
    for (int first = 0; first < 1_100; first += 55) {
      var ops = new ArrayList<String>();
      for (int call = first; call < first + 55; call++) {
        ops.add(book("c" + call, "B2", call, call + 1));
        ops.add(annotate("c" + call, 4_000));
      }
      confirm(board.part(ops.toArray(String[]::new)));
    }
  }
}
