package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/**
 * Silently corrupts one replica's state. It does so at most once per board, so that only one copy
 * is wrong.
 */
final class StateCorruptionFault {
  /** Enough edits that, with small settings, a member that misses them is given a snapshot. */
  private static final int EDITS_MISSED = 40;

  private static final long EDIT_GAP_NANOS = 2 * MILLIS;

  private StateCorruptionFault() {}

  /** Corrupts a replica regardless of other faults in progress. */
  static void tamper(FaultContext context, SimulatedServer victim) {
    tamper(context, context.boardOf(victim), victim.id());
  }

  /**
   * Lets a member fall far behind. The victim's state is then corrupted while no peer can compare
   * hashes with it, and it is the only member that the lagging one can reach when it returns.
   */
  static void corruptDonor(FaultContext context, SimulatedServer victim) {
    SimulatedBoard board = context.boardOf(victim);
    if (!isEligible(context, board)) {
      return;
    }
    List<ServerId> others =
        context.random.shuffled(board.roster()).stream()
            .filter(server -> !server.equals(victim.id()))
            .toList();
    SimulatedServer laggard = context.fleet.server(others.get(0));
    long awayNanos = 900 * MILLIS;
    context.runExclusively(awayNanos + 500 * MILLIS + context.random.below(1_000 * MILLIS));
    laggard.crash();
    for (int i = 0; i < EDITS_MISSED; i++) {
      context.later(
          600 * MILLIS + i * EDIT_GAP_NANOS, () -> context.workload.editAt(victim.id(), board));
    }
    context.later(
        awayNanos,
        () -> {
          context.network().partition(List.of(victim.id(), laggard.id()));
          tamper(context, board, victim.id());
          laggard.start();
        });
  }

  private static void tamper(FaultContext context, SimulatedBoard board, ServerId victim) {
    if (isEligible(context, board) && board.isOn(victim) && board.on(victim).seq() > 0) {
      context.tamperedBoards.add(board.name());
      board.on(victim).replica().tamper();
    }
  }

  private static boolean isEligible(FaultContext context, SimulatedBoard board) {
    return context.fleet.boards().contains(board)
        && board.isCreated()
        && (!context.hasHadCatastrophe || isWholeAgain(context, board))
        && !context.tamperedBoards.contains(board.name());
  }

  /** Until then, the survivors of a loss may be too few to outvote a wrong copy. */
  private static boolean isWholeAgain(FaultContext context, SimulatedBoard board) {
    return context.disks.canOutvote(board.group().orElseThrow());
  }
}
