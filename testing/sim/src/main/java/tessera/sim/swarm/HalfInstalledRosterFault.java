package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/**
 * Leaves a roster half installed, and then lets one side of a partition after another try to
 * continue. Each attempt comes with edits, and often with a bad disk or a reversed command in
 * between. The model checker's counterexamples all need a bad disk, an edit and three view changes,
 * which random faults rarely combine.
 */
final class HalfInstalledRosterFault {
  private static final long DURATION_NANOS = 4 * SECONDS;

  private final FaultContext context;
  private final RandomChoices random;
  private final SimulatedBoard board;
  private final Map<ServerId, SimulatedFolder.Image> before = new HashMap<>();

  private HalfInstalledRosterFault(FaultContext context, SimulatedBoard board) {
    this.context = context;
    this.random = context.random;
    this.board = board;
  }

  static void inject(FaultContext context, SimulatedServer victim) {
    var schism = new HalfInstalledRosterFault(context, context.boardOf(victim));
    context.runExclusively(DURATION_NANOS);
    context.fleet.servers().forEach(server -> schism.before.put(server.id(), server.image()));
    OperatorActions.resize(context, schism.board);
    if (context.random.oneIn(3)) {
      context.upon(TriggerPoint.ROSTER_PROPOSED, schism::installUnheard);
    } else {
      context.upon(
          context.random.oneIn(3) ? TriggerPoint.ROSTER_INSTALLED : TriggerPoint.ROSTER_PROPOSED,
          schism::split);
    }
  }

  /**
   * The others can receive only from the proposer, so it alone knows that its roster is installed.
   */
  private void installUnheard(ServerId proposer) {
    List<ServerId> others = context.others(context.fleet.server(proposer));
    for (int i = 0; i < others.size(); i++) {
      for (ServerId other : others.subList(0, i)) {
        context.network().cut(others.get(i), other);
      }
    }
    context.upon(
        TriggerPoint.ROSTER_INSTALLED,
        installer -> {
          context.network().heal();
          context.network().partition(List.of(installer));
          awaitProposal();
        });
  }

  private void awaitProposal() {
    context.upon(
        TriggerPoint.VIEW_PROPOSED,
        server -> {
          if (board.isOn(server) && isBehind(board.on(server).replica().group())) {
            revealNextRoster(server);
          } else {
            awaitProposal();
          }
        });
  }

  private boolean isBehind(Group replica) {
    return replica.status() != Group.Status.MEMBER && replica.roster().epoch() < board.epoch();
  }

  /**
   * Lets a coordinator that uses the former roster learn of the next one while it collects reports.
   */
  private void revealNextRoster(ServerId coordinator) {
    SimulatedServer server = context.fleet.server(coordinator);
    server.stallDisk(true);
    context.network().heal();
    context.later(
        random.scaled(50 * MILLIS, 400 * MILLIS),
        () -> {
          server.stallDisk(false);
          act();
        });
  }

  /** The server's last messages reach only some members, and their replies may be lost. */
  private void split(ServerId server) {
    for (ServerId other : context.others(context.fleet.server(server))) {
      switch (random.between(0, 2)) {
        case 0 -> context.network().cut(server, other);
        case 1 -> context.network().cutOneWay(other, server);
        default -> {}
      }
    }
    context.workload.editAt(server, board);
    context.later(random.scaled(200 * MICROS, 20 * MILLIS), this::act);
  }

  private void act() {
    SimulatedServer victim = random.pick(context.fleet.servers());
    SimulatedFolder.Image image = before.get(victim.id());
    int fate = random.between(0, 4);
    if (fate == 0 && image != null && context.disks.allowsAgeing(victim.id())) {
      victim.restoreDisk(image);
    } else if (fate == 1 && context.disks.allowsLosing(victim.id())) {
      victim.wipe();
    } else if (fate == 2) {
      victim.crash();
    }
    victim.start();
    context.network().heal();
    context
        .network()
        .partition(NetworkFaults.sideOf(context, random.pick(context.fleet.servers())));
    if (random.oneIn(3)) {
      OperatorActions.resize(context, board);
    }
    long actNanos = random.scaled(300 * MILLIS, 900 * MILLIS);
    context.later(
        actNanos - 20 * MILLIS,
        () -> board.roster().forEach(member -> context.workload.editAt(member, board)));
    context.later(actNanos, this::act);
  }
}
