package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.check.Tag;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Sends a multi-board edit, and injects a fault just after one of its steps: a hold, the decision,
 * a commit, a receipt or a release. The steps take only a few milliseconds, so a randomly timed
 * fault rarely hits them.
 */
final class MultiBoardStepFault implements Observer {
  /** Each voter has a hold, a commit, a receipt and a release. The decision is one further step. */
  private static final int STEPS_PER_VOTER = 4;

  private final FaultContext context;
  private final RandomChoices random;
  private final List<SimulatedBoard> boards;
  private final Submission edit;
  private final Map<GroupId, Long> furthestPosition = new HashMap<>();
  private int toLetPass;

  private MultiBoardStepFault(FaultContext context, ServerId via) {
    this.context = context;
    this.random = context.random;
    this.boards = context.workload.moves().someBoards();
    this.edit = context.workload.moves().editAll(via, boards);
    this.toLetPass = random.between(0, STEPS_PER_VOTER * (boards.size() - 1));
  }

  static void inject(FaultContext context, SimulatedServer victim) {
    if (context.workload.moves().arePossible()) {
      context.fleet.world().observe(new MultiBoardStepFault(context, victim.id()));
    }
  }

  /** Only holds and decisions carry a tag, so a step of another edit may also trigger the fault. */
  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    if (toLetPass < 0
        || position <= furthestPosition.getOrDefault(copy.group(), 0L)
        || boards.stream().noneMatch(board -> board.group().equals(Optional.of(copy.group())))) {
      return;
    }
    furthestPosition.put(copy.group(), position);
    Tag tag = Tag.firstIn(message);
    if ((tag.equals(Tag.NONE) || tag.equals(edit.id())) && toLetPass-- == 0) {
      // With a delay, the fault comes while the next step is in flight or half logged.
      context.later(
          random.oneIn(2) ? 0 : random.scaled(10 * MICROS, 2 * MILLIS),
          () -> onTriggered(copy.server()));
    }
  }

  private void onTriggered(ServerId where) {
    if (context.isInTruce()) {
      return;
    }
    SimulatedBoard board = random.pick(boards);
    SimulatedServer victim =
        context.fleet.server(random.oneIn(2) ? where : board.sequencer().orElse(where));
    switch (random.between(0, 7)) {
      case 0 -> ServerFaults.crash(context, victim);
      case 1 -> ServerFaults.pause(context, victim);
      case 2 -> NetworkFaults.isolate(context, victim);
      case 3 -> ServerFaults.crashEverything(context, victim);
      case 4 -> delayWhatItSends(victim);
      case 5, 6 -> cutOffMajority(board);
      default -> random.pick(context.swarm.faults()).inject(context, victim);
    }
    context.workload.moves().peek(boards);
    for (int resends = random.between(0, 2); resends > 0; resends--) {
      ServerId via = random.pick(context.fleet.serverIds());
      context.later(random.scaled(100 * MICROS, 3 * SECONDS), () -> edit.resendVia(via));
    }
  }

  /**
   * Delays the victim's messages, so that a retry overtakes them and they arrive long after the
   * edit has finished.
   */
  private void delayWhatItSends(SimulatedServer victim) {
    for (ServerId other : NetworkFaults.someOthers(context, victim)) {
      context.network().hold(victim.id(), other);
      context.later(context.outage(), () -> context.network().repairOneWay(victim.id(), other));
    }
  }

  /**
   * Isolates a majority of the board, which continues by itself. If the board is the decider, its
   * voters may end up in doubt.
   */
  private void cutOffMajority(SimulatedBoard board) {
    List<ServerId> roster = board.roster();
    if (roster.isEmpty()) {
      return;
    }
    List<ServerId> side = random.some(random.between(roster.size() / 2 + 1, roster.size()), roster);
    long outageNanos = random.oneIn(2) ? context.outage() : 2 * SECONDS + context.outage();
    context.network().partition(side);
    context.later(outageNanos, () -> context.network().rejoin(side));
    if (random.oneIn(4)) {
      context.later(random.below(outageNanos), () -> ServerFaults.skipTime(context));
    }
  }
}
