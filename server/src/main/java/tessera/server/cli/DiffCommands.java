package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.server.cli.DiffSender.side;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.app.App;
import tessera.app.DiffingApp;
import tessera.server.apps.AppLoader;
import tessera.server.gateway.json.DiffRequest;
import tessera.server.runtime.StartupException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The subcommands of {@code tessera board} that change a board by a diff. */
abstract class DiffCommands extends PastCommands {
  private static final String IF_SEQ =
      "Only if the board is still at this seq, as in the diff that you saw.";
  private static final Pattern SOURCE = Pattern.compile("(.+)@([0-9]{1,18})");
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** A move's parts have their own boards' times, which are this close unless a clock is wrong. */
  private static final long MOVE_SPAN_MILLIS = 600_000;

  @Command(description = "Puts a board back as it was.", sortOptions = false)
  void revert(
      @Parameters(paramLabel = "BOARD") String board,
      @Mixin Moment moment,
      @Option(names = "--if-seq", paramLabel = "N", description = IF_SEQ) @Nullable Long ifSeq,
      @Option(names = "--force", description = "Even across a move, which loses or doubles a ship.")
          boolean force,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    if (moment.isPresent()) {
      throw new StartupException("say how far back, with --as-of TIME or --seq N");
    }
    long toSeq = remote.get(pathOf(board) + "?" + moment.toQuery()).path("seq").asLong();
    JsonNode diff =
        DiffSender.diff(remote, side(board).put("seq", ifSeq), side(board).put("seq", toSeq));
    if (!sender.show(remote, board, diff)) {
      return;
    }
    ObjectNode revert = sender.newEdit().put("toSeq", toSeq).put("force", force);
    revert.set("ifSeq", diff.path("fromSeq"));
    // The server looks for moves before it finds that one edit is too small.
    JsonNode answer = remote.sendAllowing(413, "POST", pathOf(board) + "/revert", revert);
    if (answer.has("seqs")) {
      DiffSender.report(remote, answer);
    } else {
      sender.send(remote, board, diff, true);
    }
  }

  @Command(
      description = "Takes one edit back, and leaves the later ones. A move is taken back whole.")
  void undo(
      @Parameters(paramLabel = "BOARD") String board,
      @Parameters(paramLabel = "SEQ") long seq,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String page = pathOf(board) + "/history?limit=1&after=" + Math.max(0, seq - 1);
    JsonNode edit = remote.get(page).path("events").path(0);
    if (edit.path("seq").asLong(-1) != seq) {
      throw new StartupException(board + " has no edit " + seq);
    }
    JsonNode diff = undoing(remote, board, seq);
    boolean isWanted = sender.show(remote, board, diff);
    if (edit.path("with").isEmpty()) {
      if (isWanted) {
        sender.send(remote, board, diff, false);
      }
      return;
    }
    ObjectNode parts = RemoteOptions.object();
    addPart(parts, board, diff);
    for (JsonNode name : edit.path("with")) {
      String other = name.asString();
      JsonNode part = undoing(remote, other, seqOfPart(remote, other, edit));
      isWanted |= sender.show(remote, other, part);
      addPart(parts, other, part);
    }
    if (isWanted) {
      DiffSender.report(
          remote, remote.send("POST", "/v1/edits", sender.newEdit().set("boards", parts)));
    }
  }

  private static JsonNode undoing(RemoteOptions remote, String board, long seq)
      throws InterruptedException {
    return DiffSender.diff(remote, side(board).put("seq", seq), side(board).put("seq", seq - 1));
  }

  private static void addPart(ObjectNode parts, String board, JsonNode diff) {
    if (diff.path("steps").size() > 1) {
      throw new StartupException("that move is too large to be taken back in one edit");
    }
    diff.path("steps").forEach(step -> parts.set(board, step));
  }

  private static long seqOfPart(RemoteOptions remote, String board, JsonNode move)
      throws InterruptedException {
    long millis = move.path("time").asLong(0);
    String query = parameter("subject", move.path("subject").asString());
    if (millis > MOVE_SPAN_MILLIS) {
      query +=
          parameter("since", millis - MOVE_SPAN_MILLIS)
              + parameter("until", millis + MOVE_SPAN_MILLIS);
    }
    var seqs = new ArrayList<Long>();
    forEachEdit(
        remote,
        board,
        query,
        null,
        edit -> {
          if (edit.path("client").equals(move.path("client"))
              && edit.path("n").equals(move.path("n"))) {
            seqs.add(edit.path("seq").asLong());
          }
        });
    if (seqs.size() != 1) {
      throw new StartupException(
          "the history of " + board + " does not tell its part of that move");
    }
    return seqs.get(0);
  }

