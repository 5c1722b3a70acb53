package tessera.server.cli;

import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tessera.api.Report;
import tessera.directory.DirectoryApp;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description = "Shows the servers, the boards in trouble, and the changes under way.",
    sortOptions = false)
public final class StatusCommand implements Callable<Integer> {
  @Mixin RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws InterruptedException {
    remote.show(remote.get("/v1/status"), StatusCommand::print);
    return 0;
  }

  static void printServers(JsonNode status) {
    var table =
        new TextTable(
            "SERVER",
            "ADDRESS",
            "ZONE",
            "HEALTH",
            "STATE",
            "REPLICAS",
            "TOKENS",
            "EDITS/S",
            "P99 MS",
            "VIEWS",
            "LANES",
            "FORMAT",
            "BUILD");
    for (JsonNode server : status.path("servers")) {
      JsonNode vitals = server.path("vitals");
      long p99Micros = vitals.path("p99Micros").asLong(0);
      table.add(
          server.path("name"),
          server.path("address"),
          server.path("zone"),
          server.path("health"),
          server.path("state"),
          server.path("replicas"),
          vitals.path("tokens"),
          vitals.path("editsPerSecond"),
          p99Micros == 0 ? "-" : String.format(Locale.ROOT, "%.1f", p99Micros / 1000.0),
          vitals.path("viewChanges"),
          vitals.path("lanes"),
          server.at("/build/format"),
          server.at("/build/name"));
    }
    table.print();
  }

  private static void print(JsonNode status) {
    int servers = status.path("servers").size();
    System.out.printf(
        "%d of %d servers answer. %d boards. The directory is on %s.%n%n",
        servers - status.path("silent").size(),
        servers,
        status.path("boards").asInt(),
        TextTable.text(status.path("directory")));
    printServers(status);
    System.out.println();
    printTroubles(status.path("troubles"));
    printFormat(status);
    HalfMoveTable.printPointer(status);
    HistoryReport.print(status);
    CopyReport.print(status);
    FenceReport.print(status);
    if (!status.path("changes").isEmpty()) {
      var changes = new TextTable("CHANGE", "OF", "REPLICAS LEFT");
      status
          .path("changes")
          .forEach(it -> changes.addFields(it, "kind", "subject", "replicasLeft"));
      System.out.println();
      changes.print();
    }
    if (status.path("moving").asInt() > 0) {
      System.out.println(status.path("moving").asInt() + " boards are moving now.");
    }
    if (status.path("replacementPaused").asBoolean()) {
      System.out.println(
          "Servers that are down are not replaced until `tessera server resume-replacement`.");
    }
    if (status.path("repairPaused").asBoolean()) {
      System.out.println(
          "Over a quarter of the servers are down, so none is replaced unasked."
              + " If they are gone for good, use `tessera server remove`.");
    }
  }

  private static void printFormat(JsonNode status) {
    int active = status.path("format").asInt(0);
    long ahead =
        status
            .path("servers")
            .valueStream()
            .filter(it -> it.at("/build/format").asInt(0) > active)
            .count();
    if (ahead > 0) {
      System.out.printf(
          "Format %d is active, and %d of %d servers have a build with a later one. Once all do, run"
              + " `tessera upgrade finalize`.%n",
          active, ahead, status.path("servers").size());
    }
  }

  private static void printTroubles(JsonNode troubles) {
    if (troubles.isEmpty()) {
      System.out.println("Every board has a majority, and none is in doubt.");
      return;
    }
    var table = new TextTable("BOARD", "PROBLEM", "ROSTER", "WAITING FOR");
    troubles.forEach(it -> table.addFields(it, "board", "problem", "roster", "waitingFor"));
    table.print();
    System.out.println(
        "Bring back what they wait for. Failing that, see `tessera board vouch --help` and"
            + " `tessera board accept-loss --help`.");
    if (troubles.findValuesAsString("problem").contains(Report.Replica.SHORT_OF_MEMORY)) {
      System.out.println(
          "A server that is short of memory has lost nothing. Raise its heap, or move or shrink boards.");
    }
    if (troubles.findValuesAsString("problem").contains(Report.Trouble.NO_ROOM)) {
      System.out.println(
          "A server without room has lost nothing. Its log says why it cannot write: free its disk,"
              + " its quota or its inodes.");
    }
    if (troubles.findValuesAsString("board").contains(DirectoryApp.NAME)) {
      System.out.println(
          "Accepting a board's loss needs the directory. If that is lost too, name no board.");
    }
    troubles.forEach(StatusCommand::printAdvice);
    troubles
        .valueStream()
        .filter(trouble -> trouble.path("problem").asString().equals(Report.Trouble.SUPPLANTED))
        .flatMap(trouble -> trouble.path("waitingFor").valueStream())
        .map(JsonNode::asString)
        .distinct()
        .forEach(StatusCommand::printRemedyForOldDisk);
  }

  private static void printRemedyForOldDisk(String server) {
    System.out.printf(
        "%1$s runs on a disk from before it was wiped or replaced. If another machine has taken its"
            + " name, stop this one and bring that one back. Otherwise stop %1$s, empty its data"
            + " folder and start it again, or vouch for the other servers that have restarted.%n",
        server);
  }

  private static void printAdvice(JsonNode trouble) {
    String board = trouble.path("board").asString();
    if (trouble.path("eraPending").asBoolean()) {
      System.out.printf(
          "The era that `accept-loss` gave board %1$s has not begun. If that lasts, run `tessera"
              + " board accept-loss %1$s --yes` again, with --lost for any server that is gone.%n",
          board);
    } else if (!trouble.path("overruled").isEmpty()) {
      System.out.printf(
          "Board %1$s is frozen on %2$s, because it went on without them after a loss. Bring back"
              + " %3$s, and vouch for any that has restarted. If they are all gone, `tessera board"
              + " accept-loss %1$s --lost %3$s` goes on from the frozen copies.%n",
          board, TextTable.text(trouble.path("overruled")), TextTable.text(trouble.path("roster")));
    } else if (trouble.path("waitingFor").isEmpty()) {
      System.out.printf(
          "Board %1$s lacks no server, but has restarted. If it keeps waiting, see `tessera board"
              + " vouch %1$s --server %2$s`.%n",
          board, trouble.path("roster").path(0).asString());
    }
    for (JsonNode decider : trouble.path("writtenOff")) {
      System.out.printf(
          "Board %1$s waits for %2$s, whose loss was accepted. If none of its servers will return,"
              + " run `tessera board delete %2$s`.%n",
          board, decider.asString());
    }
  }
}
