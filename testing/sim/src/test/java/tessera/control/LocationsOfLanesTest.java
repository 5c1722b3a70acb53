package tessera.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** All lanes of a server should find the boards of other servers equally well. */
final class LocationsOfLanesTest extends FleetScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardThatHasMovedAnswersRequestsWithShortTimeouts(boolean areOldServersOff) {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(7).withLanes(1, 1, 1, 1, 1, 1, 2));
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(G), A); // It only forwards.
    assertThat(read(G, 1, 5_000)).isInstanceOf(Answer.Found.class);
    for (ServerId member : List.of(D, E, F)) {
      order(new Command.Drain(member), A);
      awaitRoster(board, 3, member);
    }
    if (areOldServersOff) {
      fleet.network().partition(List.of(D, E, F));
    }
    fleet.runFor(CALM);
    assertThat(read(G, 0, 50)).isInstanceOf(Answer.Found.class);

    requireThatLaneOneFindsTheBoard(G, 50);
  }

  @Test
  void aBoardThatOneLaneKnowsIsFoundByAnotherWithoutTheDirectory() {
    FleetLayout layout = FleetLayout.of(7).withLanes(2);
    fleet = SimulatedFleet.withSeed(1, layout.with(layout.fleet().withKeepers(1)));
    fleet.createBoard("north", D, E, F);
    fleet.runFor(CALM);
    assertThat(fleet.server(G).directory().isWhole()).isFalse();
    assertThat(read(G, 0, 5_000)).isInstanceOf(Answer.Found.class);

    fleet.crash(A, B, C);
    fleet.runFor(CALM);
    assertThat(read(G, 0, 5_000)).isInstanceOf(Answer.Found.class);

    requireThatLaneOneFindsTheBoard(G, 5_000);
  }

  private void requireThatLaneOneFindsTheBoard(ServerId server, long timeoutMillis) {
    for (int attempt = 0; attempt < 10; attempt++) {
      read(server, 1, timeoutMillis);
      fleet.runFor(ofSeconds(1));
    }
    Answer last = read(server, 1, timeoutMillis);
    Violation.require(last instanceof Answer.Found, "any lane takes any request", "%s", last);
  }

  private Answer read(ServerId id, int lane, long timeoutMillis) {
    SimulatedServer server = fleet.server(id);
    var read = new Request.Read("north", OptionalLong.empty());
    var replies = new ArrayList<Reply>();
    server.inNextTurn(
        lane, () -> server.node(lane).service().submit(read, timeoutMillis, replies::add));
    fleet.runUntil(() -> !replies.isEmpty());
    return replies.get(0).answer();
  }
}
