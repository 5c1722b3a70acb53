package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.ObservedReplica;

/**
 * Plays the operator for a group that waits because a server runs on a disk from before a wipe. The
 * status must name that server, its disk must really be a bad one, and either of the documented
 * remedies must end the wait.
 */
final class SupplantedLogs {
  private static final String PROMISE = "a group waits for a supplanted log only until the remedy";

  /** Long enough for every server to have started, and for a view change that can succeed. */
  private static final Duration GRACE = Duration.ofSeconds(4);

  /** A server that has been flapping may take this much longer to count as alive again. */
  private static final Duration CONTACT = Duration.ofSeconds(10);

  private final FaultContext context;
  private final SimulatedFleet fleet;

  SupplantedLogs(FaultContext context) {
    this.context = context;
    this.fleet = context.fleet;
  }

  /** Is called once all faults have ended. It takes no time in a run without such a disk. */
  void attend() {
    if (!context.disks.mayHaveSupplantedLog()) {
      return;
    }
    fleet.runFor(GRACE);
    for (SimulatedBoard board : context.groups()) {
      long limitNanos = fleet.world().nanos() + CONTACT.toNanos();
      while (!works(board) && awaitedBy(board).isEmpty() && fleet.world().nanos() < limitNanos) {
        fleet.runFor(Duration.ofSeconds(1));
      }
      if (awaitedBy(board).isPresent()) {
        fleet.runFor(GRACE);
        awaitedBy(board).ifPresent(server -> remedy(board, server));
      }
    }
  }

  private static boolean works(SimulatedBoard board) {
    return board.replicas().stream().anyMatch(each -> each.group().status() == Group.Status.MEMBER);
  }

  /** A group that lacks half of its disks needs {@code accept-loss}, whether or not one is old. */
  private static Optional<ServerId> awaitedBy(SimulatedBoard board) {
    List<Group> replicas = board.replicas().stream().map(ObservedReplica::group).toList();
    return works(board)
        ? Optional.empty()
        : replicas.stream()
            .filter(replica -> 2 * replica.waitingFor().size() < replica.roster().size())
            .flatMap(replica -> replica.supplanted().stream())
            .map(ServerId::host)
            .findFirst();
  }

  private void remedy(SimulatedBoard board, ServerId supplanted) {
    String name = board.equals(fleet.directory()) ? DirectoryApp.NAME : board.name();
    require(
        context.disks.isSpoiled(board.group().orElseThrow(), supplanted),
        PROMISE,
        "%s waits for the good disk of %s",
        board,
        supplanted);
    List<ServerId> others = board.roster().stream().filter(id -> !id.equals(supplanted)).toList();
    Answer status = fleet.ask(new Command.Status(), others.get(0));
    requireThatStatusNames(supplanted, name, status);
    // A cluster that is not founded yet takes no command, and asks for the wipe.
    boolean wipes = status instanceof Answer.Refused || context.random.oneIn(2);
    if (wipes && context.disks.allowsLosing(supplanted)) {
      fleet.wipe(supplanted);
      fleet.restart(supplanted);
    } else {
      for (ServerId other : others) {
        if (context.disks.allowsVouching(board.group().orElseThrow(), other)) {
          fleet.ask(new Command.Vouch(other, name, true), other);
        }
      }
    }
    fleet.runFor(GRACE);
    require(awaitedBy(board).isEmpty(), PROMISE, "%s", board.describeReplicas());
  }

  private void requireThatStatusNames(ServerId supplanted, String board, Answer status) {
    require(
        status instanceof Answer.Refused refused
            ? refused.message().contains("waits for " + List.of(supplanted))
            : status instanceof Report.Fleet report
                && report.troubles().stream()
                    .anyMatch(
                        trouble ->
                            trouble.board().equals(board)
                                && trouble.problem().equals("supplanted")
                                && trouble.waitingFor().contains(supplanted.name())),
        PROMISE,
        "%s waits for %s, but the status is %s",
        board,
        supplanted,
        status);
  }
}
