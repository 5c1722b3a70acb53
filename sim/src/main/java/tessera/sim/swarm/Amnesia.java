package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/**
 * A bare majority confirms some edits. Then all of it but one member forgets them, as far as the
 * assumption about disks allows, and that member is cut off. The rest must wait for it.
 *
 * <p>One bad disk is covered by the "plus one" of the rule for intact members. It takes a second to
 * show whether empty and damaged disks are really left out of the count.
 */
final class Amnesia {
  /** Enough that the board's own records are hit, among all that the disk holds. */
  private static final int MOST_FLIPS = 12;

  private Amnesia() {}

  static void strike(Stage stage, SimulatedServer victim) {
    List<ServerId> roster = stage.dice.shuffled(stage.boardOf(victim).roster());
    if (roster.size() == 1) {
      return; // All that an accepted loss has left.
    }
    int majority = roster.size() / 2 + 1;
    List<ServerId> keeper = roster.subList(0, 1);
    List<ServerId> ignorant = roster.subList(majority, roster.size());
    List<SimulatedServer> forgetful =
        roster.subList(1, majority).stream().map(stage.fleet::server).toList();
    SimulatedDisk.Image before = forgetful.get(0).disk().image();
    stage.network().partition(ignorant);
    stage.workload.burst();
    stage.later(
        stage.dice.oneIn(2) ? stage.dice.scaled(3 * MILLIS, 50 * MILLIS) : stage.outage(),
        () -> {
          if (stage.disks.allowsAgeing(forgetful.get(0).id())) {
            forgetful.get(0).restoreDisk(before);
          }
          forgetful.stream().skip(1).forEach(server -> spoil(stage, server));
          stage.network().rejoin(ignorant);
          stage.network().partition(keeper);
          forgetful.forEach(SimulatedServer::start);
          stage.later(500 * MILLIS + stage.outage(), () -> stage.network().rejoin(keeper));
        });
  }

  private static void spoil(Stage stage, SimulatedServer server) {
    if (!stage.disks.allowsLosing(server.id())) {
      return;
    }
    if (stage.dice.oneIn(2)) {
      server.wipe();
      return;
    }
    server.crash();
    stage.fleet.world().fault("flip bits on " + server.id());
    for (int flips = stage.dice.between(1, MOST_FLIPS); flips > 0; flips--) {
      server.disk().flipBit();
    }
  }
}
