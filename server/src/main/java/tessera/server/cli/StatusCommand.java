package tessera.server.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tessera.directory.Directory;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description = "Shows the servers, the boards in trouble, and the changes under way.",
    sortOptions = false)
public final class StatusCommand implements Callable<Integer> {
  /** The surveys can take four fifths of this. A large fleet's keeper needs the rest to answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Mixin RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws InterruptedException {
    remote.show(
        remote.send("GET", "/v1/status", RemoteOptions.object(), TIMEOUT), StatusCommand::print);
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
    new TroubleReport(status, System.out).print();
    if (!status.path("awaited").isEmpty()) {
      System.out.printf(
          "The recovered directory makes no board, and calls none missing, while it waits for %s. Start each, or run `tessera server remove` with its name. Remove %s once every server that is left is listed above.%n",
          TextTable.text(status.path("awaited")), Directory.UNLISTED);
    }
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
    if (!status.path("absentees").isEmpty()) {
      System.out.printf(
          "Stand-ins have places of %s, and give them back without a command.%n",
          TextTable.text(status.path("absentees")));
    }
    if (status.path("replacementPaused").asBoolean()) {
      System.out.println(
          "Servers that are down are not replaced until `tessera server resume-replacement`.");
    }
    if (status.path("repairPaused").asBoolean()) {
      System.out.println(
          "Over a quarter of the servers are down, so none is replaced for good unasked."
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
}
