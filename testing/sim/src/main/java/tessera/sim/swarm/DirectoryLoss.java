package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.api.Roster;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Makes the directory lose confirmed edits, once or twice in a row. One of its servers is stopped
 * or isolated while the fleet changes, the others lose their disks, and the operator recovers from
 * the stale one. Every board keeps a majority of its disks, so the checkers excuse no loss on any
 * board.
 */
final class DirectoryLoss {
  private static final String PROMISE = "the directory goes on from a survivor";
  private static final int BOARD_SERVERS = 3;
  private static final int MAX_ORDERS = 20;
  private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_ABSENCE_NANOS = Duration.ofSeconds(12).toNanos();

  private final SimulatedFleet fleet;
  private final RandomChoices random;

  DirectoryLoss(SimulatedFleet fleet, RandomChoices random) {
    this.fleet = fleet;
    this.random = random;
  }

  /** Runs the fault. The fleet is settled before and after it. */
  void run() {
    // Restart, so that earlier bit flips are repaired now and not found on the only survivor.
    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.settle();
    for (int rounds = random.between(1, 2); rounds > 0; rounds--) {
      prepare();
      List<ServerId> roster = fleet.directory().roster();
      ServerId survivor = random.pick(roster);
      List<ServerId> lost = roster.stream().filter(id -> !id.equals(survivor)).toList();
      // An empty server joins through a seed that has kept its disk.
      if (roster.size() < 3 || fleet.seeds().stream().allMatch(lost::contains)) {
        return;
      }
      deleteBoardsThatNeed(lost);
      if (mayLose(roster, lost)) {
        changeTheFleetWithout(survivor);
      }
      // The fleet may have moved a board, or the directory, automatically.
      if (mayLose(roster, lost)) {
        goOnFrom(survivor, lost);
      }
      fleet.heal();
      fleet.settle();
    }
  }

  /** Leaves enough active servers outside the directory to hold a board. */
  private void prepare() {
    fleet.serverIds().forEach(id -> await(fleet.order(new Command.Undrain(id), id, MAX_ORDERS)));
    while (outsiders().size() < BOARD_SERVERS) {
      addServer();
    }
    fleet.settle();
  }

  /** Adds a server whose clock agrees with the others, which may all have jumped ahead together. */
  private ServerId addServer() {
    long[] clocks =
        fleet.servers().stream().mapToLong(SimulatedServer::wallMillis).sorted().toArray();
    SimulatedServer server = fleet.addServer();
    server.setClock(clocks[clocks.length / 2] - server.wallMillis());
    return server.id();
  }

  private boolean mayLose(List<ServerId> directory, List<ServerId> lost) {
    return directory.equals(fleet.directory().roster())
        && outsiders().stream().noneMatch(fleet.directory()::isOn)
        && fleet.boards().stream().noneMatch(board -> needs(board, lost));
  }

  private static boolean needs(SimulatedBoard board, List<ServerId> lost) {
    long held = lost.stream().filter(id -> board.roster().contains(id) || board.isOn(id)).count();
    return 2 * held >= board.roster().size();
  }

  private void deleteBoardsThatNeed(List<ServerId> lost) {
    for (SimulatedBoard board : fleet.boards()) {
      if (needs(board, lost)) {
        await(fleet.requestDeletion(board, random.pick(fleet.serverIds())));
      }
    }
    fleet.settle();
  }

  private void changeTheFleetWithout(ServerId survivor) {
    if (random.oneIn(2)) {
      fleet.crash(survivor);
    } else {
      fleet.network().partition(List.of(survivor));
    }
    for (int steps = random.between(1, 3); steps > 0; steps--) {
      makeBoard(outsiders());
      if (random.oneIn(3)) {
        fleet.restart(random.oneIn(2) ? addServer() : random.pick(outsiders()));
        fleet.runFor(Duration.ofMillis(random.between(0, 1_000)));
      }
    }
    fleet.runFor(Duration.ofMillis(random.between(0, 300)));
  }

