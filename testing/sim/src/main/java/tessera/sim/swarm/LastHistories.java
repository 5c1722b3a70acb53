package tessera.sim.swarm;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;
import static tessera.sim.fleet.Ops.annotateWithNoise;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.BoardEntry;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;

/**
 * Leaves one server with the only copy of a board's history, and then has crashes and an operator's
 * commands try to lose it. The operator wipes a server as soon as the fleet allows that.
 *
 * <p>{@link WholeHistoryCheck} excuses a board on which so many copies are destroyed.
 */
final class LastHistories {
  private static final String KEPT = "the last copy of a history is kept";
  private static final String NOT_LOST = "edits that an absentee has are not called lost";
  private static final int MAX_POLLS = 2_000;

  /** These make a snapshot take a while on a narrow link. */
  private static final int LASTING_CALLS = 20;

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final SimulatedBoard board;
  private final long edits;

  /** The member that goes away. */
  private final ServerId away;

  private final List<ServerId> others;

  static SimulatedFleet fleetFor(World world, RandomChoices random, boolean hasLanes) {
    FleetLayout layout =
        FleetLayout.of(random.between(6, 8))
            .withSmallSettings()
            .with(new FleetSettings(3_000 * SECONDS, 3_000 * SECONDS).withStandInsAfter(SECONDS));
    layout = random.oneIn(2) ? layout : layout.with(layout.fleet().withKeepers(1));
    return new SimulatedFleet(world, hasLanes ? layout.withLanes(Swarm.lanes(random)) : layout);
  }

  /** Founds the cluster, and gives a board more edits than its log keeps. */
  LastHistories(SimulatedFleet fleet, RandomChoices random) {
    this.fleet = fleet;
    this.random = random;
    fleet.foundCluster();
    this.board = fleet.requestBoard("board-0", 3, List.of());
    fleet.runUntil(board::isCreated);
    this.edits = random.between(100, 160);
    for (int i = 0; i < edits; i++) {
      String call = "c" + i;
      String[] ops = {
        book(call, "B1", 10L * i, 10L * i + 5), annotateWithNoise(call, 3_500, i), cancel(call)
      };
      ops = i < LASTING_CALLS ? Arrays.copyOf(ops, 2) : ops;
      fleet.runUntil(fleet.planner("ines").submit(board, ops)::isConfirmed);
    }
    fleet.runFor(ofSeconds(5));
    this.away = random.pick(board.roster().stream().filter(it -> !it.equals(A)).toList());
    this.others = board.roster().stream().filter(it -> !it.equals(away)).toList();
  }

  void run() {
    switch (random.between(0, 3)) {
      case 0 -> leaveItWithTheStandIn();
      case 1 -> leaveItOnTheLargestDisk();
      default -> leaveItWithTheAbsentee();
    }
    fleet.heal();
    Outages.awaitReturns(fleet);
    fleet.settle();
    for (long after = 0; after < edits; ) {
      after += readAfter(after);
    }
  }

  private void leaveItWithTheStandIn() {
    awaitStandIn();
    fleet.runFor(ofSeconds(20));
    fleet.wipe(away);
    loseFiles(others, true);
  }

  private void leaveItWithTheAbsentee() {
    awaitStandIn();
    fleet.runFor(ofNanos(random.below(20 * SECONDS)));
    boolean isNoticed = random.oneIn(2);
    loseFiles(board.roster(), isNoticed);
    if (!isNoticed) {
      fleet.ask(new Command.Resize(board.name(), 4), A);
    }
    fleet.runFor(ofSeconds(45));
    Answer check = fleet.ask(new Command.CheckStop(List.of(away)), A);
    require(!(check instanceof Report.StopCheck it && it.okToStop()), KEPT, "%s may stop", away);

    boolean isDrained = random.oneIn(2);
    for (int crashes = random.between(0, 3); crashes > 0; crashes--) {
      fleet.restart(away);
      crashAsItReturns();
    }
    if (isDrained) {
      fleet.order(new Command.Drain(away), A, 3);
    }
    fleet.restart(away);
    if (isDrained) {
      wipeOnceCleared();
    } else {
      await(() -> entry().regulars() == null, "the absentee gets its place back");
    }
    long lost = fleet.counts().getOrDefault("history_edits_lost_total", 0L);
    require(lost == 0, NOT_LOST, "%d were", lost);
  }

  private void leaveItOnTheLargestDisk() {
    for (ServerId small : others) {
      List<SimulatedDisk> disks = fleet.server(small).folder().disks();
      long bytes = disks.stream().mapToLong(it -> it.archive().usedBytes()).sum();
      long share = bytes / random.between(2, 4);
      disks.forEach(it -> it.archive().allow(share));
    }
    fleet.runFor(ofSeconds(20));
    fleet.crash(away);
    fleet.runFor(ofNanos(random.below(40 * SECONDS)));
    fleet.order(random.oneIn(2) ? new Command.Drain(away) : new Command.Remove(away), A, 10);
    fleet.runFor(ofSeconds(random.between(20, 60)));
    if (random.oneIn(2)) {
      // A member that is silent may be the one that wants the edits.
      board.roster().stream()
          .filter(it -> !others.contains(it) && !it.equals(A))
          .forEach(fleet::crash);
      fleet.restart(away);
      fleet.runFor(ofSeconds(5));
    }
    fleet.heal();
    wipeOnceCleared();
  }

  private void awaitStandIn() {
    fleet.crash(away);
    await(
        () -> !entry().absentees().isEmpty() && entry().target().isEmpty(),
        "a board takes a stand-in");
  }

  /** A server finds at once what is missing when it restarts, and otherwise only by a survey. */
  private void loseFiles(List<ServerId> servers, boolean restart) {
    fleet.world().fault("destroy the history on " + servers);
    for (ServerId server : servers) {
      for (SimulatedDisk disk : fleet.server(server).folder().disks()) {
        disk.archive().names().forEach(disk.archive()::remove);
      }
      if (restart) {
        fleet.restart(server);
      }
    }
  }

  /** Most crashes come between the making of its new replica and the end of the copy. */
  private void crashAsItReturns() {
    fleet.network().narrow(away, random.between(20_000, 100_000));
    board.roster().forEach(member -> fleet.network().narrow(member, 20_000));
    for (int polls = 0; polls < MAX_POLLS && entry().target().isEmpty(); polls++) {
      fleet.runFor(ofMillis(10));
    }
    fleet.runFor(ofNanos(random.below(2 * SECONDS)));
    fleet.crash(away);
    fleet.network().heal();
    fleet.runFor(ofNanos(random.scaled(10 * MILLIS, 5 * SECONDS)));
  }

  private void wipeOnceCleared() {
    await(
        () ->
            fleet.ask(new Command.Status(), A) instanceof Report.Fleet status
                && requireNonNull(status.cleared()).contains(away),
        "a server that has given its history back is cleared");
    fleet.wipe(away);
  }

  private int readAfter(long seq) {
    Submission page = fleet.planner("inspector").history(board, seq, 1_000);
    fleet.runUntil(page::isFinal);
    require(page.lastAnswer() instanceof Answer.Edits, KEPT, "%s", page);
    return ((Answer.Edits) page.lastAnswer()).events().size();
  }

  private BoardEntry entry() {
    return requireNonNull(fleet.server(A).directory().board(board.name()));
  }

  private void await(BooleanSupplier condition, String promise) {
    for (int polls = 0; !condition.getAsBoolean(); polls++) {
      require(polls < MAX_POLLS, promise, "%s", entry());
      fleet.runFor(ofMillis(200));
    }
  }
}
