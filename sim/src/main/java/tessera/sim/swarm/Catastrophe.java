package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedServer;

/**
 * Most of a board's disks are lost at once, and the operator accepts the loss. It falls at a moment
 * when, in every group, some survivor has delivered all that anyone has. So nothing that was
 * confirmed is really lost, and the checkers forgive nothing.
 */
final class Catastrophe {
  private static final long WAIT_NANOS = 2 * SECONDS;
  private static final long POLL_NANOS = 7 * MILLIS;
  private static final long ORDER_GAP_NANOS = 1_600 * MILLIS;

  private final Stage stage;
  private final List<ServerId> lost;

  private Catastrophe(Stage stage, List<ServerId> lost) {
    this.stage = stage;
    this.lost = lost;
  }

  static void strike(Stage stage, SimulatedServer victim) {
    List<ServerId> roster = stage.boardOf(victim).roster();
    if (!stage.hasHadCatastrophe && roster.size() >= 3) {
      int count = stage.dice.between(roster.size() / 2 + 1, roster.size() - 1);
      List<ServerId> lost = stage.dice.some(count, roster);
      if (stage.disks.leavesASeed(lost)) {
        stage.interlude(WAIT_NANOS);
        new Catastrophe(stage, lost).awaitMoment();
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

  private void awaitMoment() {
    if (stage.isFounding()
        || stage.deletions.areUnderWay()
        || !stage.tamperedBoards.isEmpty()
        || !stage.groups().stream().allMatch(this::wouldLoseNothing)) {
      stage.later(POLL_NANOS, this::awaitMoment);
      return;
    }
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
    long furthest = board.replicas().stream().mapToLong(ObservedReplica::position).max().orElse(0);
    return board.isLevel()
        && stage.disks.isSound(board.group().orElseThrow())
        && board.replicas().stream()
            .anyMatch(
                replica ->
                    !lost.contains(replica.copy().server()) && replica.position() == furthest);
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
