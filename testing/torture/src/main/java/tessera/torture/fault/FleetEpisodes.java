package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.Load;
import tessera.torture.record.Entry.Command;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Entry.Rest;

/**
 * The episodes in which an operator acts or rosters change. Each begins with a fully recovered
 * fleet, and leaves every server active. No board has as many replicas as there are servers, so one
 * server can always be taken out.
 */
final class FleetEpisodes {
  private static final int MIN_REPLICAS = 3;
  private static final int MAX_REPLICAS = 9;

  private final List<Server> all;
  private final Faults faults;
  private final Health health;
  private final Operator operator;
  private final Load load;
  private final RandomChoices choices;

  FleetEpisodes(
      List<Server> all,
      Faults faults,
      Health health,
      Operator operator,
      Load load,
      RandomChoices choices) {
    this.all = all;
    this.faults = faults;
    this.health = health;
    this.operator = operator;
    this.load = load;
    this.choices = choices;
  }

  /** Drains a server with no other fault, so no edit may fail. */
  void drainWithoutFaults() throws IOException, InterruptedException {
    var server = leaver();
    // Wait for the edits that earlier faults left in doubt to be resolved.
    choices.sleep(2_500, 3_000);
    health.requireWhole();
    var drain = faults.note(Fault.DRAIN, List.of(server));
    operator.order(Command.DRAIN, server);
    health.requireWhole();
    drain.end();
    var placement = health.placement();
    if (placement.boards().stream().anyMatch(b -> placement.roster(b).size() == all.size() - 1)) {
      String other = choices.anyBut(List.of(server)).name;
      operator.unsafe("POST", "/v1/servers/" + other + "/drain", "", 409);
    }
    takeBack(server);
  }

  /** Injects a fault while the replicas move. Sometimes the drain is cancelled halfway. */
  void drainDuring(Script fault) throws IOException, InterruptedException {
    var server = leaver();
    var drain = faults.note(Fault.DRAIN, List.of(server));
    operator.order(Command.DRAIN, server);
    choices.sleep(0, 400);
    fault.play();
    if (choices.random.nextInt(4) > 0) {
      health.requireWhole();
    }
    drain.end();
    takeBack(server);
  }

  /** Resizes every board that is not pinned, and the directory. */
  void resizeDuring(Script fault) throws IOException, InterruptedException {
    health.requireWhole();
    var placement = health.placement();
    var change = faults.note(Fault.RESHAPE, List.of());
    int most = Math.min(MAX_REPLICAS, all.size() - 1);
    for (String board : choices.shuffled(placement.boards())) {
      if (!placement.isPinned(board)) {
        boolean least = choices.random.nextBoolean();
        operator.resize(
            board, least ? MIN_REPLICAS : choices.random.nextInt(MIN_REPLICAS, most + 1));
      }
    }
    choices.sleep(0, 300);
    fault.play();
    health.requireWhole();
    change.end();
  }

  /** A server stays dead until it has been replaced, and then returns with its old copies. */
  void replace() throws IOException, InterruptedException {
    var server = leaver();
    var outage = faults.kill(List.of(server));
    var change = faults.note(Fault.RESHAPE, List.of(server));
    health.requireWholeWithout(server);
    change.end();
    outage.end();
    load.welcome(server.name);
  }

  /** A server is removed, dead or alive, and is started again with the disk that it had. */
  void remove() throws IOException, InterruptedException {
    var server = leaver();
    var change = faults.note(Fault.RESHAPE, List.of(server));
    boolean dead = choices.random.nextBoolean();
    if (!dead) {
      operator.order(Command.REMOVE, server);
      choices.sleep(0, 1_000);
    }
    var outage = faults.kill(List.of(server));
    if (dead) {
      operator.order(Command.REMOVE, server);
    }
    health.requireWholeWithout(server);
    outage.end();
    operator.inspectRemoved(server);
    change.end();
    takeBack(server);
  }

  /** Deletes a board in use, often while one of its replicas is dead. */
  void delete() throws IOException, InterruptedException {
    String board = load.chooseBoardToDelete();
    health.requireWhole();
    var dead =
        choices.named(health.placement().roster(board)).subList(0, choices.random.nextInt(2));
    var change = faults.note(Fault.RESHAPE, List.of());
    var outage = faults.kill(dead);
    choices.sleep(0, 1_000);
    operator.delete(board);
    choices.sleep(1_000, 1_500);
    operator.awaitErased(board, all.stream().filter(server -> !dead.contains(server)).toList());
    choices.hold(outage, 500, 2_000);
    health.requireWhole();
    Health.require(load.drop());
    change.end();
  }

  /** Kills a majority of the directory, and then restarts one more server. */
  void loseDirectory() throws IOException, InterruptedException {
    health.requireWhole();
    var roster = choices.named(health.placement().roster(Rest.DIRECTORY));
    var dead = roster.subList(0, (roster.size() + 1) / 2);
    var outage = faults.kill(dead);
    var down = faults.note(Fault.NO_DIRECTORY, dead);
    choices.sleep(4_000, 5_000);
    operator.askStatus(dead, List.of());
    var restarted = List.of(choices.anyBut(dead));
    faults.reboot(restarted.get(0));
    choices.sleep(13_000, 14_000);
    operator.askStatus(dead, restarted);
    down.end();
    outage.end();
  }

  /**
   * Of three replicas one stays dead and another restarts. The board goes on, until that one loses
   * its power too. Then it waits for the operator.
   */
  void vouch() throws IOException, InterruptedException {
    health.requireWhole();
    var placement = health.placement();
    var trios =
        placement.boards().stream()
            .filter(b -> placement.isPinned(b) && placement.roster(b).size() == 3)
            .toList();
    if (trios.isEmpty()) {
      return;
    }
    String board = choices.any(trios);
    operator.sendInvalidCommands(board, all.size());
    var trio = choices.named(placement.roster(board));
    var dead = trio.subList(0, 1);
    var restarted = trio.subList(1, 2);
    var outage = faults.kill(dead);
    faults.kill(restarted).end();
    choices.sleep(9_000, 10_000);
    operator.askStatus(dead, List.of());
    faults.reboot(restarted.get(0));
    choices.sleep(6_000, 7_000);
    operator.askStatus(dead, restarted);
    operator.vouch(board, restarted.get(0), dead);
    outage.end();
  }

  private Server leaver() throws IOException, InterruptedException {
    var server = choices.some(1).get(0);
    Health.require(load.spare(server.name));
    health.requireWhole();
    return server;
  }

  private void takeBack(Server server) throws IOException, InterruptedException {
    operator.order(Command.UNDRAIN, server);
    health.requireWhole();
    load.welcome(server.name);
  }
}
