package tessera.server.cli;

import java.io.PrintStream;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.directory.DirectoryApp;
import tools.jackson.databind.JsonNode;

/** Prints the boards of a status that are in trouble or slow, with the advice that fits each. */
final class TroubleReport {
  private static final int MAX_SLOW_BOARDS = 20;

  private final JsonNode status;
  private final List<JsonNode> troubles;
  private final PrintStream out;

  TroubleReport(JsonNode status, PrintStream out) {
    this.status = status;
    this.troubles = status.path("troubles").valueStream().toList();
    this.out = out;
  }

  void print() {
    if (troubles.isEmpty()) {
      out.println("Every board has a majority, and none is in doubt.");
    } else {
      printTroubles();
    }
    if (!status.path("slow").isEmpty()) {
      printSlow();
    }
    printReserve(status.path("reserve"));
  }

  private void printReserve(JsonNode reserve) {
    boolean sparesServer = reserve.path("withoutServer").path("keepsUp").asBoolean(true);
    JsonNode outlook = reserve.path(sparesServer ? "withoutZone" : "withoutServer");
    if (!outlook.path("keepsUp").asBoolean(true)) {
      out.printf(
          "%nNO RESERVE: the servers are %d%% busy, and would be about %d%% busy after the loss of a %s."
              + " Edits may then wait for seconds. Add servers.%n",
          reserve.path("busyPercent").asInt(),
          outlook.path("busyPercent").asInt(),
          sparesServer ? "zone" : "server");
    }
  }

  private void printTroubles() {
    var table = new TextTable("BOARD", "PROBLEM", "ROSTER", "WAITING FOR", "MAY WORK ON");
    troubles.forEach(
        it -> table.addFields(it, "board", "problem", "roster", "waitingFor", "mayWorkOn"));
    out.print(table);
    String silent = serversIn(troubles.stream(), "mayWorkOn").collect(Collectors.joining(","));
    if (!silent.isEmpty()) {
      out.printf(
          "This is only the view from the side of %s. Boards may be working on %s, which did not"
              + " answer. Ask those servers too, and accept no loss unless they are off.%n",
          status.path("gatheredBy").asString(), silent);
    }
    if (Stream.concat(having(Report.Trouble.NO_MAJORITY), having("in_doubt"))
        .findAny()
        .isPresent()) {
      out.println(
          "Bring back what they wait for. Failing that, see `tessera board vouch --help` and"
              + " `tessera board accept-loss --help`. If servers have logged unreadable sectors, first"
              + " restart them, and see `tessera server give-up-last-write --help`.");
    }
    if (having(Report.Replica.SHORT_OF_MEMORY).findAny().isPresent()) {
      out.println(
          "A server that is short of memory has lost nothing. Raise its heap, or move or shrink boards.");
    }
    if (having(Report.Trouble.NO_ROOM).findAny().isPresent()) {
      out.println(
          "A server without room has lost nothing. Its log says why it cannot write: free its disk,"
              + " its quota or its inodes. If the history has filled it, lower a retention or purge a"
              + " board.");
    }
    if (troubles.stream().anyMatch(it -> it.path("board").asString().equals(DirectoryApp.NAME))) {
      out.println(
          "Accepting a board's loss needs the directory. If that is lost too, name no board.");
    }
    troubles.forEach(this::adviseOn);
    serversIn(troubles.stream(), "oldDisks").forEach(this::adviseOnOldDisk);
    serversIn(having(Report.Trouble.SUPPLANTED), "waitingFor").forEach(this::adviseOnSupplanted);
  }

  private void printSlow() {
    out.printf(
        "%nSLOW: %s lately stood still, waited for the disk or fell behind. Check the processors,"
            + " the collector, the disk and the link.%n",
        TextTable.text(status.path("slow")));
    JsonNode boards = status.path("slowBoards");
    if (boards.isEmpty()) {
      out.println("No board waits for a slow server.");
      return;
    }
    var table = new TextTable("SLOW BOARD", "HELD UP BY");
    boards
        .valueStream()
        .limit(MAX_SLOW_BOARDS)
        .forEach(it -> table.addFields(it, "board", "servers"));
    out.print(table);
    if (boards.size() > MAX_SLOW_BOARDS) {
      out.println("--json lists more of them.");
    }
  }

  private Stream<JsonNode> having(String problem) {
    return troubles.stream().filter(it -> it.path("problem").asString().equals(problem));
  }

  private static Stream<String> serversIn(Stream<JsonNode> some, String field) {
    return some.flatMap(it -> it.path(field).valueStream())
        .map(JsonNode::asString)
        .distinct()
        .sorted();
  }

  private void adviseOnOldDisk(String server) {
    out.printf(
        "The data folder of %s is older than what that server last wrote, or was moved or copied, so"
            + " it takes no vouch. Start the server on the folder and machine that it last had, or"
            + " accept the loss.%n",
        server);
  }

  private void adviseOnSupplanted(String server) {
    out.printf(
        "%1$s runs on a disk from before it was wiped or replaced. If another machine has taken its"
            + " name, stop this one and bring that one back. Otherwise stop %1$s, empty its data"
            + " folder and start it again, or vouch for the other servers that have restarted.%n",
        server);
  }

  private void adviseOn(JsonNode trouble) {
    String board = trouble.path("board").asString();
    if (trouble.path("eraPending").asBoolean()) {
      out.printf(
          "The era that `accept-loss` gave board %1$s has not begun. If that lasts, run `tessera"
              + " board accept-loss %1$s --yes` again, with --lost for any server that is gone.%n",
          board);
    } else if (!trouble.path("overruled").isEmpty()) {
      out.printf(
          "Board %1$s is frozen on %2$s, because it went on without them after a loss. Bring back"
              + " %3$s, and vouch for any that has restarted. If they are all gone, `tessera board"
              + " accept-loss %1$s --lost %3$s` goes on from the frozen copies.%n",
          board, TextTable.text(trouble.path("overruled")), TextTable.text(trouble.path("roster")));
    } else if (trouble.path("waitingFor").isEmpty()) {
      List<String> old = serversIn(Stream.of(trouble), "oldDisks").toList();
      serversIn(Stream.of(trouble), "roster")
          .filter(server -> !old.contains(server))
          .findFirst()
          .ifPresent(
              server ->
                  out.printf(
                      "Board %1$s lacks no server, but has restarted. If it keeps waiting, see `tessera board"
                          + " vouch %1$s --server %2$s`.%n",
                      board, server));
    }
    for (JsonNode decider : trouble.path("writtenOff")) {
      out.printf(
          "Board %1$s waits for %2$s, whose loss was accepted. If none of its servers will return,"
              + " run `tessera board purge %2$s`.%n",
          board, decider.asString());
    }
  }
}
