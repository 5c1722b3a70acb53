package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.directory.FleetPosition;
import tessera.group.api.GroupId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/**
 * Isolates one server from some or all of a healthy board's servers, and has an operator ask it to
 * accept their loss. The rest of the fleet can still reach them, so the command must be refused.
 */
final class MistakenLoss {
  private static final long LONGEST_WAIT_NANOS = 1_200 * MILLIS;

  /** Longer than the command may take, so that no other fault is injected while it runs. */
  private static final long ORDER_NANOS = 1_600 * MILLIS;

  private MistakenLoss() {}

  static void inject(FaultContext context, SimulatedServer victim) {
    SimulatedBoard board = context.boardOf(victim);
    List<ServerId> outsiders =
        context.fleet.serverIds().stream().filter(id -> !board.roster().contains(id)).toList();
    if (outsiders.isEmpty() || !board.isCreated()) {
      return;
    }
    ServerId via = context.random.pick(outsiders);
    int size = board.roster().size();
    // With no second outsider to relay, one of the board's servers must stay within reach.
    int most = outsiders.size() > 1 ? size : size - 1;
    if (most <= size / 2) {
      return;
    }
    List<ServerId> unreached =
        context.random.some(context.random.between(size / 2 + 1, most), board.roster());
    List<ServerId> named = context.random.oneIn(2) ? unreached : board.roster();
    long waitNanos = context.random.below(LONGEST_WAIT_NANOS);
    context.runExclusively(waitNanos + ORDER_NANOS);
    unreached.forEach(server -> context.network().cut(via, server));
    context.later(
        waitNanos,
        () -> {
          if (!board.equals(context.fleet.directory())
              || knowsARelay(context.fleet.server(via), unreached)) {
            ask(context, board, named, via);
          }
        });
  }

  /**
   * A server that was cut off before the others had registered cannot know that they exist, and may
   * rebuild the directory. It must still not give up any other board.
   */
  private static boolean knowsARelay(SimulatedServer via, List<ServerId> unreached) {
    return via.isUp()
        && Stream.concat(
                via.directory().positions().stream().map(FleetPosition::id),
                via.peers().stream().map(ServerId::host))
            .anyMatch(other -> !other.equals(via.id()) && !unreached.contains(other));
  }

  private static void ask(
      FaultContext context, SimulatedBoard board, List<ServerId> named, ServerId via) {
    // Earlier faults may have left the board, or the relaying server, really unhealthy.
    if (!board.isCaughtUp()
        || !board.roster().containsAll(named)
        || !context.fleet.servers().stream().allMatch(server -> server.isReady())) {
      return;
    }
    String name = board.equals(context.fleet.directory()) ? DirectoryApp.NAME : board.name();
    GroupId group = board.group().orElseThrow();
    boolean isBeingDeleted = context.deletions.include(group);
    context
        .fleet
        .order(new Command.AcceptLoss(named, name, true), via, 1)
        .whenOver(
            order -> {
              Answer answer = order.lastAnswer();
              // An operator's own deletion may have ended the board meanwhile. A server that has
              // not heard of that is right to say that no copy is left, but nothing else.
              boolean isExcused =
                  isBeingDeleted
                      && answer instanceof Report.Rescue rescue
                      && rescue.warning().startsWith("No copy is left")
                      && context.fleet.servers().stream()
                          .allMatch(server -> server.replica(group).isEmpty());
              require(
                  isExcused || !(answer instanceof Report.Rescue),
                  "accept-loss is refused for a board that works",
                  "%s, asked to give up %s, said %s",
                  via,
                  named,
                  answer);
            });
  }
}
