package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedServer;

/** Network faults: partitions, delays and lost datagrams. */
final class NetworkFaults {
  private NetworkFaults() {}

  static void isolate(FaultContext context, SimulatedServer victim) {
    cutOff(context, List.of(victim.id()), true, true);
  }

  static void partition(FaultContext context, SimulatedServer victim) {
    cutOff(context, sideOf(context, victim), true, true);
  }

  static void partitionOneWay(FaultContext context, SimulatedServer victim) {
    boolean mute = context.random.oneIn(2);
    cutOff(
        context,
        context.random.oneIn(2) ? List.of(victim.id()) : sideOf(context, victim),
        mute,
        !mute);
  }

  /** Leaves some paths around the cut, so that servers disagree about who is alive. */
  static void partitionPartly(FaultContext context, SimulatedServer victim) {
    long outageNanos = context.outage();
    for (ServerId from : sideOf(context, victim)) {
      for (ServerId to : someOthers(context, context.fleet.server(from))) {
        if (context.random.oneIn(4)) {
          context.network().cutOneWay(from, to);
        } else {
          context.network().cut(from, to);
        }
        context.later(outageNanos, () -> context.network().repair(from, to));
      }
    }
  }

  /**
   * Blocks wires one by one and unblocks them in another order. This is FoundationDB's most
   * effective fault, which it calls swizzle-clogging.
   */
  static void clog(FaultContext context, SimulatedServer victim) {
    long spreadNanos = context.random.scaled(100 * MICROS, 300 * MILLIS);
    for (ServerId server : sideOf(context, victim)) {
      for (ServerId other : someOthers(context, context.fleet.server(server))) {
        boolean outward = context.random.oneIn(2);
        ServerId from = outward ? server : other;
        ServerId to = outward ? other : server;
        context.later(
            context.random.below(spreadNanos),
            () -> {
              context.network().hold(from, to);
              context.later(context.outage(), () -> context.network().repairOneWay(from, to));
            });
      }
    }
  }

  static void slowWires(FaultContext context, SimulatedServer victim) {
    for (ServerId other : someOthers(context, victim)) {
      boolean outward = context.random.oneIn(2);
      ServerId from = outward ? victim.id() : other;
      ServerId to = outward ? other : victim.id();
      context.network().delay(from, to, context.random.scaled(2 * MILLIS, 1 * SECONDS));
      context.network().dropJumbo(from, to); // The detour has a smaller MTU.
      context.later(2 * context.outage(), () -> context.network().repairOneWay(from, to));
    }
  }

  static void makeLossy(FaultContext context, SimulatedServer unused) {
    context.network().setConditions(Swarm.conditions(context.random, 0.5));
    context.later(
        context.outage(), () -> context.network().setConditions(context.swarm.conditions()));
  }

  /** The victim, with up to half of the others. */
  static List<ServerId> sideOf(FaultContext context, SimulatedServer victim) {
    List<ServerId> others = context.others(victim);
    List<ServerId> side = context.random.some(context.random.between(0, others.size() / 2), others);
    side.add(victim.id());
    return side;
  }

  static List<ServerId> someOthers(FaultContext context, SimulatedServer server) {
    List<ServerId> others = context.others(server);
    return context.random.some(context.random.between(1, others.size()), others);
  }

  private static void cutOff(
      FaultContext context, List<ServerId> side, boolean leaving, boolean entering) {
    context.network().partition(side, leaving, entering);
    context.later(context.outage(), () -> context.network().rejoin(side));
  }
}
