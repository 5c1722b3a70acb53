package tessera.server.cli;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows an answer of {@code POST /v1/previews}, and sends it if its user has said so. */
final class DiffSender {
  private static final int MAX_CHARS_SHOWN = 300;
  private static final int MAX_ATTEMPTS = 30;
  private static final int RETRY_MILLIS = 100;

  /** After so many, a board counts as too busy for {@code ifSeq}, and the steps' guards must do. */
  private static final int ATTEMPTS_WITH_IF_SEQ = 3;

  @Option(names = "--yes", description = "Does it. Without this, it only shows the diff.")
  boolean yes;

  @Option(
      names = "--in-steps",
      description = "Allows a diff that takes several edits, and so is not all or nothing.")
  boolean isInSteps;

  @Option(names = "--force", description = "Allows half a move, which loses or doubles a ship.")
  boolean force;

  private String client = UUID.randomUUID().toString();
  private long lastN;

  static ObjectNode side(String board) {
    return RemoteOptions.object().put("board", RemoteOptions.name(board));
  }

  static JsonNode preview(RemoteOptions remote, JsonNode request) throws InterruptedException {
    return remote.send("POST", "/v1/previews", request, Duration.ofSeconds(30));
  }

  /** Gives a board another state, unless anybody else changes it meanwhile. */
  void overwrite(RemoteOptions remote, String board, JsonNode to, @Nullable Long ifSeq)
      throws InterruptedException {
    JsonNode preview = preview(remote, side(board).set("to", to));
    JsonNode part = preview.at("/parts/0");
    if (ifSeq != null && ifSeq != part.path("seq").asLong()) {
      throw new StartupException(
          "%s has changed: it is at seq %s, not %d".formatted(board, part.path("seq"), ifSeq));
    } else if (show(remote, preview)) {
      fill(remote, part, client);
    }
  }

  /** Sends one board's steps under a client's name, and fails if any other edit comes between. */
  void fill(RemoteOptions remote, JsonNode part, String asClient) throws InterruptedException {
    client = asClient;
    if (part.path("steps").isEmpty()) {
      return;
    }
    JsonNode first = sendStep(remote, part, 0, part.path("seq").asLong());
    if (!isConfirmed(first)) {
      throw rejection(first);
    } else if (!sendLaterSteps(remote, part, first, false)) {
      throw new StartupException(
          "all edits were made, but others have changed %s between them, so look at its history"
              .formatted(part.path("board").asString()));
    }
  }

  /**
   * Shows and sends an undo or an apply, and returns whether it has changed anything. It is
   * prepared again after a rejection, which fails if a colleague's edit is really in its way.
   */
  boolean merge(RemoteOptions remote, JsonNode request, JsonNode shown)
      throws InterruptedException {
    if (!show(remote, shown)) {
      return false;
    }
    JsonNode preview = shown;
    for (int attempt = 1; ; attempt++) {
      JsonNode parts = preview.path("parts");
      JsonNode part = parts.path(0);
      boolean isGuarded = part.path("isGuarded").asBoolean();
      Long ifSeq =
          isGuarded && attempt > ATTEMPTS_WITH_IF_SEQ ? null : (Long) part.path("seq").asLong();
      JsonNode answer =
          parts.size() > 1 ? sendMove(remote, parts) : sendStep(remote, part, 0, ifSeq);
      if (isConfirmed(answer)) {
        sendLaterSteps(remote, part, answer, !isGuarded);
        return true;
      } else if (attempt == MAX_ATTEMPTS) {
        throw rejection(answer);
      } else if (answer.has("retryAfterMs")) {
        Thread.sleep(RETRY_MILLIS);
      }
      preview = preview(remote, request);
      requireConsent(preview);
    }
  }

  /** Shows what would be done, and returns whether to do it. */
  boolean show(RemoteOptions remote, JsonNode preview) {
    for (JsonNode part : preview.path("parts")) {
      ObjectNode diff = RemoteOptions.object().set("fromSeq", part.path("seq"));
      diff.set("board", part.path("board")).set("steps", part.path("steps"));
      remote.show(diff.set("warnings", preview.path("warnings")), unused -> print(part));
    }
    int steps = mostStepsIn(preview);
    if (yes && steps > 0) {
      requireConsent(preview);
    } else if (steps > 0 && !remote.json) {
      warningsIn(preview).forEach(it -> System.out.println("Warning: " + it + "."));
      System.out.printf(
          "Nothing was done; add --yes%s%s to do it.%n",
          steps > 1 ? " --in-steps" : "", warningsIn(preview).isEmpty() ? "" : " --force");
    }
    return yes && steps > 0;
  }

