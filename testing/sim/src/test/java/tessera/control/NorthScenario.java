package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;

/** The shared setup for tests that follow the replicas of "north" from one era to the next. */
@SuppressWarnings("NullAway.Init") // Every story makes the board first.
abstract class NorthScenario extends TwoSidesScenario {
  SimulatedBoard north;

  /** Leaves every replica with the edit "before". */
  void beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    north = fleet.createBoard("north", roster);
    confirmAddition("before", roster[0]);
    fleet.runFor(NOTICED);
  }

  void confirmAddition(String berth, ServerId via) {
    assertThat(add(berth, via)).isInstanceOf(Answer.Confirmed.class);
  }

  void acceptLossOf(ServerId... lost) {
    order(new Command.AcceptLoss(List.of(lost), "north", true), A);
  }

  Group groupOn(ServerId server) {
    return north.on(server).replica().group();
  }
}
