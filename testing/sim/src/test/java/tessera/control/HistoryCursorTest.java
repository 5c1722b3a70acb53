package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;

final class HistoryCursorTest extends NorthScenario {
  @Test
  void aCursorAheadOfTheBoardDoesNotLookLikeAQuietBoard() {
    beginWithNorthOn(4, A, B, C);

    for (ServerId server : List.of(A, B, C, D)) {
      assertThat(ask(new Request.History("north", 1, 10), server))
          .isEqualTo(new Answer.Edits(List.of()));
      assertThat(ask(new Request.History("north", 2, 10), server))
          .isEqualTo(Answer.Invalid.aheadOf(1));
    }
  }

  @Test
  void aReplicaThatIsCutOffDoesNotCallATrueCursorAhead() {
    beginWithNorthOn(3, A, B, C);
    fleet.isolate(C);
    fleet.runFor(NOTICED);
    confirmAddition("later", A);

    assertThat(ask(new Request.History("north", 2, 10), C)).isInstanceOf(Answer.Refused.class);
  }
}