  private void goOnFrom(ServerId survivor, List<ServerId> lost) {
    fleet.wipeDirectoryExcept(survivor);
    ServerId seed =
        fleet.seeds().stream().filter(id -> !lost.contains(id)).findFirst().orElseThrow();
    List<ServerId> down =
        random.some(random.between(0, BOARD_SERVERS), outsiders()).stream()
            .filter(id -> !id.equals(seed))
            .toList();
    down.forEach(fleet::crash);
    fleet.network().heal();
    fleet.server(survivor).start();
    // An unreachable server may hold a copy of the directory, so the command must name it too.
    List<ServerId> silent = Stream.concat(lost.stream(), down.stream()).toList();
    // The survivor may have missed the joining of the newest server.
    ServerId newest = fleet.serverIds().get(fleet.serverIds().size() - 1);
    ServerId asked = !silent.contains(newest) && random.oneIn(2) ? newest : survivor;
    if (!asked.equals(survivor)) {
      pauseOnceOrdered(fleet.server(asked), fleet.server(survivor), fleet.directory().epoch());
    }
    int closed = fleet.recoveriesClosed();
    acceptLoss(asked, silent);

    lost.forEach(id -> fleet.server(id).start());
    // No board is made until the servers that are down have offered theirs.
    fleet
        .world()
        .after(
            random.below(LONGEST_ABSENCE_NANOS),
            () -> down.forEach(id -> fleet.server(id).start()));
    makeBoard(fleet.serverIds().stream().filter(id -> !down.contains(id)).toList());
    require(
        fleet.recoveriesClosed() > closed,
        "a directory that may have forgotten servers makes no board without the operator's word",
        "%s took the command",
        asked);
    fleet.heal();
    fleet.runUntil(() -> fleet.boards().stream().allMatch(SimulatedBoard::isCaughtUp));
    // The survivor may have forgotten these servers, and then does not wait for their boards.
    fleet.runFor(Duration.ofSeconds(down.isEmpty() ? 0 : 5));
  }

  /** Freezes the server that has taken the command, just as the survivor carries it out. */
  private void pauseOnceOrdered(SimulatedServer asked, SimulatedServer survivor, long epoch) {
    if (survivor.identity().clusterId().generation() > Roster.eraOf(epoch)) {
      asked.pause();
      fleet.world().after(random.below(LONGEST_ABSENCE_NANOS), asked::resume);
    } else if (fleet.directory().epoch() == epoch) {
      fleet.world().after(POLL_NANOS, () -> pauseOnceOrdered(asked, survivor, epoch));
    }
  }

  private void acceptLoss(ServerId asked, List<ServerId> silent) {
    long epoch = fleet.directory().epoch();
    for (int orders = 0; fleet.directory().epoch() == epoch; orders++) {
      require(orders < MAX_ORDERS, PROMISE, "%s", fleet.directory().describeReplicas());
      // It may have forgotten a server, and rejects names that it does not know.
      if (fleet.ask(new Command.Status(), asked) instanceof Report.Fleet status) {
        List<ServerId> lost = status.silent().stream().filter(silent::contains).toList();
        fleet.order(new Command.AcceptLoss(lost, DirectoryApp.NAME, true), asked, 1);
      }
      fleet.runFor(Duration.ofMillis(1_600));
    }
  }

  private void makeBoard(List<ServerId> candidates) {
    String name = "late-" + fleet.boardsRequested();
    SimulatedBoard board =
        fleet.requestBoard(name, BOARD_SERVERS, random.some(BOARD_SERVERS, candidates));
    adoptIfTheSurvivorStaysAlone(board);
    fleet.runUntil(board::isCreated);
    if (!random.oneIn(3)) {
      fleet.runUntil(fleet.planner("inspector").submit(board)::isConfirmed);
    }
    fleet.runUntil(board::isCaughtUp);
  }

  /**
   * Servers join by themselves only a directory of two or more. If every other server has missed
   * the recovery, the survivor has nobody to grow onto, and they need {@code server adopt}.
   */
  private void adoptIfTheSurvivorStaysAlone(SimulatedBoard board) {
    long limitNanos = fleet.world().nanos() + 2 * LONGEST_ABSENCE_NANOS;
    fleet.runUntil(() -> board.isCreated() || fleet.world().nanos() > limitNanos);
    if (!board.isCreated() && fleet.directory().roster().size() == 1) {
      new RecoveringOperator(fleet).finishRecoveries(() -> false, () -> {});
    }
  }

  private List<ServerId> outsiders() {
    List<ServerId> members = fleet.directory().roster();
    return fleet.serverIds().stream().filter(id -> !members.contains(id)).toList();
  }

  private void await(Submission order) {
    fleet.runUntil(order::isFinal);
  }
}
