package tessera.sim.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.group.api.Configuration;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

class OneLanePerHostTest {
  private static final Roster FIRST = new Roster(List.of(A.withLane(1), B, C));
  private static final ReplicaId COPY = new ReplicaId(B, 1, new GroupId(1), FIRST);

  private final OneLanePerHost checker = new OneLanePerHost();

  @Test
  void aSiblingThatIsAddedBeforeTheOtherLeavesIsCaught() {
    checker.onBelieves(COPY, FIRST);

    assertThatThrownBy(() -> checker.onBelieves(COPY, FIRST.with(A))).isInstanceOf(Violation.class);
  }

  @Test
  void soIsASwapOfSiblingsInOneStep() {
    var swap = new Configuration(FIRST, new Roster(1, List.of(A, B, C), false));

    assertThatThrownBy(() -> checker.onView(COPY, 1, new View(2, List.of(), swap)))
        .isInstanceOf(Violation.class);
  }
}
