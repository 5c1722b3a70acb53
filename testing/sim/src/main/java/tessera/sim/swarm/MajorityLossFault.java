package tessera.sim.swarm;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedServer;

/**
 * Destroys most of a board's disks at once, and has the operator accept the loss. The fault usually
 * comes when, in every group, some survivor has delivered everything that any member has, so no
 * data is really lost. In its other form the survivors are first isolated while edits are confirmed
 * without them, and one of the lost disks may reappear later.
 */
final class MajorityLossFault {
  private static final long WAIT_NANOS = 2 * SECONDS;
  private static final long LONGEST_CUT_NANOS = 700 * MILLIS;
  private static final long POLL_NANOS = 7 * MILLIS;
  private static final long ORDER_GAP_NANOS = 1_600 * MILLIS;

  private final FaultContext context;
  private final List<ServerId> lost;

  private MajorityLossFault(FaultContext context, List<ServerId> lost) {
    this.context = context;
    this.lost = lost;
  }

  static void inject(FaultContext context, SimulatedServer victim) {
    inject(context, victim, catastrophe -> catastrophe.awaitMoment(catastrophe::loseDisks));
  }

  /** Loses confirmed edits, and parts of multi-board edits. */
  static void injectWithLoss(FaultContext context, SimulatedServer victim) {
    inject(context, victim, catastrophe -> catastrophe.awaitMoment(catastrophe::cutOffSurvivors));
  }

  private static void inject(
      FaultContext context, SimulatedServer victim, Consumer<MajorityLossFault> begin) {
    List<ServerId> roster = context.boardOf(victim).roster();
    if (!context.hasHadCatastrophe && roster.size() >= 3) {
      int count = context.random.between(roster.size() / 2 + 1, roster.size() - 1);
      List<ServerId> lost = context.random.some(count, roster);
      if (context.disks.leavesASeed(lost)) {
        context.runExclusively(WAIT_NANOS);
        begin.accept(new MajorityLossFault(context, lost));
      }
    }
  }

  /**
   * Recovers groups whose disks are half empty. A lost disk together with a newcomer's empty one is
   * within the assumption, but may leave too few intact members. That is the only valid reason for
   * a group to wait for an operator, so the disks that it waits for must still be empty.
   */
  static void rescueTheHalfEmpty(FaultContext context) {
    for (SimulatedBoard board : context.groups()) {
      if (board.group().filter(context.disks::wasHalfEmpty).isPresent()) {
        context.fleet.runFor(Duration.ofNanos(WAIT_NANOS));
        int era =
            board.replicas().stream().mapToInt(it -> it.group().roster().era()).max().orElse(0);
        board.replicas().stream()
            .map(ObservedReplica::group)
            .filter(replica -> replica.roster().era() >= era)
            .filter(
                replica ->
                    replica.status() != Group.Status.MEMBER
                        && 2 * replica.waitingFor().size() >= replica.roster().size()
                        && context.disks.areEmpty(replica.id(), replica.waitingFor()))
            .max(Comparator.comparingLong(replica -> replica.roster().epoch()))
            .ifPresent(
                stuck ->
                    new MajorityLossFault(context, ServerId.hostsOf(stuck.waitingFor()))
                        .acceptLoss(board, board.epoch()));
      }
    }
  }

  private void awaitMoment(Runnable then) {
    if (context.isFounding()
        || context.deletions.areUnderWay()
        || !context.tamperedBoards.isEmpty()
        || !context.groups().stream().allMatch(this::wouldLoseNothing)) {
      context.later(POLL_NANOS, () -> awaitMoment(then));
    } else {
      then.run();
    }
  }

  private void cutOffSurvivors() {
    List<Long> epochs = context.groups().stream().map(SimulatedBoard::epoch).toList();
    context.network().partition(lost);
    for (SimulatedBoard board : context.fleet.boards()) {
      for (int left = context.random.between(1, 8); left > 0; left--) {
        context.workload.editAt(context.random.pick(lost), board);
        context.workload.moveAt(context.random.pick(lost));
      }
    }
    context.later(
        context.random.scaled(2 * MILLIS, LONGEST_CUT_NANOS),
        () -> {
          // The directory loses nothing here, and every board keeps a sound copy.
          if (!context.isFounding()
              && context.groups().stream().map(SimulatedBoard::epoch).toList().equals(epochs)
              && context.groups().stream().allMatch(this::isSound)
              && hasSurvivorWithAll(context.fleet.directory())) {
            lost.forEach(id -> context.lostDisks.put(id, context.fleet.server(id).image()));
            loseDisks();
            context.later(
                context.random.scaled(500 * MILLIS, 3 * SECONDS), () -> putBack(context, lost));
          }
        });
  }

  /**
   * Restores a lost disk after the fleet has recovered, in a server that has rejoined a board which
   * continued without it. While faults are active, the groups can rarely tolerate one more old
   * disk.
   */
  static void putBackAfterRecovery(FaultContext context) {
    if (!context.lostDisks.isEmpty()) {
      context.fleet.settle();
      putBack(
          context,
          context.fleet.boards().stream()
              .filter(board -> board.replicas().get(0).group().roster().era() > 0)
              .flatMap(board -> board.roster().stream())
              .filter(context.lostDisks::containsKey)
              .toList());
    }
  }

