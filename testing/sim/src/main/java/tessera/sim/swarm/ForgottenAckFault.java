package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/**
 * A bare majority confirms some edits. All but one member of that majority then lose them, as far
 * as the {@link DiskAssumption} allows, and that member is isolated. The others must wait for it.
 *
 * <p>One bad disk is covered by the "plus one" in the quorum rule for intact members. A second is
 * needed to show whether empty and damaged disks are really excluded from the count.
 */
final class ForgottenAckFault {
  /** Enough flips to hit the board's own records among everything else on the disk. */
  private static final int MOST_FLIPS = 12;

  private ForgottenAckFault() {}

  static void inject(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.random.shuffled(context.boardOf(victim).roster());
    if (roster.size() == 1) {
      return; // An accepted loss has left only this server.
    }
    int majority = roster.size() / 2 + 1;
    List<ServerId> keeper = roster.subList(0, 1);
    List<ServerId> ignorant = roster.subList(majority, roster.size());
    List<SimulatedServer> forgetful =
        roster.subList(1, majority).stream().map(context.fleet::server).toList();
    SimulatedFolder.Image before = forgetful.get(0).image();
    context.network().partition(ignorant);
    context.workload.burst();
    context.later(
        context.random.oneIn(2) ? context.random.scaled(3 * MILLIS, 50 * MILLIS) : context.outage(),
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

  /** Empties or damages the disk, if the assumption allows it. */
  static void spoil(FaultContext context, SimulatedServer server) {
    if (!context.disks.canLose(server.id())) {
      return;
    }
    if (context.random.oneIn(2)) {
      context.disks.lose(server.id());
      server.wipe();
      return;
    }
    context.disks.damage(server.id());
    server.crash();
    context.fleet.world().fault("flip bits on " + server.id());
    for (int flips = context.random.between(1, MOST_FLIPS); flips > 0; flips--) {
      server.disk().flipBit();
    }
  }
}
