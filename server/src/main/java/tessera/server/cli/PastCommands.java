package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The subcommands of {@code tessera board} that read a board and its past. */
abstract class PastCommands extends CatalogCommands {
  @Command(description = "Prints a board as JSON, as it is or as it was.")
  void read(
      @Parameters(paramLabel = "BOARD") String board,
      @Mixin Moment moment,
      @Option(names = "--csv", description = "Prints a berth plan's calls as a table instead.")
          boolean isCsv,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String path = pathOf(board) + "?" + moment.toQuery();
    if (isCsv) {
      Terminal.printData(remote.get(path + "format=csv").asString());
    } else {
      System.out.println(remote.get(path));
    }
  }

  @Command(description = "Prints the edits of a board that meet all the conditions.")
  void history(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(
              names = "--since",
              paramLabel = "TIME",
              description = "Such as 2030-01-31T14:00+01:00.")
          @Nullable String since,
      @Option(names = "--until", paramLabel = "TIME") @Nullable String until,
      @Option(names = "--subject", paramLabel = "NAME", description = "Only that user's.")
          @Nullable String subject,
      @Option(
              names = "--item",
              paramLabel = "ID",
              description = "Only of that call, or that JSON pointer.")
          @Nullable String item,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String query =
        parameter("since", since == null ? null : Moment.millisOf(since))
            + parameter("until", until == null ? null : Moment.millisOf(until))
            + parameter("subject", subject)
            + parameter("item", item);
    Long after =
        query.isEmpty()
            ? remote.get(pathOf(board) + "/retention").path("oldestSeq").asLong() - 1
            : null;
    forEachEdit(remote, board, query, after, edit -> remote.say(edit, lineOf(edit)));
  }

  private static String lineOf(JsonNode edit) {
    return String.join(
        "  ",
        edit.path("seq").toString(),
        edit.has("time") ? Instant.ofEpochMilli(edit.path("time").asLong()).toString() : "-",
        DiffSender.lineOf(edit.path("subject")),
        DiffSender.lineOf(edit.path("ops"))
            + (edit.path("with").isEmpty() ? "" : " with " + edit.path("with")));
  }

  static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : name + "=" + URLEncoder.encode(value.toString(), UTF_8) + "&";
  }

  static void forEachEdit(
      RemoteOptions remote,
      String board,
      String query,
      @Nullable Object first,
      Consumer<JsonNode> action)
      throws InterruptedException {
    Object after = first;
    do {
      JsonNode page = remote.get(pathOf(board) + "/history?" + query + parameter("after", after));
      page.path("events").forEach(action);
      after = page.get("next");
    } while (after != null);
  }
}
