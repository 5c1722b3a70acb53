package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/**
 * A view proposal reaches only some members, which report to the coordinator and then lose the
 * record of having done so. The others continue with those members, possibly in a view with a lower
 * number. The coordinator then becomes reachable again.
 *
 * <p>With fewer than five members, no view can form without revealing the promise made to the
 * coordinator, so smaller boards get a {@link CompoundFaults#pivot} instead.
 */
final class HalfHeardProposal {
  private static final int LEAST_MEMBERS = 5;
  private static final long DURATION_NANOS = 1_200 * MILLIS;

  private final FaultContext context;
  private final SimulatedServer coordinator;
  private final ServerId deposed;

  /** The other members in random order, with the deposed sequencer last. */
  private final List<ServerId> others;

  private HalfHeardProposal(
      FaultContext context, List<ServerId> roster, ServerId coordinator, ServerId deposed) {
    this.context = context;
    this.coordinator = context.fleet.server(coordinator);
    this.deposed = deposed;
    this.others = new ArrayList<>(context.random.shuffled(roster));
    others.removeAll(List.of(coordinator, deposed));
    others.add(deposed);
  }

  static void inject(FaultContext context, SimulatedServer victim) {
    SimulatedBoard board = context.boardOf(victim);
    if (board.roster().size() < LEAST_MEMBERS || board.sequencer().isEmpty()) {
      CompoundFaults.pivot(context, victim);
      return;
    }
    ServerId deposed = board.sequencer().orElseThrow();
    context.runExclusively(DURATION_NANOS);
    // The first member to suspect the sequencer proposes first, so this picks the coordinator.
    context.network().cut(deposed, context.random.pick(board.roster()));
    context.later(100 * MILLIS, () -> context.network().partition(List.of(deposed)));
    awaitProposal(context, board.roster(), deposed);
  }

  private static void awaitProposal(FaultContext context, List<ServerId> roster, ServerId deposed) {
    context.upon(
        TriggerPoint.VIEW_PROPOSED,
        proposer -> {
          if (roster.contains(proposer) && !proposer.equals(deposed)) {
            new HalfHeardProposal(context, roster, proposer, deposed).onProposed();
          } else {
            awaitProposal(context, roster, deposed);
          }
        });
  }

  private void onProposed() {
    int half = (others.size() + 1) / 2;
    boolean powerCut = context.random.oneIn(2);
    List<ServerId> told = others.subList(0, powerCut ? half : half - 1);
    List<ServerId> untold = others.subList(told.size(), others.size());
    untold.forEach(member -> context.network().hold(coordinator.id(), member));
    told.forEach(member -> untold.forEach(other -> context.network().cut(member, other)));
    if (powerCut) {
      forgetByPowerCut(told);
    } else {
      forgetByLosingDisks(told, untold);
    }
  }

  /** These members give the coordinator a majority, but their promises never reach their disks. */
  private void forgetByPowerCut(List<ServerId> told) {
    told.forEach(member -> context.fleet.server(member).stallDisk(true));
    context.later(
        context.random.between(100, 250) * MILLIS,
        () -> {
          told.forEach(context.fleet::crash);
          carryOnWithoutCoordinator(told);
          context.later(300 * MILLIS, context.workload::burst);
        });
  }

  /** The coordinator is one report short, and gets it from members that have missed some edits. */
  private void forgetByLosingDisks(List<ServerId> told, List<ServerId> untold) {
    List<ServerId> late = List.of(coordinator.id(), untold.get(0));
    context.later(
        context.random.scaled(2 * MILLIS, 20 * MILLIS),
        () -> {
          told.stream().filter(context.disks::allowsLosing).forEach(context.fleet::wipe);
          carryOnWithoutCoordinator(told);
        });
    // This must precede the latecomer's suspicion of the coordinator, or it would not report.
    context.later(
        context.random.between(50, 250) * MILLIS,
        () -> {
          context.network().partition(late);
          context.workload.burst();
          context.network().repair(late.get(0), late.get(1));
          coordinator.resume();
        });
  }

  private void carryOnWithoutCoordinator(List<ServerId> told) {
    coordinator.pause();
    for (ServerId member : others) {
      context.network().repair(deposed, member);
    }
    for (ServerId member : told) {
      context.network().rejoin(List.of(member));
      context.network().cut(coordinator.id(), member);
      context.fleet.server(member).stallDisk(false);
      context.fleet.server(member).start();
    }
  }
}
