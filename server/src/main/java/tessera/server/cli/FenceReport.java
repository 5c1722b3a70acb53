package tessera.server.cli;

import static java.util.stream.Collectors.joining;

import tools.jackson.databind.JsonNode;

/** Tells an operator about the servers of other directories, and about their adoption. */
final class FenceReport {
  private FenceReport() {}

  static void print(JsonNode status) {
    JsonNode others = status.path("unadopted");
    if (!status.path("fenced").isEmpty()) {
      System.out.printf(
          "%nFENCED: %s refuse edits and default reads, because another directory"
              + " may serve their boards.%n",
          TextTable.text(status.path("fenced")));
    }
    if (others.isEmpty()) {
      return;
    }
    var table = new TextTable("UNADOPTED", "ADDRESS", "ITS DIRECTORY", "IS FENCED", "FENCES US");
    for (JsonNode other : others) {
      table.add(
          other.path("name"),
          other.path("address"),
          other.path("relation"),
          other.path("fenced").asBoolean() ? "yes" : "no",
          other.path("fences").asBoolean() ? "yes" : "no");
    }
    System.out.println();
    table.print();
    System.out.printf(
        "These servers follow another directory. If this side is to go on, run `tessera server adopt"
            + " %s` here: it first lists what that does to their boards. If their side is to go on,"
            + " run that command there, with this side's servers.%n",
        others
            .valueStream()
            .map(it -> it.path("name").asString())
            .distinct()
            .collect(joining(" ")));
    if (!status.path("fenced").isEmpty()) {
      System.out.println("For one that is off for good, `tessera server remove` lifts its fence.");
    }
  }

  static void printAdoption(JsonNode adoption) {
    JsonNode effects = adoption.path("effects");
    if (effects.isEmpty()) {
      System.out.println("No board is frozen, set aside or superseded by this.");
    } else {
      var table = new TextTable("SERVER", "BOARD", "EFFECT");
      effects.forEach(it -> table.addFields(it, "server", "board", "effect"));
      table.print();
      effects.findValuesAsString("effect").stream()
          .distinct()
          .forEach(effect -> System.out.println(effect + ": " + meaningOf(effect)));
    }
    String servers = TextTable.text(adoption.path("servers"));
    System.out.println(
        adoption.path("applied").asBoolean()
            ? "Adopted "
                + servers
                + ". `tessera status` lists any kept copies, and `tessera board show` any half-applied moves."
            : "Nothing was done; add --yes to adopt " + servers + ".");
  }

  private static String meaningOf(String effect) {
    return switch (effect) {
      case "frozen" ->
          "the board has gone on without this copy, which is kept if it has edits that the board"
              + " lacks.";
      case "supersedes" ->
          "the board goes on from this server's later era, and this side's copies freeze.";
      case "deleted" ->
          "the board's majority has deleted it on the other side, so it ends here too.";
      default -> "this copy becomes read-only, under a name that `tessera status` shows.";
    };
  }
}
