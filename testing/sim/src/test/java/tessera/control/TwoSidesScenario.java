package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;

/**
 * The shared setup for tests in which two sides of the board "north" go on. The checkers know one
 * order for each board, so these scenarios check for themselves.
 */
abstract class TwoSidesScenario extends FleetScenario {
  static final Duration NOTICED = Duration.ofSeconds(3);
  static final Duration AGES = Duration.ofSeconds(30);

  private int edited;

  void beginUnchecked(FleetLayout layout) {
    fleet = SimulatedFleet.unchecked(2, layout);
    fleet.expectRivalOrders();
    fleet.foundCluster();
  }

  Answer add(String berth, ServerId via) {
    String ops = "[{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}]";
    var part = new Request.Part("north", ops.getBytes(UTF_8));
    long atMillis = fleet.server(via).wallMillis();
    return ask(new Request.Edit("s", "c", ++edited, atMillis, 0, List.of(part)), via);
  }

  void assertEveryServerShows(String... berths) {
    fleet.serverIds().forEach(via -> assertThat(stateVia(via)).contains(berths));
  }

  String stateVia(ServerId via) {
    return stateOf("north", via);
  }

  String stateOf(String board, ServerId via) {
    Answer answer = ask(new Request.Read(board, OptionalLong.empty()), via);
    assertThat(answer).as("through %s", via).isInstanceOf(Answer.Found.class);
    return new String(((Answer.Found) answer).snapshot().stateJson(), UTF_8);
  }
}
