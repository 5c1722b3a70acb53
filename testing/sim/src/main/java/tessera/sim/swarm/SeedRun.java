package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulationFailure;
import tessera.sim.fleet.Submission;
import tessera.sim.world.World;

/**
 * How one seed went.
 *
 * @param digest of every datagram, disk write and answer; equal whenever the seed is run
 * @param counts the servers' counters, summed over all their lives
 */
public record SeedRun(
    long seed,
    long digest,
    long simulatedNanos,
    SortedMap<String, Long> counts,
    @Nullable Throwable failure) {
  private static final int SIEGES_ONE_IN = 6;
  private static final int ORDEALS_ONE_IN = 4;
  private static final int DIRECTORY_LOSSES_ONE_IN = 8;

  /** With {@code traceLines}, everything that happens is told to it. */
  public static SeedRun of(long seed, @Nullable Consumer<String> traceLines) {
    var world = new World(seed, traceLines);
    var dice = new RandomChoices(world.newRandom());
    // Odd seeds spend all their time on the group layer.
    Swarm swarm = seed % 2 == 0 ? Swarm.draw(dice).withMoves(dice) : Swarm.draw(dice);
    boolean hasOperator = seed % 3 == 0;
    if (hasOperator) {
      swarm = swarm.withOrders(dice);
    }
    if (traceLines != null) {
      traceLines.accept(swarm.toString());
    }
    // In two of five, any server that is no seed has only an excerpt, as most have in a large
    // fleet.
    FleetLayout layout = swarm.layout();
    var fleet =
        new SimulatedFleet(
            world, seed % 5 < 2 ? layout.with(layout.fleet().withKeepers(1)) : layout);
    if (seed % 3 == 0) {
      world.allowWorkers();
    }
    Throwable failure = null;
    try {
      play(fleet, swarm, dice);
      if (hasOperator && dice.oneIn(ORDEALS_ONE_IN)) {
        new PermanentFailureCheck(fleet, swarm, dice).undergo();
      } else if (dice.oneIn(SIEGES_ONE_IN)) {
        new LivenessCheck(fleet, swarm, dice).lay();
      } else if (dice.oneIn(DIRECTORY_LOSSES_ONE_IN)) {
        new DirectoryLoss(fleet, dice).run();
      }
    } catch (SimulationFailure e) {
      failure = e;
    } catch (RuntimeException | AssertionError e) {
      failure = new SimulationFailure(world.trace(), e);
    }
    return new SeedRun(seed, world.trace().digest(), world.nanos(), fleet.counts(), failure);
  }

  private static void play(SimulatedFleet fleet, Swarm swarm, RandomChoices dice) {
    var workload = new Workload(fleet, swarm);
    var nemesis = new Nemesis(fleet, swarm, workload);
    fleet.requestInit();
    int earlyBoards = swarm.replicas().size() - swarm.lateBoards();
    if (!swarm.roughStart()) {
      fleet.foundCluster();
    }
    for (int index = 0; index < swarm.replicas().size(); index++) {
      String name = "board-" + index;
      int replicas = swarm.replicas().get(index);
      List<ServerId> pinned = dice.oneIn(2) ? dice.some(replicas, fleet.serverIds()) : List.of();
      if (index < earlyBoards) {
        fleet.runUntil(fleet.requestBoard(name, replicas, pinned)::isCreated);
      } else {
        fleet
            .world()
            .after(
                dice.below(swarm.durationNanos() / 2),
                () -> fleet.requestBoard(name, replicas, pinned));
      }
    }

    workload.start();
    nemesis.start();
    fleet.runFor(Duration.ofNanos(swarm.durationNanos()));
    nemesis.stop();
    workload.stop();
    nemesis.finishOrders();
    fleet.settle(workload::complaint);

    if (swarm.hasMoves()) {
      SimulatedBoard.Part[] parts =
          fleet.boards().stream().map(SimulatedBoard::part).toArray(SimulatedBoard.Part[]::new);
      Submission last = fleet.planner("inspector").submit(parts);
      fleet.runUntil(last::isFinal);

      require(last.isConfirmed(), "a fleet at rest takes an edit of all its boards", "%s", last);
    }

    if (swarm.blackout()) {
      fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
      fleet.settle(workload::complaint);
    }
  }

  /** What went wrong, and how to see it again. */
  public String report() {
    return "seed "
        + seed
        + (failure == null
            ? " passed"
            : " failed "
                + failure.getMessage()
                + "\nreplay it with: ./tessera simulate --seed "
                + seed
                + " --trace");
  }
}
