package tessera.server.cli;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows a diff, and sends it if its user has said so. */
final class DiffSender {
  private static final int MAX_OPS_SHOWN = 200;
  private static final int MAX_CHARS_SHOWN = 300;

  @Option(names = "--yes", description = "Does it. Without this, it only shows the diff.")
  boolean yes;

  @Option(
      names = "--in-steps",
      description = "Allows a diff that takes several edits, and so is not all or nothing.")
  boolean isInSteps;

  private final String client = UUID.randomUUID().toString();
  private long lastN;

  static ObjectNode side(String board) {
    return RemoteOptions.object().put("board", RemoteOptions.name(board));
  }

  static JsonNode diff(RemoteOptions remote, JsonNode from, JsonNode to)
      throws InterruptedException {
    ObjectNode body = RemoteOptions.object().set("from", from).set("to", to);
    return remote.send("POST", "/v1/diffs", body, Duration.ofSeconds(30));
  }

  /** Shows what would be done to a board, and returns whether to do it. */
  boolean show(RemoteOptions remote, String board, JsonNode diff) {
    remote.show(diff, unused -> print(board, diff));
    int steps = diff.path("steps").size();
    if (yes && steps > 1 && !isInSteps) {
      throw new StartupException(
          "this takes "
              + steps
              + " edits, and others see the board between them; add --in-steps to allow that");
    }
    return yes && steps > 0;
  }

  private void print(String board, JsonNode diff) {
    List<JsonNode> ops = diff.path("steps").valueStream().flatMap(JsonNode::valueStream).toList();
    ops.stream().limit(MAX_OPS_SHOWN).forEach(op -> System.out.println(lineOf(op)));
    if (ops.size() > MAX_OPS_SHOWN) {
      System.out.printf("... and %d more, which --json shows.%n", ops.size() - MAX_OPS_SHOWN);
    }
    int steps = diff.path("steps").size();
    if (steps == 0) {
      System.out.println("There is nothing to change on " + board + ".");
    } else if (!yes) {
      System.out.printf(
          "This would change %s as above, from seq %d on%s. Nothing was done; add --yes%s to do it.%n",
          board,
          diff.path("fromSeq").asLong(),
          steps > 1 ? ", in " + steps + " edits" : "",
          steps > 1 ? " --in-steps" : "");
    }
  }

  /** Users' text is shown as JSON, without anything that a terminal would obey. */
  static String lineOf(JsonNode json) {
    String text = json.toString().replaceAll("[\\p{Cc}\\p{Cf}]", "?");
    return text.length() <= MAX_CHARS_SHOWN ? text : text.substring(0, MAX_CHARS_SHOWN) + "...";
  }

  /** Returns a new edit's name and time. Every attempt at it has the same, so it applies once. */
  ObjectNode newEdit() {
    return RemoteOptions.object()
        .put("client", client)
        .put("n", ++lastN)
        .put("at", System.currentTimeMillis());
  }

  /**
   * Sends a diff's steps in order.
   *
   * @param isWholeBoard whether the first fails if the board has changed at all since the diff
   */
  void send(RemoteOptions remote, String board, JsonNode diff, boolean isWholeBoard)
      throws InterruptedException {
    JsonNode steps = diff.path("steps");
    for (int i = 0; i < steps.size(); i++) {
      ObjectNode edit = newEdit();
      if (i == 0 && isWholeBoard) {
        edit.set("ifSeq", diff.path("fromSeq"));
      }
      edit.putObject("boards").set(board, steps.get(i));
      try {
        report(remote, remote.send("POST", "/v1/edits", edit));
      } catch (StartupException e) {
        throw i == 0
            ? e
            : new StartupException(
                "%s. The first %d of the %d edits were made, so %s is now between the two states"
                    .formatted(e.getMessage(), i, steps.size(), board));
      }
    }
  }

  static void report(RemoteOptions remote, JsonNode confirmed) {
    remote.say(
        confirmed,
        confirmed
            .path("seqs")
            .propertyStream()
            .map(it -> it.getKey() + " is at seq " + it.getValue())
            .collect(joining(", and ", "Done: ", ".")));
  }
}
