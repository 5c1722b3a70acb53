package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Faults that break nothing but make work slow, and that last while several others come and go. */
final class SlowFaults {
  private static final int OUTAGES = 8;

  private SlowFaults() {}

  static void separateServers(FaultContext context, SimulatedServer unused) {
    long lastingNanos = OUTAGES * context.outage();
    for (SimulatedServer server : context.fleet.servers()) {
      for (ServerId other : context.others(server)) {
        context.network().delay(server.id(), other, context.random.below(60 * MILLIS));
        context.later(lastingNanos, () -> context.network().delay(server.id(), other, 0));
      }
    }
  }

  static void narrowLink(FaultContext context, SimulatedServer victim) {
    long bytesPerSecond = context.random.scaled(20_000, 1_000_000);
    context.network().narrow(victim.id(), bytesPerSecond);
    if (bytesPerSecond % 2 == 0) {
      victim.backlogFor(bytesPerSecond % 3_000 * MILLIS);
    }
    for (ServerId other : context.others(victim)) {
      context.later(
          OUTAGES * context.outage(), () -> context.network().repairOneWay(other, victim.id()));
    }
  }

  /** Shared storage fails on all servers together, and they may have to start meanwhile. */
  static void failReads(FaultContext context, SimulatedServer victim) {
    List<SimulatedDisk> disks =
        context.fleet.servers().stream()
            .flatMap(server -> server.folder().disks().stream())
            .toList();
    disks.forEach(disk -> disk.failReads(true));
    if (context.random.oneIn(2)) {
      ServerFaults.crashEverything(context, victim);
    }
    context.later(OUTAGES * context.outage(), () -> disks.forEach(disk -> disk.failReads(false)));
  }

  static void slowDisk(FaultContext context, SimulatedServer victim) {
    long extraNanos = context.random.scaled(1 * MILLIS, 50 * MILLIS);
    victim.folder().disks().forEach(disk -> disk.slowDown(extraNanos));
    context.later(
        OUTAGES * context.outage(),
        () -> victim.folder().disks().forEach(disk -> disk.slowDown(0)));
  }
}
