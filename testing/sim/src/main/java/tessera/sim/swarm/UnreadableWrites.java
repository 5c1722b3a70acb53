package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.function.Consumer;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/**
 * Losses of power that leave the last write unreadable. A board may wait only while that is so on
 * too many of its disks, so only those faults have a remedy, and all boards must work after it.
 */
final class UnreadableWrites {
  private UnreadableWrites() {}

  /** The sectors stay bad, as does one more anywhere in the front log, and nobody helps. */
  static void onOneDisk(FaultContext context, SimulatedServer victim) {
    if (!context.isFounding() && context.disks.allowsDamaging(victim.id())) {
      cutPower(List.of(victim));
      change(context, victim, "spoil the last write", SimulatedDisk::spoilLastWrite);
      victim.folder().front().ifPresent(SimulatedDisk::spoilAnySector);
      context.later(context.outage(), victim::start);
    }
  }

  /** The writes may have been acknowledged. Their sectors recover, and the servers restart. */
  static void untilTheyRecover(FaultContext context, SimulatedServer unused) {
    inject(context, SimulatedDisk::spoilLastWrite, "recover", SimulatedDisk::recoverSectors);
  }

  /** The writes are torn and stay unreadable, so the operator loses nothing by giving them up. */
  static void untilTheyAreGivenUp(FaultContext context, SimulatedServer unused) {
    inject(
        context,
        SimulatedDisk::spoilTornWrite,
        "give up",
        disk -> {
          context.hasGivenUpWrites = true;
          disk.giveUpLastWrites();
        });
  }

  /**
   * The remedy is not among the steps that can be called off, since no fleet heals without it. Even
   * a torn batch may have edits that the front log had acknowledged. Beside an old disk, which
   * passes for intact, that could hide their last copy, and so break the {@link DiskAssumption}.
   */
  private static void inject(
      FaultContext context,
      Consumer<SimulatedDisk> spoil,
      String name,
      Consumer<SimulatedDisk> remedy) {
    List<SimulatedServer> servers = context.fleet.servers();
    if (context.isFounding() || servers.stream().anyMatch(it -> context.disks.isOld(it.id()))) {
      return;
    }
    long waitNanos = context.outage();
    context.runExclusively(waitNanos + 100 * MILLIS);
    servers.forEach(server -> server.stallDisk(context.random.oneIn(2)));
    context.workload.burst();
    context.later(
        context.random.scaled(MILLIS / 10, 50 * MILLIS),
        () -> {
          cutPower(servers);
          for (SimulatedServer server : servers) {
            server.stallDisk(false);
            change(context, server, "spoil the last write", spoil);
            server.start();
          }
          context.owe(
              waitNanos,
              () -> {
                for (SimulatedServer server : servers) {
                  server.crash();
                  change(context, server, name + " the last write", remedy);
                  server.start();
                }
              });
        });
  }

  private static void cutPower(List<SimulatedServer> servers) {
    for (SimulatedServer server : servers) {
      server.crash();
      server.folder().disks().forEach(disk -> disk.bootMark().onPowerLost());
    }
  }

  private static void change(
      FaultContext context, SimulatedServer server, String what, Consumer<SimulatedDisk> change) {
    context.fleet.world().fault(what + " of " + server.id());
    server.folder().disks().forEach(change);
  }
}
