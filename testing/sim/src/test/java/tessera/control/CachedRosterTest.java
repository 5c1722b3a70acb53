package tessera.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** G is no keeper, and has cached a roster that has changed since. */
final class CachedRosterTest extends FleetScenario {
  @Test
  void historyIsNotGoneWhileANewMemberHasIt() {
    SimulatedBoard board = beginWithACachedRoster();
    order(new Command.Resize("north", 5), A);
    awaitRoster(board, 5);
    for (int edit = 0; edit < 160; edit++) {
      String[] ops = {
        Ops.book("c", "B1", 0, 5), Ops.annotateWithNoise("c", 3_500, edit), Ops.cancel("c")
      };
      fleet.runUntil(fleet.planner("ines").via(D).submit(board, ops)::isConfirmed);
    }
    fleet.runFor(ofSeconds(30));
    for (ServerId member : List.of(D, E, F)) {
      var folder = fleet.server(member).disk().archive();
      folder.allow(folder.usedBytes() / 2);
    }
    fleet.runFor(ofSeconds(30));
    assertThat(List.of(D, E, F))
        .allMatch(it -> fleet.server(it).metric("archive_edits_cut_total") > 0);

    assertThat(ask(new Request.History("north", 0, 1), G)).isInstanceOf(Answer.Edits.class);
  }

  @Test
  void theFullDiskOfItsLastMemberDoesNotStopEditsForGood() {
    SimulatedBoard board = beginWithACachedRoster();
    for (ServerId member : List.of(E, F)) {
      order(new Command.Drain(member), A);
      awaitRoster(board, 3, member);
    }
    fleet.runFor(CALM);
    fleet.server(D).fillDisk(true);
    while (fleet.server(D).metric("log_disk_full") == 0) {
      confirm(board, A);
    }
    fleet.runFor(CALM);

    var edit = fleet.planner("omar").via(G).withAttempts(1);
    var first = edit.submit(board);
    fleet.runUntil(first::isAnswered);
    assertThat(first.lastAnswer())
        .hasFieldOrPropertyWithValue("reason", Answer.Refused.Reason.OVERLOADED);
    fleet.runFor(ofSeconds(1));

    var next = edit.submit(board);
    fleet.runUntil(next::isAnswered);
    assertThat(next.isConfirmed()).isTrue();
  }

  private SimulatedBoard beginWithACachedRoster() {
    var layout = FleetLayout.of(7).withSmallSettings();
    fleet = SimulatedFleet.withSeed(1, layout.with(layout.fleet().withKeepers(1)));
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(G), A); // It only forwards.
    confirm(board, G);
    assertThat(fleet.server(G).directory().isWhole()).isFalse();
    return board;
  }
}
