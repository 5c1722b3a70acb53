package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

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
final class ForgottenAckFault {
  /** Enough that the board's own records are hit, among all that the disk holds. */
  private static final int MOST_FLIPS = 12;

  private ForgottenAckFault() {}

  static void strike(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.dice.shuffled(context.boardOf(victim).roster());
    if (roster.size() == 1) {
      return; // All that an accepted loss has left.
    }
    int majority = roster.size() / 2 + 1;
    List<ServerId> keeper = roster.subList(0, 1);
    List<ServerId> ignorant = roster.subList(majority, roster.size());
    List<SimulatedServer> forgetful =
        roster.subList(1, majority).stream().map(context.fleet::server).toList();
    SimulatedDisk.Image before = forgetful.get(0).disk().image();
    context.network().partition(ignorant);
    context.workload.burst();
    context.later(
        context.dice.oneIn(2) ? context.dice.scaled(3 * MILLIS, 50 * MILLIS) : context.outage(),
        () -> {
          if (context.disks.allowsAgeing(forgetful.get(0).id())) {
            forgetful.get(0).restoreDisk(before);
          }
          forgetful.stream().skip(1).forEach(server -> spoil(context, server));
          context.network().rejoin(ignorant);
          context.network().partition(keeper);
          forgetful.forEach(SimulatedServer::start);
          context.later(500 * MILLIS + context.outage(), () -> context.network().rejoin(keeper));
        });
  }

  private static void spoil(FaultContext context, SimulatedServer server) {
    if (!context.disks.allowsLosing(server.id())) {
      return;
    }
    if (context.dice.oneIn(2)) {
      server.wipe();
      return;
    }
    server.crash();
    context.fleet.world().fault("flip bits on " + server.id());
    for (int flips = context.dice.between(1, MOST_FLIPS); flips > 0; flips--) {
      server.disk().flipBit();
    }
  }
}
