package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/**
 * Stops a server cleanly while its group cannot spare it, and then starts it twice from the disk
 * that it left: first beside one half of the other members, and then beside the other half. If both
 * processes inherited its proof, the second would lose what the first had confirmed.
 */
record TwoHeirsFault(
    FaultContext context, SimulatedServer victim, List<ServerId> half, List<ServerId> otherHalf) {
  /** Long enough for a suspicion and a view change. */
  private static final long STAGE_NANOS = 600 * MILLIS;

  static void inject(FaultContext context, SimulatedServer victim) {
    var others = new ArrayList<>(context.random.shuffled(context.boardOf(victim).roster()));
    others.remove(victim.id());
    List<ServerId> half = List.copyOf(others.subList(0, others.size() / 2));
    List<ServerId> otherHalf = List.copyOf(others.subList(others.size() / 2, others.size()));
    List<ServerId> away = context.random.oneIn(2) ? half : otherHalf;
    var fault = new TwoHeirsFault(context, victim, half, otherHalf);
    context.network().partition(away);
    context.later(
        STAGE_NANOS,
        () -> {
          if (!context.isOver()) {
            victim.terminate(0, () -> context.later(0, fault::startFirst));
          }
        });
    context.later(STAGE_NANOS + 50 * MILLIS, () -> context.network().rejoin(away));
  }

  private void startFirst() {
    SimulatedFolder.Image left = victim.image();
    Runnable first = () -> startWithout(half, () -> startSecond(left));
    context.later(100 * MILLIS, () -> stumble(first));
  }

  /** Some starts end within moments, at any step of the proof's handover. */
  private void stumble(Runnable next) {
    if (context.isOver() || context.random.oneIn(2)) {
      next.run();
      return;
    }
    victim.start();
    context.later(
        context.random.scaled(MILLIS / 10, 30 * MILLIS),
        () -> {
          if (!context.isOver()) {
            victim.crash();
          }
          stumble(next);
        });
  }

  private void startSecond(SimulatedFolder.Image left) {
    if (!context.isOver() && context.disks.allowsAgeing(victim.id())) {
      victim.restoreDisk(left);
      stumble(() -> startWithout(otherHalf, () -> {}));
    }
  }

  private void startWithout(List<ServerId> away, Runnable next) {
    context.network().partition(away);
    victim.start();
    context.later(STAGE_NANOS, context.workload::burst);
    context.later(
        STAGE_NANOS + 100 * MILLIS,
        () -> {
          context.network().rejoin(away);
          next.run();
        });
  }
}
