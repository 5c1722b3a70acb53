package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.List;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** What an operator does to a fleet, at moments as ill chosen as any fault's. */
final class OperatorActions {
  private static final int MOST_SERVERS = 8;
  private static final int ATTEMPTS = 3;

  private OperatorActions() {}

  static void addServer(FaultContext context, SimulatedServer unused) {
    if (context.fleet.servers().size() < MOST_SERVERS) {
      context.keepImage(context.fleet.addServer());
    }
  }

  /** Often taken back, before, while or after the replicas move. */
  static void drain(FaultContext context, SimulatedServer victim) {
    // A board that is pinned on a drained server can never be made.
    if (context.isFounding()) {
      return;
    }
    give(
        context,
        context.dice.oneIn(3) ? new Command.Remove(victim.id()) : new Command.Drain(victim.id()));
    if (!context.dice.oneIn(3)) {
      context
          .fleet
          .world()
          .after(context.dice.scaled(200 * MILLIS, 4 * SECONDS), () -> undrain(context, victim));
    }
  }

  static void undrain(FaultContext context, SimulatedServer victim) {
    give(context, new Command.Undrain(victim.id()));
  }

  static void resize(FaultContext context, SimulatedServer victim) {
    resize(context, context.dice.oneIn(5) ? context.fleet.directory() : context.boardOf(victim));
  }

  /** Mostly by one, and now and then by all that the fleet allows, or more. */
  static void resize(FaultContext context, SimulatedBoard board) {
    give(context, resizing(context.fleet, context.dice, board));
  }

  static Command resizing(SimulatedFleet fleet, RandomChoices dice, SimulatedBoard board) {
    int size = board.roster().size();
    int replicas =
        dice.oneIn(4)
            ? dice.between(3, fleet.servers().size() + 1)
            : size > 3 && dice.oneIn(2) ? size - 1 : size + 1;
    return new Command.Resize(
        board.equals(fleet.directory()) ? DirectoryApp.NAME : board.name(), replicas);
  }

  /** A server dies, and its operator wants it replaced without waiting. It may yet come back. */
  static void writeOff(FaultContext context, SimulatedServer victim) {
    victim.crash();
    context.later(context.outage(), () -> drain(context, victim));
    context.later(2 * SECONDS + 2 * context.outage(), victim::start);
  }

  /**
   * Of three, one is away and another restarts. If its disk is no old copy, the operator says so.
   */
  static void vouch(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.boardOf(victim).roster();
    List<ServerId> away =
        context.dice.some(
            (roster.size() - 1) / 2,
            roster.stream().filter(each -> !each.equals(victim.id())).toList());
    away.forEach(context.fleet::crash);
    context.fleet.restart(victim.id());
    context.later(
        context.dice.scaled(50 * MILLIS, 500 * MILLIS),
        () -> {
          if (context.disks.allowsVouching(victim.id())) {
            give(context, new Command.Vouch(victim.id(), Command.ALL_BOARDS, true));
          }
        });
    context.later(
        1_500 * MILLIS + context.outage(),
        () -> away.forEach(each -> context.fleet.server(each).start()));
  }

  static void give(FaultContext context, Command command) {
    if (!context.isOver()) {
      context.fleet.order(command, context.dice.pick(context.fleet.serverIds()), ATTEMPTS);
    }
  }
}
