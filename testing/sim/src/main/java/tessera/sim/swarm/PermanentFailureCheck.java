package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.time.Duration;
import java.util.List;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/**
 * A {@link LivenessCheck} that includes an operator. Some servers stop permanently, and then the
 * operator issues commands, sensible or not. No command may cost a board the majority that it still
 * had. If the run is long enough, a single dead server must also be replaced automatically.
 */
final class PermanentFailureCheck {
  private static final String PROMISE = "no command leaves a board without a majority";
  private static final String REPAIR = "a server that stays dead is replaced";
  private static final int ROUNDS = 6;
  private static final Duration ROUND = Duration.ofMillis(600);

  /** The time for a dead server to be detected, reported, waited for and replaced. */
  private static final Duration REPAIR_TIME = Duration.ofSeconds(25);

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final LivenessCheck livenessCheck;

  /** A fleet with outages waits for longer than the others, so that its stand-ins last. */
  private final long patienceNanos;

  PermanentFailureCheck(SimulatedFleet fleet, Swarm swarm, RandomChoices random) {
    this.fleet = fleet;
    this.random = random;
    this.livenessCheck = new LivenessCheck(fleet, swarm, random);
    this.patienceNanos = swarm.hasOutages() ? swarm.layout().fleet().replaceAfterNanos() : 0;
  }

  /** Runs the check. Afterwards all faults are repaired and the fleet has settled. */
  void run() {
    if (random.oneIn(4)) {
      awaitRepair(random.pick(fleet.serverIds()));
    } else {
      giveOrders(random.some(random.between(1, 2), fleet.serverIds()));
    }
    fleet.heal();
    fleet.settle();
  }

  private void giveOrders(List<ServerId> dead) {
    dead.forEach(fleet::crash);
    List<ServerId> alive = without(fleet.serverIds(), dead);
    List<SimulatedBoard> working =
        fleet.boards().stream()
            .filter(board -> 2 * without(board.roster(), dead).size() > board.roster().size())
            .toList();
    for (int round = 0; round < ROUNDS; round++) {
      ServerId anyone = random.pick(fleet.serverIds());
      Command command =
          switch (random.between(0, 4)) {
            case 0 -> new Command.Drain(anyone);
            case 1 -> new Command.Remove(anyone);
            case 2 -> new Command.Undrain(anyone);
            default -> OperatorActions.resizing(fleet, random, random.pick(fleet.boards()));
          };
      fleet.order(command, random.pick(alive), 1);
      fleet.runFor(ROUND);
      for (SimulatedBoard board : working) {
        List<ServerId> left = without(board.roster(), dead);
        require(
            2 * left.size() > board.roster().size(),
            PROMISE,
            "%s is on %s, with %s dead",
            board,
            board.roster(),
            dead);
        livenessCheck.demand(board, left, "edit", planner -> planner.submit(board));
      }
    }
  }

  private void awaitRepair(ServerId dead) {
    fleet.crash(dead);
    fleet.runFor(REPAIR_TIME.plusNanos(patienceNanos));
    ServerId via = random.pick(without(fleet.serverIds(), List.of(dead)));
    var status = (Report.Fleet) fleet.ask(new Command.Status(), via);
    long able =
        status.servers().stream()
            .filter(server -> server.state().equals("active") && !server.name().equals(dead))
            .count();
    require(
        !status.directory().contains(dead) || able < status.directory().size(),
        REPAIR,
        "%s is still in the directory: %s",
        dead,
        status);
    for (Report.Entry entry : ((Report.Boards) fleet.ask(new Command.ListBoards(), via)).boards()) {
      require(
          entry.roster().stream().noneMatch(dead::sameHost)
              || entry.pinned()
              || entry.kept() != null
              || able < entry.size(),
          REPAIR,
          "%s is still in %s: %s",
          dead,
          entry,
          status);
    }
  }

  private static List<ServerId> without(List<ServerId> servers, List<ServerId> dead) {
    return servers.stream().filter(server -> !dead.contains(server)).toList();
  }
}
