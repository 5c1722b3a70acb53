package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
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

  /** A confirmed edit that added a berth. */
  private record Addition(String board, String berth, long seq) {
    boolean isIn(String state) {
      return state.contains('"' + berth + '"');
    }
  }

  private final List<Addition> additions = new ArrayList<>();
  private int edited;

  void beginUnchecked(FleetLayout layout) {
    additions.clear();
    fleet = SimulatedFleet.unchecked(2, layout);
    fleet.expectRivalOrders();
    fleet.foundCluster();
  }

  Answer add(String berth, ServerId via) {
    return addTo("north", berth, via);
  }

  Answer addTo(String board, String berth, ServerId via) {
    String ops = "[{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}]";
    var part = new Request.Part(board, ops.getBytes(UTF_8));
    long atMillis = fleet.server(via).wallMillis();
    Answer answer = ask(new Request.Edit("s", "c", ++edited, atMillis, 0, List.of(part)), via);
    noteAddition(berth, answer);
    return answer;
  }

  /** Tells the assertions below of an edit that added this berth to each of its boards. */
  void noteAddition(String berth, Answer answer) {
    if (answer instanceof Answer.Confirmed confirmed) {
      confirmed.seqs().forEach((board, seq) -> additions.add(new Addition(board, berth, seq)));
    }
  }

  /**
   * Leaves the directory's servers A, B and C with this side alone, and cuts off all others. Those
   * still reach each other.
   */
  void giveDirectoryTo(ServerId... side) {
    fleet.network().heal();
    fleet.network().partition(Stream.concat(Stream.of(A, B, C), Stream.of(side)).toList());
    fleet.runFor(NOTICED);
  }

  /**
   * Asserts that every server shows exactly these of the confirmed edits of "north", and that
   * {@linkplain #assertConfirmedEditsAreKept none is lost}.
   */
  void assertNorthGoesOnWith(String... berths) {
    assertEveryServerShows(berths);
    for (ServerId via : fleet.serverIds()) {
      String state = stateVia(via);
      assertThat(additions)
          .as("the confirmed edits that %s shows", via)
          .filteredOn(edit -> edit.board().equals("north") && edit.isIn(state))
          .extracting(Addition::berth)
          .isSubsetOf(berths);
    }
    assertConfirmedEditsAreKept(fleet.serverIds().get(0));
  }

  /**
   * Asserts that every confirmed edit can be read through that server, on its board or in a kept
   * copy that {@code status} names, and that no two were confirmed with one {@code seq}.
   */
  void assertConfirmedEditsAreKept(ServerId via) {
    assertThat(additions.stream().distinct().map(edit -> edit.board() + " " + edit.seq()))
        .as("the confirmed seqs")
        .doesNotHaveDuplicates();
    for (String board : additions.stream().map(Addition::board).distinct().toList()) {
      var states = new ArrayList<>(keptStatesOf(board, via));
      states.add(stateOf(board, via));
      assertThat(additions)
          .as("the confirmed edits of %s that are in none of %s", board, states)
          .filteredOn(edit -> edit.board().equals(board) && states.stream().noneMatch(edit::isIn))
          .isEmpty();
    }
  }

  /** Reads each kept copy of the board that {@code status} names on a running server. */
  List<String> keptStatesOf(String board, ServerId via) {
    return status(via).keptCopies().stream()
        .filter(copy -> copy.original().equals(board) && fleet.server(copy.server()).isUp())
        .map(copy -> stateOf(copy.board(), via))
        .toList();
  }

  /** Sets whether the servers other than this one lack the room for another's kept copy. */
  void leaveNoRoomBeside(ServerId holder, boolean isFull) {
    fleet.servers().stream()
        .filter(server -> !server.id().equals(holder))
        .flatMap(server -> server.folder().disks().stream())
        .forEach(disk -> disk.archive().reportNoFreeSpace(isFull));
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
