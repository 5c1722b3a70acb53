package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;

import java.util.ArrayList;
import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/**
 * A proposal reaches only some members, who report and then forget that they did. The others carry
 * on with them, perhaps in a view of a lower number. Then the coordinator is heard from again.
 *
 * <p>With fewer than five members no view can form without the coordinator's promise coming to
 * light, so smaller boards get a {@link Plots#pivot} instead.
 */
final class HalfHeardProposal {
  private static final int LEAST_MEMBERS = 5;
  private static final long DURATION_NANOS = 1_200 * MILLIS;

  private final Stage stage;
  private final SimulatedServer coordinator;
  private final ServerId deposed;

  /** In random order, and the deposed sequencer last. */
  private final List<ServerId> others;

  private HalfHeardProposal(
      Stage stage, List<ServerId> roster, ServerId coordinator, ServerId deposed) {
    this.stage = stage;
    this.coordinator = stage.fleet.server(coordinator);
    this.deposed = deposed;
    this.others = new ArrayList<>(stage.dice.shuffled(roster));
    others.removeAll(List.of(coordinator, deposed));
    others.add(deposed);
  }

  static void strike(Stage stage, SimulatedServer victim) {
    SimulatedBoard board = stage.boardOf(victim);
    if (board.roster().size() < LEAST_MEMBERS || board.sequencer().isEmpty()) {
      Plots.pivot(stage, victim);
      return;
    }
    ServerId deposed = board.sequencer().orElseThrow();
    stage.interlude(DURATION_NANOS);
    // Those who miss the sequencer first are the first to propose, so this picks a coordinator.
    stage.network().cut(deposed, stage.dice.pick(board.roster()));
    stage.later(100 * MILLIS, () -> stage.network().partition(List.of(deposed)));
    awaitProposal(stage, board.roster(), deposed);
  }

  private static void awaitProposal(Stage stage, List<ServerId> roster, ServerId deposed) {
    stage.upon(
        Cue.VIEW_PROPOSED,
        proposer -> {
          if (roster.contains(proposer) && !proposer.equals(deposed)) {
            new HalfHeardProposal(stage, roster, proposer, deposed).onProposed();
          } else {
            awaitProposal(stage, roster, deposed);
          }
        });
  }

  private void onProposed() {
    int half = (others.size() + 1) / 2;
    boolean powerCut = stage.dice.oneIn(2);
    List<ServerId> told = others.subList(0, powerCut ? half : half - 1);
    List<ServerId> untold = others.subList(told.size(), others.size());
    untold.forEach(member -> stage.network().hold(coordinator.id(), member));
    told.forEach(member -> untold.forEach(other -> stage.network().cut(member, other)));
    if (powerCut) {
      forgetByPowerCut(told);
    } else {
      forgetByLosingDisks(told, untold);
    }
  }

  /** With them the coordinator has a majority, but their promises never reach their disks. */
  private void forgetByPowerCut(List<ServerId> told) {
    told.forEach(member -> stage.fleet.server(member).stallDisk(true));
    stage.later(
        stage.dice.between(100, 250) * MILLIS,
        () -> {
          told.forEach(stage.fleet::crash);
          carryOnWithoutCoordinator(told);
          stage.later(300 * MILLIS, stage.workload::burst);
        });
  }

  /** The coordinator is one report short, and gets it from members that have missed some edits. */
  private void forgetByLosingDisks(List<ServerId> told, List<ServerId> untold) {
    List<ServerId> late = List.of(coordinator.id(), untold.get(0));
    stage.later(
        stage.dice.scaled(2 * MILLIS, 20 * MILLIS),
        () -> {
          told.stream().filter(stage.disks::allowsLosing).forEach(stage.fleet::wipe);
          carryOnWithoutCoordinator(told);
        });
    // Before the latecomer suspects the coordinator, or it would not report.
    stage.later(
        stage.dice.between(50, 250) * MILLIS,
        () -> {
          stage.network().partition(late);
          stage.workload.burst();
          stage.network().mend(late.get(0), late.get(1));
          coordinator.resume();
        });
  }

  private void carryOnWithoutCoordinator(List<ServerId> told) {
    coordinator.pause();
    for (ServerId member : others) {
      stage.network().mend(deposed, member);
    }
    for (ServerId member : told) {
      stage.network().rejoin(List.of(member));
      stage.network().cut(coordinator.id(), member);
      stage.fleet.server(member).stallDisk(false);
      stage.fleet.server(member).start();
    }
  }
}