  private static void putBack(FaultContext context, List<ServerId> servers) {
    if (!servers.isEmpty() && (context.isOver() || !context.isInTruce())) {
      SimulatedServer server = context.fleet.server(context.random.pick(servers));
      if (context.disks.allowsAgeing(server.id())) {
        server.restoreDisk(requireNonNull(context.lostDisks.get(server.id())));
        server.start();
      }
    }
  }

  private void loseDisks() {
    context.hasHadCatastrophe = true;
    context.suspendFaults(50 * MILLIS); // Give the survivors time to sync what they have delivered.
    context.network().setConditions(context.swarm.conditions());
    for (ServerId server : lost) {
      context.disks.lose(server);
      context.fleet.wipe(server);
      context.later(
          context.random.scaled(10 * MILLIS, 5 * SECONDS), context.fleet.server(server)::start);
    }
    for (SimulatedBoard board : context.groups()) {
      if (2 * board.roster().stream().filter(lost::contains).count() >= board.roster().size()) {
        long epoch = board.epoch();
        context.lossesUnderWay++;
        context
            .fleet
            .world()
            .after(
                context.random.scaled(300 * MILLIS, 1 * SECONDS),
                () -> acceptLoss(board, epoch, lost));
      }
    }
  }

  private boolean wouldLoseNothing(SimulatedBoard board) {
    return board.isCaughtUp() && isSound(board) && hasSurvivorWithAll(board);
  }

  private boolean isSound(SimulatedBoard board) {
    return context.disks.isSound(board.group().orElseThrow());
  }

  private boolean hasSurvivorWithAll(SimulatedBoard board) {
    long furthest = board.replicas().stream().mapToLong(ObservedReplica::position).max().orElse(0);
    return board.replicas().stream()
        .anyMatch(
            replica ->
                !lost.contains(replica.copy().server().host()) && replica.position() == furthest);
  }

  /**
   * Repeats the command until a view has adopted the forced reconfiguration, even if faults have
   * been cancelled.
   */
  private void acceptLoss(SimulatedBoard board, long epoch) {
    context.lossesUnderWay++;
    acceptLoss(board, epoch, lost);
  }

  private void acceptLoss(SimulatedBoard board, long epoch, List<ServerId> named) {
    if (board.epoch() == epoch && !board.isDeleted()) {
      ServerId via =
          context.random.pick(
              context.fleet.serverIds().stream().filter(each -> !lost.contains(each)).toList());
      Submission order =
          context.fleet.order(new Command.AcceptLoss(named, nameOf(board), true), via, 1);
      vouchIfSoleAndRestarted(board);
      context
          .fleet
          .world()
          .after(ORDER_GAP_NANOS, () -> acceptLoss(board, epoch, stillLost(named, order)));
    } else {
      context.lossesUnderWay--;
      attendSoleSurvivor(board);
    }
  }

  /** A lost disk may reappear before the era has begun. The refusal then says to leave it out. */
  private static List<ServerId> stillLost(List<ServerId> named, Submission order) {
    return order.isAnswered() && order.lastAnswer() instanceof Answer.Invalid refusal
        ? named.stream()
            .filter(id -> !refusal.message().contains("has a copy on " + id + ","))
            .toList()
        : named;
  }

  /** Vouches for a sole survivor whenever it has restarted, until its board has grown again. */
  private void attendSoleSurvivor(SimulatedBoard board) {
    if (!board.isDeleted() && board.roster().size() <= 2) {
      vouchIfSoleAndRestarted(board);
      context.fleet.world().after(ORDER_GAP_NANOS, () -> attendSoleSurvivor(board));
    }
  }

  /**
   * That is true, because {@link DiskAssumption} ages no disk that is a whole current roster, and
   * is asked about any other.
   */
  private void vouchIfSoleAndRestarted(SimulatedBoard board) {
    for (ObservedReplica replica : board.replicas()) {
      Roster roster = replica.group().roster();
      ServerId server = replica.copy().server().host();
      if (roster.servers().equals(List.of(replica.copy().server()))
          && replica.group().status() == Group.Status.CATCHING_UP
          && (roster.epoch() > board.epoch()
              || roster.servers().equals(board.lanes())
              || (isUnawareOfGrowth(board) && context.disks.allowsVouching(server)))) {
        context.fleet.order(new Command.Vouch(server, nameOf(board), true), server, 1);
      }
    }
  }

  /** Whether every member is up, and none of them knows that the board has grown. */
  private static boolean isUnawareOfGrowth(SimulatedBoard board) {
    return board.replicas().size() == board.roster().size()
        && board.replicas().stream().allMatch(each -> each.group().roster().size() == 1);
  }

  private String nameOf(SimulatedBoard board) {
    return board.equals(context.fleet.directory()) ? DirectoryApp.NAME : board.name();
  }
}
