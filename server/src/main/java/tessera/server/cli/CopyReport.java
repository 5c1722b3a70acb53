package tessera.server.cli;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.Report;
import tools.jackson.databind.JsonNode;

/** Tells an operator of kept copies and frozen replicas, which may hold edits that boards lack. */
final class CopyReport {
  private CopyReport() {}

  static void print(JsonNode status) {
    List<JsonNode> copies = status.path("keptCopies").valueStream().toList();
    printKept(copies);
    printUnreachable(copies, status);
    for (JsonNode server : status.path("servers")) {
      String name = server.path("name").asString();
      long unlisted = keptBy(server) - countOn(name, status.path("keptCopies"));
      if (unlisted > 0) {
        System.out.printf("%s has %d more kept copies, which are not listed.%n", name, unlisted);
      }
    }
    if (!status.path("frozen").isEmpty()) {
      var table = new TextTable("FROZEN REPLICA OF", "SERVER", "SEQ");
      status.path("frozen").forEach(it -> table.addFields(it, "board", "server", "seq"));
      System.out.println();
      table.print();
      System.out.println(
          "These replicas were superseded by an accepted loss. Each is listed as a kept copy.");
    }
  }

  static void printKept(List<JsonNode> copies) {
    if (copies.isEmpty()) {
      return;
    }
    var table = new TextTable("KEPT COPY", "OF", "SERVER", "SEQ", "HISTORY AFTER");
    copies.forEach(it -> table.addFields(it, "board", "original", "server", "seq", "historyAfter"));
    System.out.println();
    table.print();
    System.out.println(
        "These read-only copies may have confirmed edits that their boards lack. Read each like a"
            + " board, redo what is missing, and then run `tessera board purge` on it.");
  }

  /** No new disk waits for these, so only this says that they are short of servers. */
  private static void printUnreachable(List<JsonNode> copies, JsonNode status) {
    List<String> up = namesOf(running(status));
    for (JsonNode copy : copies) {
      String name = copy.path("board").asString();
      if (holdersOf(copy).stream().noneMatch(up::contains)) {
        System.out.printf("%s is only on servers that do not answer: keep their disks.%n", name);
      } else if (copy.path("note").asString("").equals(Report.KeptCopy.UNREADABLE)) {
        System.out.printf(
            "%s cannot be read, and is not duplicated: see its server's log.%n", name);
      }
    }
  }

  /** Counts a silent server's copies that a running one has, and could pass on to more. */
  static long countShortOf(String silent, JsonNode status) {
    List<String> up = namesOf(running(status));
    List<String> active =
        namesOf(running(status).filter(it -> it.path("state").asString("").equals("active")));
    int wanted = Math.min(Report.KeptCopy.HOLDERS, active.size());
    return status
        .path("keptCopies")
        .valueStream()
        .map(CopyReport::holdersOf)
        .filter(holders -> holders.contains(silent) && holders.stream().anyMatch(up::contains))
        .filter(holders -> active.stream().filter(holders::contains).count() < wanted)
        .count();
  }

  private static Stream<JsonNode> running(JsonNode status) {
    return status
        .path("servers")
        .valueStream()
        .filter(it -> it.path("health").asString("").equals("up"));
  }

  private static List<String> namesOf(Stream<JsonNode> servers) {
    return servers.map(it -> it.path("name").asString()).toList();
  }

  static long keptBy(JsonNode server) {
    return server.path("vitals").path("lostCopies").asLong(0);
  }

  private static long countOn(String server, JsonNode copies) {
    return copies.valueStream().filter(it -> holdersOf(it).contains(server)).count();
  }

  static List<String> holdersOf(JsonNode copy) {
    return Stream.concat(Stream.of(copy.path("server")), copy.path("alsoOn").valueStream())
        .map(JsonNode::asString)
        .toList();
  }
}
