package tessera.server.cli;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The subcommands of {@code tessera board} that list and label boards, delete them and bring them
 * back.
 */
abstract class CatalogCommands {
  @Command(
      description = {
        "Lists the boards that the token may read, with their labels.",
        "Without an option, an admin is shown their servers instead, and the kept copies."
      })
  void list(
      @Option(names = "--match", paramLabel = "GLOB", description = "Only these; * is anything.")
          @Nullable String match,
      @Option(names = "--label", paramLabel = "NAME=VALUE", description = "Only those with it.")
          @Nullable List<String> labels,
      @Option(names = "--deleted", description = "Deleted boards too.") boolean includesDeleted,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    var query =
        new UrlQuery().with("match", match).with("deleted", includesDeleted ? "true" : null);
    for (String label : requireNonNullElse(labels, List.<String>of())) {
      query = query.with("label", label.replaceFirst("=", ":"));
    }
    JsonNode all = remote.get("/v1/boards" + query);
    for (JsonNode page = all; page.has("next"); ) {
      page = remote.get("/v1/boards" + query.with("after", page.path("next").asString()));
      page.path("boards").forEach(all.withArray("boards")::add);
      page.path("unavailable").forEach(all.withArray("unavailable")::add);
    }
    ((ObjectNode) all).remove("next");
    remote.show(
        all, all.has("unavailable") ? CatalogCommands::printHeads : CatalogCommands::printRosters);
  }

  private static void printHeads(JsonNode answer) {
    var table = new TextTable("BOARD", "APP", "STATE", "SEQ", "BYTES", "LABELS");
    for (JsonNode it : answer.path("boards")) {
      String state = it.path("deleted").asBoolean() ? "deleted" : "ready";
      table.add(
          it.path("board"),
          it.path("app"),
          state,
          it.path("seq"),
          it.path("bytes"),
          textOf(it.path("labels")));
    }
    answer.path("unavailable").forEach(board -> table.add(board, "-", "unavailable", "-", "-", ""));
    table.print();
  }

  private static void printRosters(JsonNode answer) {
    var table = new TextTable("BOARD", "APP", "STATE", "REPLICAS", "ROSTER", "AFFINITY");
    for (JsonNode board : answer.path("boards")) {
      table.addFields(board, "board", "app", "state", "size", "roster", "affinity");
    }
    table.print();
    CopyReport.printKept(answer.findValues("kept"));
  }

  @Command(description = "Sets or removes a board's labels, and shows them.")
  void label(
      @Parameters(paramLabel = "BOARD", index = "0") String board,
      @Parameters(paramLabel = "NAME=VALUE", index = "1..*", arity = "0..*")
          @Nullable List<String> set,
      @Option(names = "--remove", paramLabel = "NAME", description = "Takes that label off.")
          @Nullable List<String> removed,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode change = RemoteOptions.object();
    requireNonNullElse(removed, List.<String>of()).forEach(change::putNull);
    for (String label : requireNonNullElse(set, List.<String>of())) {
      int sign = label.indexOf('=');
      if (sign < 1) {
        throw new StartupException(
            "write a label as NAME=VALUE, or take it off with --remove NAME");
      }
      change.put(label.substring(0, sign), label.substring(sign + 1));
    }
    JsonNode answer =
        change.isEmpty()
            ? remote.get(pathOf(board))
            : remote.send("PATCH", pathOf(board) + "/labels", change);
    String labels = textOf(answer.path("labels"));
    remote.say(answer, board + " has " + (labels.isEmpty() ? "no labels" : labels) + ".");
  }

  @Command(
      description = "Deletes a board, so that `undelete` can bring it back. A kept copy is purged.")
  void delete(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(names = "--yes", description = "Does not ask, even on a terminal.") boolean yes,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String path = pathOf(board);
    if (!yes) {
      Confirmation.onTerminal(
          "This deletes %s from the cluster at %s. Unless it is a kept copy or is written off, it can be brought back until its retention ends."
              .formatted(board, remote.url()),
          board);
    }
    remote.recordRescue("delete", board, "");
    remote.say(remote.send("DELETE", path, RemoteOptions.object()), board + " is deleted.");
  }

  @Command(description = "Brings a deleted board back, as it was.")
  void undelete(@Parameters(paramLabel = "BOARD") String board, @Mixin RemoteOptions remote)
      throws InterruptedException {
    remote.order(pathOf(board) + "/undelete");
  }

  @Command(
      description =
          "Erases a board and its history, or a kept copy. `tessera salvage` can export it for 7 days.")
  void purge(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(names = "--yes", description = "Does not ask, even on a terminal.") boolean yes,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String path = pathOf(board) + "?purge=true";
    if (!yes) {
      Confirmation.onTerminal(
          "This erases %s and its history from the cluster at %s, and its name can never be used again."
              .formatted(board, remote.url()),
          board);
    }
    remote.recordRescue("purge", board, "");
    remote.say(remote.send("DELETE", path, RemoteOptions.object()), board + " is purged.");
  }

  /**
   * Labels are users' text, so they are shown as JSON, which escapes what a terminal would obey.
   */
  static String textOf(JsonNode labels) {
    return labels.isEmpty() ? "" : labels.toString().replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }

  static String pathOf(String board) {
    return "/v1/boards/" + RemoteOptions.name(board);
  }
}
