package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/**
 * Cuts a minority of a board off, and restarts all other members together. Then those go down, one
 * of them returns with a disk from before, and the former minority restarts beside it. If that disk
 * passed for current, the board would lose what was confirmed in between.
 */
record JointRestartFault(
    FaultContext context, SimulatedServer pivot, List<ServerId> half, List<ServerId> otherHalf) {
  /** Long enough for members to use their proofs without a proven peer. */
  private static final long STAGE_NANOS = 4_000 * MILLIS;

  static void inject(FaultContext context, SimulatedServer pivot) {
    List<ServerId> others =
        context.random.shuffled(context.boardOf(pivot).roster()).stream()
            .filter(it -> !it.equals(pivot.id()))
            .toList();
    int middle = others.size() / 2;
    var fault =
        new JointRestartFault(
            context, pivot, others.subList(0, middle), others.subList(middle, others.size()));
    SimulatedFolder.Image before = pivot.image();
    fault.restartWithout(fault.half, fault.otherHalf, () -> fault.restartAgain(before));
  }

  private void restartAgain(SimulatedFolder.Image before) {
    if (!context.isOver() && context.disks.allowsAgeing(pivot.id())) {
      pivot.restoreDisk(before);
      restartWithout(otherHalf, half, () -> {});
    }
  }

  private void restartWithout(List<ServerId> away, List<ServerId> company, Runnable next) {
    context.network().partition(away);
    company.forEach(context.fleet::restart);
    context.fleet.restart(pivot.id());
    context.later(STAGE_NANOS, context.workload::burst);
    context.later(
        STAGE_NANOS + 100 * MILLIS,
        () -> {
          context.network().rejoin(away);
          next.run();
        });
  }
}
