package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Checks progress while faults persist. {@link PermanentFaults} are injected into a settled fleet
 * under load, and stay in place. Every board that still has a working majority must keep serving
 * edits and reads.
 */
final class LivenessCheck {
  private static final String PROMISE = "a board with a working majority makes progress";

  /**
   * This is shorter than the timeout for dropping a silent member, so no board may wait for that.
   */
  private static final long BOUND_NANOS = 10 * SECONDS;

  private static final long SHORT_NANOS = 2 * SECONDS;

  /** Long enough for silent members to be dropped from views. */
  private static final long LONG_NANOS = 20 * SECONDS;

  private static final int ROUNDS = 8;
  private static final Duration POLL = Duration.ofMillis(20);

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final Workload workload;
  private final PermanentFaults permanentFaults;

  LivenessCheck(SimulatedFleet fleet, Swarm swarm, RandomChoices random) {
    this(fleet, swarm, random, new PermanentFaults(fleet, random));
  }

  LivenessCheck(
      SimulatedFleet fleet, Swarm swarm, RandomChoices random, PermanentFaults permanentFaults) {
    this.fleet = fleet;
    this.random = random;
    this.workload = new Workload(fleet, swarm);
    this.permanentFaults = permanentFaults;
  }

  /** Runs the check. Afterwards all faults are repaired and the fleet has settled. */
  void run() {
    workload.start();
    for (int left = random.between(1, 4); left > 0; left--) {
      workload.burst();
      fleet.runFor(Duration.ofNanos(random.scaled(1 * MILLIS, 1 * SECONDS)));
      permanentFaults.dealOne();
    }
    long durationNanos = random.oneIn(4) ? LONG_NANOS : SHORT_NANOS;
    for (int round = 0; round < ROUNDS; round++) {
      fleet.boards().forEach(this::probe);
      fleet.runFor(Duration.ofNanos(durationNanos / ROUNDS));
      if (round == 0 && random.oneIn(2)) {
        workload.stop();
      }
    }
    workload.stop();
    fleet.heal();
    fleet.settle(workload::complaint);
  }

  private void probe(SimulatedBoard board) {
    List<ServerId> hubs = permanentFaults.hubsOf(board.roster());
    if (!hubs.isEmpty()) {
      demand(board, hubs, "edit", planner -> planner.submit(board));
      // A board that is in doubt about a move may refuse default reads until its decider is back.
      if (board.replicas().stream().allMatch(replica -> replica.holds().isEmpty())
          && !workload.mayMove()) {
        demand(board, hubs, "read", planner -> planner.read(board));
      }
    }
  }

  /** Retries until one of the servers answers. */
  void demand(
      SimulatedBoard board,
      List<ServerId> hubs,
      String what,
      Function<SimulatedClient, Submission> request) {
    long limitNanos = fleet.world().nanos() + BOUND_NANOS;
    Submission attempt;
    do {
      attempt =
          request.apply(fleet.planner("prober").settling().withAttempts(1).via(random.pick(hubs)));
      fleet.runUntil(attempt::isAnswered);
      fleet.runFor(POLL);
      if (fleet.world().nanos() >= limitNanos && isRightlyInDoubt(board, hubs, attempt)) {
        return;
      }
      require(
          fleet.world().nanos() < limitNanos,
          PROMISE,
          "%s takes no %s, though %s could lead it: %s; %s",
          board,
          what,
          hubs,
          attempt,
          board.describeReplicas());
    } while (!attempt.isFinal() || attempt.outcome() instanceof Answer.Invalid);
  }

  /**
   * Returns whether a read was refused for a move whose decider the faults have put out of reach. A
   * move that was sent before the workload stopped can make its hold after the probe has begun.
   */
  private boolean isRightlyInDoubt(SimulatedBoard board, List<ServerId> hubs, Submission attempt) {
    return attempt.request() instanceof Request.Read
        && attempt.lastAnswer() instanceof Answer.Refused refused
        && refused.reason() == Answer.Refused.Reason.IN_DOUBT
        && fleet.boards().stream()
            .filter(other -> !permanentFaults.connects(board.roster(), other.roster()))
            .anyMatch(
                other ->
                    board.replicas().stream()
                        .filter(replica -> hubs.contains(replica.copy().server().host()))
                        .anyMatch(replica -> replica.doubts().contains(other.name())));
  }
}
