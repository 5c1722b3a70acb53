package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Pauses a server with edits waiting in its sockets, and resumes it after their board has applied
 * their retries and forgotten the outcomes. The edits carry no {@code at}.
 */
final class LongPause {
  private LongPause() {}

  static void inject(FaultContext context, SimulatedServer victim) {
    if (context.fleet.boards().isEmpty()) {
      return;
    }
    SimulatedBoard board = context.random.pick(context.fleet.boards());
    List<Submission> edits = new ArrayList<>();
    Runnable send = () -> context.workload.editWithoutAt(victim.id(), board).ifPresent(edits::add);
    // The server may have read this edit, and be processing it when it is paused.
    send.run();
    context.later(
        context.random.below(MILLIS / 2),
        () -> {
          if (context.random.oneIn(3)) {
            victim.suspend();
          } else {
            victim.pause();
          }
          send.run();
          context.later(step(context), () -> resend(context, victim, board, edits));
        });
  }

  private static void resend(
      FaultContext context, SimulatedServer victim, SimulatedBoard board, List<Submission> edits) {
    edits.forEach(edit -> edit.resendVia(context.random.pick(context.others(victim))));
    context.later(step(context), () -> age(context, victim, board, 2));
  }

  /** A board forgets an outcome only at the second edit that comes minutes after the one before. */
  private static void age(
      FaultContext context, SimulatedServer victim, SimulatedBoard board, int rounds) {
    if (rounds == 0) {
      victim.resume();
      return;
    }
    ServerFaults.outliveOutcomes(context);
    context.later(
        step(context),
        () -> {
          context.others(victim).forEach(other -> context.workload.editAt(other, board));
          context.later(step(context), () -> age(context, victim, board, rounds - 1));
        });
  }

  private static long step(FaultContext context) {
    return context.random.scaled(50 * MILLIS, 500 * MILLIS);
  }
}
