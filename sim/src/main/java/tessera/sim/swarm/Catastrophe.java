package tessera.sim.swarm;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedServer;

/**
 * Most of a board's disks are lost at once, and the operator accepts the loss. It mostly falls at a
 * moment when, in every group, some survivor has delivered all that anyone has, so that nothing is
 * really lost. In its other form the survivors are first cut off while edits are confirmed without
 * them, and one of the lost disks may turn up again later.
 */
final class Catastrophe {
  private static final long WAIT_NANOS = 2 * SECONDS;
  private static final long LONGEST_CUT_NANOS = 700 * MILLIS;
  private static final long POLL_NANOS = 7 * MILLIS;
  private static final long ORDER_GAP_NANOS = 1_600 * MILLIS;

  private final Stage stage;
  private final List<ServerId> lost;

  private Catastrophe(Stage stage, List<ServerId> lost) {
    this.stage = stage;
    this.lost = lost;
  }

  static void strike(Stage stage, SimulatedServer victim) {
    strike(stage, victim, catastrophe -> catastrophe.awaitMoment(catastrophe::loseDisks));
  }

  /** A lost part of a multi-board edit may stay half applied, which no checker can judge. */
  static void strikeWithLoss(Stage stage, SimulatedServer victim) {
    if (stage.swarm.hasMoves()) {
      strike(stage, victim);
    } else {
      strike(stage, victim, catastrophe -> catastrophe.awaitMoment(catastrophe::cutOffSurvivors));
    }
  }

  private static void strike(Stage stage, SimulatedServer victim, Consumer<Catastrophe> begin) {
    List<ServerId> roster = stage.boardOf(victim).roster();
    if (!stage.hasHadCatastrophe && roster.size() >= 3) {
      int count = stage.dice.between(roster.size() / 2 + 1, roster.size() - 1);
      List<ServerId> lost = stage.dice.some(count, roster);
      if (stage.disks.leavesASeed(lost)) {
        stage.interlude(WAIT_NANOS);
        begin.accept(new Catastrophe(stage, lost));
      }
    }
  }

  /**
   * A lost disk beside a newcomer's empty one is within the assumption, and yet may leave too few
   * that are intact. That, and nothing else, excuses a group that waits for an operator: the disks
   * that it waits for must still be empty.
   */
  static void rescueTheHalfEmpty(Stage stage) {
    for (SimulatedBoard board : stage.groups()) {
      if (board.group().filter(stage.disks::wasHalfEmpty).isPresent()) {
        stage.fleet.runFor(Duration.ofNanos(WAIT_NANOS));
        board.replicas().stream()
            .map(ObservedReplica::group)
            .filter(
                replica ->
                    replica.status() != Group.Status.MEMBER
                        && 2 * replica.waitingFor().size() >= replica.roster().size()
                        && stage.disks.areEmpty(replica.id(), replica.waitingFor()))
            .max(Comparator.comparingLong(replica -> replica.roster().epoch()))
            .ifPresent(
                stuck ->
                    new Catastrophe(stage, stuck.waitingFor()).acceptLoss(board, board.epoch()));
      }
    }
  }

  private void awaitMoment(Runnable then) {
    if (stage.isFounding()
        || stage.deletions.areUnderWay()
        || !stage.tamperedBoards.isEmpty()
        || !stage.groups().stream().allMatch(this::wouldLoseNothing)) {
      stage.later(POLL_NANOS, () -> awaitMoment(then));
    } else {
      then.run();
    }
  }

  private void cutOffSurvivors() {
    List<Long> epochs = stage.groups().stream().map(SimulatedBoard::epoch).toList();
    stage.network().partition(lost);
    for (SimulatedBoard board : stage.fleet.boards()) {
      for (int left = stage.dice.between(1, 8); left > 0; left--) {
        stage.workload.editAt(stage.dice.pick(lost), board);
      }
    }
    stage.later(
        stage.dice.scaled(2 * MILLIS, LONGEST_CUT_NANOS),
        () -> {
          // The directory loses nothing here, and every board keeps a sound copy.
          if (!stage.isFounding()
              && stage.groups().stream().map(SimulatedBoard::epoch).toList().equals(epochs)
              && stage.groups().stream().allMatch(this::isSound)
              && hasSurvivorWithAll(stage.fleet.directory())) {
            lost.forEach(id -> stage.lostDisks.put(id, stage.fleet.server(id).disk().image()));
            loseDisks();
            stage.later(stage.dice.scaled(500 * MILLIS, 3 * SECONDS), () -> putBack(stage, lost));
          }
        });
  }

  /**
   * A lost disk turns up once the fleet has recovered, in a server that has rejoined a board which
   * went on without it. Among the faults the groups can seldom bear one more old disk.
   */
  static void putBackAfterRecovery(Stage stage) {
    if (!stage.lostDisks.isEmpty()) {
      stage.fleet.settle();
      putBack(
          stage,
          stage.fleet.boards().stream()
              .filter(board -> board.replicas().get(0).group().roster().era() > 0)
              .flatMap(board -> board.roster().stream())
              .filter(stage.lostDisks::containsKey)
              .toList());
    }
  }

  private static void putBack(Stage stage, List<ServerId> servers) {
    if (!servers.isEmpty() && (stage.isOver() || !stage.isInTruce())) {
      SimulatedServer server = stage.fleet.server(stage.dice.pick(servers));
      if (stage.disks.allowsAgeing(server.id())) {
        server.restoreDisk(requireNonNull(stage.lostDisks.get(server.id())));
        server.start();
      }
    }
  }

  private void loseDisks() {
    stage.hasHadCatastrophe = true;
    stage.truce(50 * MILLIS); // For the survivors to sync what they have delivered.
    stage.network().setWeather(stage.swarm.weather());
    for (ServerId server : lost) {
      stage.disks.lose(server);
      stage.fleet.wipe(server);
      stage.later(stage.dice.scaled(10 * MILLIS, 5 * SECONDS), stage.fleet.server(server)::start);
    }
    for (SimulatedBoard board : stage.groups()) {
      if (2 * board.roster().stream().filter(lost::contains).count() >= board.roster().size()) {
        long epoch = board.epoch();
        stage
            .fleet
            .world()
            .after(stage.dice.scaled(300 * MILLIS, 1 * SECONDS), () -> acceptLoss(board, epoch));
      }
    }
  }

  private boolean wouldLoseNothing(SimulatedBoard board) {
    return board.isLevel() && isSound(board) && hasSurvivorWithAll(board);
  }

  private boolean isSound(SimulatedBoard board) {
    return stage.disks.isSound(board.group().orElseThrow());
  }

  private boolean hasSurvivorWithAll(SimulatedBoard board) {
    long furthest = board.replicas().stream().mapToLong(ObservedReplica::position).max().orElse(0);
    return board.replicas().stream()
        .anyMatch(
            replica -> !lost.contains(replica.copy().server()) && replica.position() == furthest);
  }

  /** Until a view has taken the decree up, whether or not faults have been called off. */
  private void acceptLoss(SimulatedBoard board, long epoch) {
    if (board.epoch() == epoch && !board.isDeleted()) {
      String name = board.equals(stage.fleet.directory()) ? DirectoryApp.NAME : board.name();
      ServerId via =
          stage.dice.pick(
              stage.fleet.serverIds().stream().filter(each -> !lost.contains(each)).toList());
      stage.fleet.order(new Command.AcceptLoss(lost, name, true), via, 1);
      stage.fleet.world().after(ORDER_GAP_NANOS, () -> acceptLoss(board, epoch));
    }
  }
}
