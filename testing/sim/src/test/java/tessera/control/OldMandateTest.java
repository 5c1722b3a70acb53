package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.group.api.Group;
import tessera.group.api.Mandate;
import tessera.group.api.Roster;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;

/**
 * Lets a survivor that was edited between its two losses meet a side that is busy, and has no edit.
 * The simulator writes only the current disk format, so a roster change removes the descent.
 */
class OldMandateTest extends TwoSidesScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditBetweenTwoLossesIsDefended(boolean isOfDiskFormat9) {
    beginUnchecked(FleetLayout.of(8));
    SimulatedBoard north = fleet.createBoard("north", D, E, F, G, H);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(G, H));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, C, D, E, F), "north", true), G);
    fleet.runFor(NOTICED);
    assertThat(add("chosen", G)).isInstanceOf(Answer.Confirmed.class);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, C, D, E, F, H), "north", true), G);
    fleet.runFor(NOTICED);
    if (isOfDiskFormat9) {
      removeDescent(north.on(G).replica().group());
    }

    keepRejecting();
    fleet.network().heal();
    fleet.runUntil(() -> isContested(north) || !north.isOn(D));
    assertThat(isContested(north)).as("the busy side has opened a contest").isTrue();
    fleet.runFor(AGES);
    fleet.restart(H);
    fleet.runFor(AGES);

    assertEveryServerShows("before", "chosen");
  }

  private static boolean isContested(SimulatedBoard board) {
    return Stream.of(D, E, F)
        .filter(board::isOn)
        .anyMatch(id -> board.on(id).replica().group().rivalry() != null);
  }

  private void removeDescent(Group group) {
    Roster roster = group.roster();
    Mandate full = requireNonNull(roster.mandate());
    var old =
        new Mandate(
            full.era(),
            full.forcedMillis(),
            full.affirmedMillis(),
            full.lost(),
            full.keptProgress(),
            null,
            null);
    fleet.runUntil(
        () -> {
          boolean isRemoved = old.equals(group.roster().mandate());
          group.intend(roster, new Roster(roster.epoch() + 1, roster.servers(), false, old));
          return isRemoved;
        });
  }

  /** The disks are slow, so for two seconds each replica always has an edit to deliver. */
  private void keepRejecting() {
    List.of(D, E, F).forEach(id -> fleet.server(id).disk().slowDown(50 * MILLIS));
    byte[] ops = "[{\"op\":\"equip\",\"addBerths\":[\"before\"]}]".getBytes(UTF_8);
    for (int n = 1; n <= 400; n++) {
      var parts = List.of(new Request.Part("north", ops));
      var edit = new Request.Edit("s", "busy", n, fleet.server(D).wallMillis(), 0, parts);
      fleet.world().after(5 * MILLIS * n, () -> fleet.planner("p").withAttempts(1).send(edit, D));
    }
    fleet.runFor(NOTICED.dividedBy(10));
  }
}
