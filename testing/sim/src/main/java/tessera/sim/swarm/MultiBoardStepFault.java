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
 * Sends a multi-board edit, and strikes just after one of its steps: a hold, the decision, a
 * commit, a receipt or a release. They are over in a few milliseconds, so chance seldom hits them.
 */
final class MultiBoardStepFault implements Observer {
  /** For each voter a hold, a commit, a receipt and a release. The decision comes on top. */
  private static final int STEPS_PER_VOTER = 4;

  private final FaultContext context;
  private final RandomChoices dice;
  private final List<SimulatedBoard> boards;
  private final Submission edit;
  private final Map<GroupId, Long> furthestPosition = new HashMap<>();
  private int toLetPass;

  private MultiBoardStepFault(FaultContext context, ServerId via) {
    this.context = context;
    this.dice = context.dice;
    this.boards = context.workload.moves().someBoards();
    this.edit = context.workload.moves().editAll(via, boards);
    this.toLetPass = dice.between(0, STEPS_PER_VOTER * (boards.size() - 1));
  }

  static void strike(FaultContext context, SimulatedServer victim) {
    if (context.workload.moves().arePossible()) {
      context.fleet.world().observe(new MultiBoardStepFault(context, victim.id()));
    }
  }

  /** Of the steps, only holds and decisions carry a tag. Another edit's may do as well. */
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
      // With a delay, the blow falls while the next step is on its way, or half logged.
      context.later(
          dice.oneIn(2) ? 0 : dice.scaled(10 * MICROS, 2 * MILLIS), () -> spring(copy.server()));
    }
  }

  private void spring(ServerId where) {
    if (context.isInTruce()) {
      return;
    }
    SimulatedBoard board = dice.pick(boards);
    SimulatedServer victim =
        context.fleet.server(dice.oneIn(2) ? where : board.sequencer().orElse(where));
    switch (dice.between(0, 7)) {
      case 0 -> ServerFaults.crash(context, victim);
      case 1 -> ServerFaults.pause(context, victim);
      case 2 -> NetworkFaults.isolate(context, victim);
      case 3 -> ServerFaults.crashEverything(context, victim);
      case 4 -> delayWhatItSends(victim);
      case 5, 6 -> cutOffMajority(board);
      default -> dice.pick(context.swarm.faults()).strike(context, victim);
    }
    context.workload.moves().peek(boards);
    for (int resends = dice.between(0, 2); resends > 0; resends--) {
      ServerId via = dice.pick(context.fleet.serverIds());
      context.later(dice.scaled(100 * MICROS, 3 * SECONDS), () -> edit.resendVia(via));
    }
  }

  /** A resend overtakes it, and its steps arrive when the edit is long over. */
  private void delayWhatItSends(SimulatedServer victim) {
    for (ServerId other : NetworkFaults.someOthers(context, victim)) {
      context.network().hold(victim.id(), other);
      context.later(context.outage(), () -> context.network().mendOneWay(victim.id(), other));
    }
  }

  /** The board goes on by itself. If it is the decider, its voters may come to be in doubt. */
  private void cutOffMajority(SimulatedBoard board) {
    List<ServerId> roster = board.roster();
    if (roster.isEmpty()) {
      return;
    }
    List<ServerId> side = dice.some(dice.between(roster.size() / 2 + 1, roster.size()), roster);
    long outageNanos = dice.oneIn(2) ? context.outage() : 2 * SECONDS + context.outage();
    context.network().partition(side);
    context.later(outageNanos, () -> context.network().rejoin(side));
    if (dice.oneIn(4)) {
      context.later(dice.below(outageNanos), () -> ServerFaults.skipTime(context));
    }
  }
}
