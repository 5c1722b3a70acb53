package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.Optional;
import tessera.api.Command;
import tessera.base.Build;
import tessera.sim.world.SimulatedBuilds;
import tessera.sim.world.SimulatedServer;

/** A hasty operator changes servers' builds in both directions, and finalizes at any moment. */
final class Upgrades {
  private Upgrades() {}

  static void swapBuild(FaultContext context, SimulatedServer victim) {
    if (isFounded(context)) {
      SimulatedBuilds builds = context.fleet.world().builds();
      install(
          context, victim, victim.build().equals(builds.older()) ? builds.newer() : builds.older());
      // With such a disk, only its peers can tell an old build that the cluster has finalized.
      if (context.random.oneIn(3)) {
        context.random.pick(List.of(Fault.WIPED_DISK, Fault.OLD_DISK)).inject(context, victim);
      }
    }
  }

  /** Upgrades the servers in turn, and finalizes. */
  static void upgradeAll(FaultContext context, SimulatedServer victim) {
    if (!isFounded(context)) {
      return;
    }
    SimulatedBuilds builds = context.fleet.world().builds();
    Optional<SimulatedServer> old =
        context.fleet.servers().stream()
            .filter(it -> it.build().equals(builds.older()))
            .findFirst();
    if (old.isPresent()) {
      install(context, old.get(), builds.newer());
      context.later(
          context.random.scaled(1 * MILLIS, 200 * MILLIS), () -> upgradeAll(context, victim));
    } else {
      context.later(
          context.random.scaled(20 * MILLIS, 500 * MILLIS), () -> finalizeUpgrade(context, victim));
    }
  }

  /** Often a server goes back, or an old one joins, while the command is under way. */
  private static void finalizeUpgrade(FaultContext context, SimulatedServer victim) {
    OperatorActions.give(context, new Command.FinalizeUpgrade());
    if (context.random.oneIn(2)) {
      Fault race = context.random.oneIn(3) ? Fault.NEW_SERVER : Fault.OTHER_BUILD;
      context.later(
          context.random.scaled(100 * MICROS, 20 * MILLIS), () -> race.inject(context, victim));
    }
  }

  /** Before that, the next build would found the cluster in its own format. */
  private static boolean isFounded(FaultContext context) {
    return context.fleet.requestInit().isCreated();
  }

  private static void install(FaultContext context, SimulatedServer server, Build build) {
    server.install(build);
    ServerFaults.restartQuickly(context, server);
  }
}