  @Command(description = "Makes a new board like this one, on which to try things out.")
  void copy(
      @Parameters(paramLabel = "BOARD") String board,
      @Parameters(paramLabel = "NEW") String copy,
      @Mixin Moment moment,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String path = pathOf(copy);
    JsonNode source = remote.get(pathOf(board) + "?" + moment.toQuery());
    String app = source.path("app").asString("");
    ObjectNode diff = diffFromEmpty(app, source.path("state"));
    sender.show(remote, copy, diff);
    if (!sender.yes) {
      return;
    }
    remote.send("PUT", path, RemoteOptions.object().put("app", app));
    JsonNode made = remote.get(path);
    if (!remote.get(path + "/history?since=0&limit=1").path("events").isEmpty()
        || !diffFromEmpty(app, made.path("state")).path("steps").isEmpty()) {
      throw new StartupException("there is a board " + copy + " already; choose another name");
    }
    sender.send(remote, copy, diff.set("fromSeq", made.path("seq")), true);
    // The label comes last, since applying half a copy would remove the other half.
    String origin = board + "@" + source.path("seq");
    JsonNode labels =
        remote.send("PATCH", path + "/labels", RemoteOptions.object().put("copiedFrom", origin));
    remote.say(labels, copy + " is a copy of " + board + " at seq " + source.path("seq") + ".");
  }

  /** The new board does not exist yet, so no server can be asked for this. */
  private static ObjectNode diffFromEmpty(String appName, JsonNode state) {
    for (App app : AppLoader.with(List.of())) {
      if (app.name().equals(appName) && app instanceof DiffingApp diffing) {
        byte[] empty = app.create("{}".getBytes(UTF_8)).toJson();
        ObjectNode diff = RemoteOptions.object().put("fromSeq", 0);
        ArrayNode steps = diff.putArray("steps");
        for (byte[] step :
            diffing.diff(empty, state.toString().getBytes(UTF_8), DiffRequest.MAX_STEP_BYTES)) {
          steps.add(JsonMapper.shared().readTree(step));
        }
        return diff;
      }
    }
    throw new StartupException(
        "a copy needs a built-in app, and a cluster whose upgrade is finalized");
  }

  @Command(description = "Makes the changes of a copy on the board that it was copied from.")
  void apply(
      @Parameters(paramLabel = "COPY") String copy,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    JsonNode present = remote.get(pathOf(copy));
    Matcher source = SOURCE.matcher(present.path("labels").path("copiedFrom").asString(""));
    if (!source.matches()) {
      throw new StartupException(copy + " has no label copiedFrom, as `tessera board copy` gives");
    }
    String board = source.group(1);
    JsonNode diff =
        DiffSender.diff(
            remote, side(board).put("seq", Long.parseLong(source.group(2))), side(copy));
    if (sender.show(remote, board, diff)) {
      sender.send(remote, board, diff, false);
    }
  }

  @Command(description = "Gives a board the state in a JSON file, or the calls in a CSV file.")
  void put(
      @Parameters(paramLabel = "BOARD") String board,
      @Parameters(paramLabel = "FILE", description = "In UTF-8; - is the standard input.")
          Path file,
      @Option(names = "--if-seq", paramLabel = "N", description = IF_SEQ) @Nullable Long ifSeq,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    JsonNode diff = DiffSender.diff(remote, side(board).put("seq", ifSeq), sideIn(file));
    if (sender.show(remote, board, diff)) {
      sender.send(remote, board, diff, true);
    }
  }

  /** A JSON file has a state, or all that {@code tessera board read} has printed. */
  private static ObjectNode sideIn(Path file) {
    String text = contentOf(file);
    String name = file.toString().toLowerCase(Locale.ROOT);
    String rest = text.replaceFirst("^\uFEFF", "").stripLeading();
    if (!name.endsWith(".json")
        && (name.endsWith(".csv") || !(rest.startsWith("{") || rest.startsWith("[")))) {
      return RemoteOptions.object().put("csv", text);
    }
    try {
      JsonNode json = ExactJson.read(rest);
      if (json.isMissingNode()) {
        throw new StartupException(file + " is empty");
      }
      boolean isRead = Stream.of("status", "board", "seq", "hash", "state").allMatch(json::has);
      return RemoteOptions.object().set("state", isRead ? json.get("state") : json);
    } catch (JacksonException e) {
      throw new StartupException(
          file
              + " is not JSON: "
              + e.getOriginalMessage()
              + ", in line "
              + e.getLocation().getLineNr());
    }
  }

  private static String contentOf(Path file) {
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new StartupException(file + " is over 16 MiB");
      }
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new StartupException(
          file + " is not UTF-8 text; in a spreadsheet, save it as \"CSV UTF-8\"");
    } catch (IOException e) {
      throw new StartupException("cannot read " + file + ": " + e);
    }
  }
}