  private void requireConsent(JsonNode preview) {
    int steps = mostStepsIn(preview);
    if (!force && !warningsIn(preview).isEmpty()) {
      throw new StartupException(
          String.join(";\n", warningsIn(preview)) + "; add --force to do it anyway");
    } else if (steps > 1 && !isInSteps) {
      throw new StartupException(
          "this takes "
              + steps
              + " edits, and others see the board between them; add --in-steps to allow that");
    }
  }

  private static int mostStepsIn(JsonNode preview) {
    return preview
        .path("parts")
        .valueStream()
        .mapToInt(it -> it.path("steps").size())
        .max()
        .orElse(0);
  }

  private static List<String> warningsIn(JsonNode preview) {
    return preview.path("warnings").valueStream().map(it -> harmless(it.asString())).toList();
  }

  private void print(JsonNode part) {
    String board = part.path("board").asString();
    JsonNode steps = part.path("steps");
    steps.forEach(step -> step.forEach(op -> System.out.println(harmless(op.toString()))));
    if (steps.isEmpty()) {
      System.out.println("There is nothing to change on " + board + ".");
    } else {
      System.out.printf(
          "This would change %s as above, from seq %d on%s.%n",
          board,
          part.path("seq").asLong(),
          steps.size() > 1 ? ", in " + steps.size() + " edits" : "");
    }
  }

  /** Users' text is shown as JSON, without anything that a terminal would obey. */
  static String lineOf(JsonNode json) {
    String text = harmless(json.toString());
    return text.length() <= MAX_CHARS_SHOWN ? text : text.substring(0, MAX_CHARS_SHOWN) + "...";
  }

  private static String harmless(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }

  /**
   * Returns whether no other edit came between the steps. Such an edit stops them only if they have
   * no guards of their own, since stopping leaves calls cancelled.
   */
  private boolean sendLaterSteps(
      RemoteOptions remote, JsonNode part, JsonNode first, boolean needsIfSeq)
      throws InterruptedException {
    String board = part.path("board").asString();
    int steps = part.path("steps").size();
    long firstSeq = first.path("seqs").path(board).asLong();
    long lastSeq = firstSeq;
    for (int i = 1; i < steps; i++) {
      try {
        JsonNode answer = sendStep(remote, part, i, needsIfSeq ? (Long) lastSeq : null);
        for (int tries = 1; answer.has("retryAfterMs") && tries < MAX_ATTEMPTS; tries++) {
          Thread.sleep(RETRY_MILLIS);
          answer = sendStep(remote, part, i, needsIfSeq ? (Long) lastSeq : null);
        }
        if (!isConfirmed(answer)) {
          throw rejection(answer);
        }
        lastSeq = answer.path("seqs").path(board).asLong();
      } catch (StartupException e) {
        throw new StartupException(
            ("%s. The first %d of the %d edits were made, so %s is now between the two states."
                    + " `tessera board revert %4$s --seq %d` shows the way back")
                .formatted(e.getMessage(), i, steps, board, firstSeq - 1));
      }
    }
    return lastSeq - firstSeq == Math.max(0, steps - 1);
  }

  private JsonNode sendStep(RemoteOptions remote, JsonNode part, int index, @Nullable Long ifSeq)
      throws InterruptedException {
    ObjectNode edit =
        ifSeq == null ? RemoteOptions.object() : RemoteOptions.object().put("ifSeq", ifSeq);
    edit.putObject("boards").set(part.path("board").asString(), part.path("steps").path(index));
    return send(remote, edit);
  }

  private JsonNode sendMove(RemoteOptions remote, JsonNode parts) throws InterruptedException {
    ObjectNode edit = RemoteOptions.object();
    ObjectNode boards = edit.putObject("boards");
    parts.forEach(
        it -> it.path("steps").forEach(step -> boards.set(it.path("board").asString(), step)));
    return send(remote, edit);
  }

  /** Returns a confirmation or a rejection. Every resend has the same name, so it applies once. */
  private JsonNode send(RemoteOptions remote, ObjectNode edit) throws InterruptedException {
    edit.put("client", client).put("n", ++lastN).put("at", System.currentTimeMillis());
    JsonNode answer = remote.sendAllowing(409, "POST", "/v1/edits", edit);
    if (isConfirmed(answer)) {
      remote.say(
          answer,
          answer
              .path("seqs")
              .propertyStream()
              .map(it -> it.getKey() + " is at seq " + it.getValue())
              .collect(joining(", and ", "Done: ", ".")));
    }
    return answer;
  }

  private static boolean isConfirmed(JsonNode answer) {
    return answer.has("seqs");
  }

  private static StartupException rejection(JsonNode answer) {
    return new StartupException(
        "the edit was rejected: " + harmless(answer.path("message").asString("")));
  }
}
