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

/** Operator commands, which are issued at random moments just as faults are. */
final class OperatorActions {
  private static final int MOST_SERVERS = 8;
  private static final int ATTEMPTS = 3;

  private OperatorActions() {}

  static void addServer(FaultContext context, SimulatedServer unused) {
    if (context.fleet.servers().size() < MOST_SERVERS) {
      context.keepImage(context.fleet.addServer());
    }
  }

  /** Drains a server. The drain is often cancelled before, during or after the replicas' move. */
  static void drain(FaultContext context, SimulatedServer victim) {
    // A board that is pinned to a drained server can never be created.
    if (context.isFounding()) {
      return;
    }
    give(
        context,
        context.random.oneIn(3) ? new Command.Remove(victim.id()) : new Command.Drain(victim.id()));
    if (!context.random.oneIn(3)) {
      context
          .fleet
          .world()
          .after(context.random.scaled(200 * MILLIS, 4 * SECONDS), () -> undrain(context, victim));
    }
  }

  static void undrain(FaultContext context, SimulatedServer victim) {
    give(context, new Command.Undrain(victim.id()));
  }

  static void resize(FaultContext context, SimulatedServer victim) {
    resize(context, context.random.oneIn(5) ? context.fleet.directory() : context.boardOf(victim));
  }

  /** Resizes a board, usually by one replica, and sometimes to the fleet's size or beyond. */
  static void resize(FaultContext context, SimulatedBoard board) {
    give(context, resizing(context.fleet, context.random, board));
  }

  static Command resizing(SimulatedFleet fleet, RandomChoices random, SimulatedBoard board) {
    int size = board.roster().size();
    int replicas =
        random.oneIn(4)
            ? random.between(3, fleet.servers().size() + 1)
            : size > 3 && random.oneIn(2) ? size - 1 : size + 1;
    return new Command.Resize(
        board.equals(fleet.directory()) ? DirectoryApp.NAME : board.name(), replicas);
  }

  /** A server dies, and its operator has it replaced without waiting. It may still come back. */
  static void writeOff(FaultContext context, SimulatedServer victim) {
    victim.crash();
    context.later(context.outage(), () -> drain(context, victim));
    context.later(2 * SECONDS + 2 * context.outage(), victim::start);
  }

  /**
   * Of three servers, one is down and another restarts. The operator vouches for the restarted
   * server's disk if it is not an old copy.
   */
  static void vouch(FaultContext context, SimulatedServer victim) {
    List<ServerId> roster = context.boardOf(victim).roster();
    List<ServerId> away =
        context.random.some(
            (roster.size() - 1) / 2,
            roster.stream().filter(each -> !each.equals(victim.id())).toList());
    away.forEach(context.fleet::crash);
    context.fleet.restart(victim.id());
    context.later(
        context.random.scaled(50 * MILLIS, 500 * MILLIS),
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
      context.fleet.order(command, context.random.pick(context.fleet.serverIds()), ATTEMPTS);
    }
  }
}
