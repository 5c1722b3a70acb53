package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MILLIS;
import static tessera.sim.world.Timeline.SECONDS;

import java.util.List;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** What an operator does to a fleet, at moments as ill chosen as any fault's. */
final class Orders {
  private static final int MOST_SERVERS = 8;
  private static final int ATTEMPTS = 3;

  private Orders() {}

  static void addServer(Stage stage, SimulatedServer unused) {
    if (stage.fleet.servers().size() < MOST_SERVERS) {
      stage.keepImage(stage.fleet.addServer());
    }
  }

  /** Often taken back, before, while or after the replicas move. */
  static void drain(Stage stage, SimulatedServer victim) {
    // A board that is pinned on a drained server can never be made.
    if (stage.isFounding()) {
      return;
    }
    give(
        stage,
        stage.dice.oneIn(3) ? new Command.Remove(victim.id()) : new Command.Drain(victim.id()));
    if (!stage.dice.oneIn(3)) {
      stage
          .fleet
          .world()
          .after(stage.dice.scaled(200 * MILLIS, 4 * SECONDS), () -> undrain(stage, victim));
    }
  }

  static void undrain(Stage stage, SimulatedServer victim) {
    give(stage, new Command.Undrain(victim.id()));
  }

  static void resize(Stage stage, SimulatedServer victim) {
    resize(stage, stage.dice.oneIn(5) ? stage.fleet.directory() : stage.boardOf(victim));
  }

  /** Mostly by one, and now and then by all that the fleet allows, or more. */
  static void resize(Stage stage, SimulatedBoard board) {
    give(stage, resizing(stage.fleet, stage.dice, board));
  }

  static Command resizing(SimulatedFleet fleet, Dice dice, SimulatedBoard board) {
    int size = board.roster().size();
    int replicas =
        dice.oneIn(4)
            ? dice.between(3, fleet.servers().size() + 1)
            : size > 3 && dice.oneIn(2) ? size - 1 : size + 1;
    return new Command.Resize(
        board.equals(fleet.directory()) ? DirectoryApp.NAME : board.name(), replicas);
  }

  /** A server dies, and its operator wants it replaced without waiting. It may yet come back. */
  static void writeOff(Stage stage, SimulatedServer victim) {
    victim.crash();
    stage.later(stage.outage(), () -> drain(stage, victim));
    stage.later(2 * SECONDS + 2 * stage.outage(), victim::start);
  }

  /**
   * Of three, one is away and another restarts. If its disk is no old copy, the operator says so.
   */
  static void vouch(Stage stage, SimulatedServer victim) {
    List<ServerId> roster = stage.boardOf(victim).roster();
    List<ServerId> away =
        stage.dice.some(
            (roster.size() - 1) / 2,
            roster.stream().filter(each -> !each.equals(victim.id())).toList());
    away.forEach(stage.fleet::crash);
    stage.fleet.restart(victim.id());
    stage.later(
        stage.dice.scaled(50 * MILLIS, 500 * MILLIS),
        () -> {
          if (stage.disks.allowsVouching(victim.id())) {
            give(stage, new Command.Vouch(victim.id(), Command.ALL_BOARDS, true));
          }
        });
    stage.later(
        1_500 * MILLIS + stage.outage(),
        () -> away.forEach(each -> stage.fleet.server(each).start()));
  }

  static void give(Stage stage, Command command) {
    if (!stage.isOver()) {
      stage.fleet.order(command, stage.dice.pick(stage.fleet.serverIds()), ATTEMPTS);
    }
  }
}
