package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.sim.fleet.FleetLayout;

/** A watch or a server knows a board from an era that the board has not gone on from. */
final class StaleKnowledgeTest extends TwoDirectoriesScenario {
  @Test
  void aWatchThatWasAheadGetsASnapshotAlthoughTheBoardPassesItDuringACut() {
    beginUnchecked(FleetLayout.of(4));
    fleet.createBoard("north", A, B, C);
    var events = new ArrayList<Event>();
    var server = fleet.server(D);
    server.inNextTurn(
        () ->
            server.service().watch("north", OptionalLong.of(2), false, unused -> {}, events::add));
    fleet.runUntil(() -> !events.isEmpty());

    fleet.network().partition(List.of(D));
    List.of("one", "two", "three").forEach(ship -> confirm(ship, A));
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(events.stream().map(event -> event.getClass().getSimpleName()))
        .containsExactly("Stalled", "Snapshot", "Live");
  }

  @Test
  void anAdoptedServerForgetsWhereItsSideHadABoard() {
    FleetLayout layout = FleetLayout.of(6);
    beginUnchecked(layout.with(layout.fleet().withKeepers(3)));
    fleet.createBoard("north", A, B, C);
    order(new Command.Drain(F), A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C, F));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B, D, E), C);
    fleet.runFor(AGES);
    var read = new Request.Read("north", OptionalLong.empty());
    assertThat(ask(read, F)).isInstanceOf(Answer.Found.class);
    fleet.network().heal();
    fleet.runFor(AGES);
    adopt(List.of(C, F), A);
    fleet.runFor(AGES);

    fleet.crash(C);
    for (int tries = 0; tries < 3; tries++) {
      fleet.runFor(NOTICED);
      var unused = ask(read, F);
    }

    assertThat(ask(read, F)).isInstanceOf(Answer.Found.class);
  }
}
