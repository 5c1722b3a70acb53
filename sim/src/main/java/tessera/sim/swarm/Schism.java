package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MICROS;
import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;
import tessera.group.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/**
 * A roster is left half installed, and then one side after another gets the chance to go on: each
 * time with edits, and often with a bad disk or a countermand in between. The model's
 * counterexamples all need a bad disk, an edit and three view changes, which chance seldom brings
 * together.
 */
final class Schism {
  private static final long DURATION_NANOS = 4 * SECONDS;

  private final Stage stage;
  private final Dice dice;
  private final SimulatedBoard board;
  private final Map<ServerId, SimulatedDisk.Image> before = new HashMap<>();

  private Schism(Stage stage, SimulatedBoard board) {
    this.stage = stage;
    this.dice = stage.dice;
    this.board = board;
  }

  static void strike(Stage stage, SimulatedServer victim) {
    var schism = new Schism(stage, stage.boardOf(victim));
    stage.interlude(DURATION_NANOS);
    stage.fleet.servers().forEach(server -> schism.before.put(server.id(), server.disk().image()));
    Orders.resize(stage, schism.board);
    if (stage.dice.oneIn(3)) {
      stage.upon(Cue.ROSTER_PROPOSED, schism::installUnheard);
    } else {
      stage.upon(stage.dice.oneIn(3) ? Cue.ROSTER_INSTALLED : Cue.ROSTER_PROPOSED, schism::split);
    }
  }

  /** The others hear only the proposer, so that it alone knows its roster to be installed. */
  private void installUnheard(ServerId proposer) {
    List<ServerId> others = stage.others(stage.fleet.server(proposer));
    for (int i = 0; i < others.size(); i++) {
      for (ServerId other : others.subList(0, i)) {
        stage.network().cut(others.get(i), other);
      }
    }
    stage.upon(
        Cue.ROSTER_INSTALLED,
        installer -> {
          stage.network().heal();
          stage.network().partition(List.of(installer));
          awaitProposal();
        });
  }

  private void awaitProposal() {
    stage.upon(
        Cue.VIEW_PROPOSED,
        server -> {
          if (board.isOn(server) && isBehind(board.on(server).replica().group())) {
            breakTheNews(server);
          } else {
            awaitProposal();
          }
        });
  }

  private boolean isBehind(Group replica) {
    return replica.status() != Group.Status.MEMBER && replica.roster().epoch() < board.epoch();
  }

  /** A coordinator that goes by the former roster hears of the next while it gathers reports. */
  private void breakTheNews(ServerId coordinator) {
    SimulatedServer server = stage.fleet.server(coordinator);
    server.stallDisk(true);
    stage.network().heal();
    stage.later(
        dice.scaled(50 * MILLIS, 400 * MILLIS),
        () -> {
          server.stallDisk(false);
          act();
        });
  }

  /** The server's last words reach some, and their answers may not come back. */
  private void split(ServerId server) {
    for (ServerId other : stage.others(stage.fleet.server(server))) {
      switch (dice.between(0, 2)) {
        case 0 -> stage.network().cut(server, other);
        case 1 -> stage.network().cutOneWay(other, server);
        default -> {}
      }
    }
    stage.workload.editAt(server, board);
    stage.later(dice.scaled(200 * MICROS, 20 * MILLIS), this::act);
  }

  private void act() {
    SimulatedServer victim = dice.pick(stage.fleet.servers());
    SimulatedDisk.Image image = before.get(victim.id());
    int fate = dice.between(0, 4);
    if (fate == 0 && image != null && stage.disks.allowsAgeing(victim.id())) {
      victim.restoreDisk(image);
    } else if (fate == 1 && stage.disks.allowsLosing(victim.id())) {
      victim.wipe();
    } else if (fate == 2) {
      victim.crash();
    }
    victim.start();
    stage.network().heal();
    stage.network().partition(NetworkFaults.sideOf(stage, dice.pick(stage.fleet.servers())));
    if (dice.oneIn(3)) {
      Orders.resize(stage, board);
    }
    long actNanos = dice.scaled(300 * MILLIS, 900 * MILLIS);
    stage.later(
        actNanos - 20 * MILLIS,
        () -> board.roster().forEach(member -> stage.workload.editAt(member, board)));
    stage.later(actNanos, this::act);
  }
}
