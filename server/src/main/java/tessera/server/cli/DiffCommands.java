package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.server.cli.DiffSender.side;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.server.runtime.StartupException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The subcommands of {@code tessera board} that change a board by a diff. */
abstract class DiffCommands extends PastCommands {
  private static final String IF_SEQ =
      "Only if the board is still at this seq, as in the diff that you saw.";
  private static final int MAX_FILE_BYTES = 16 << 20;

  @Command(description = "Puts a board back as it was.", sortOptions = false)
  void revert(
      @Parameters(paramLabel = "BOARD") String board,
      @Mixin Moment moment,
      @Option(names = "--if-seq", paramLabel = "N", description = IF_SEQ) @Nullable Long ifSeq,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    if (moment.isPresent()) {
      throw new StartupException("say how far back, with --as-of TIME or --seq N");
    }
    sender.overwrite(remote, board, moment.of(side(board)), ifSeq);
  }

  @Command(
      description = "Takes one edit back, and leaves the later ones. A move is taken back whole.")
  void undo(
      @Parameters(paramLabel = "BOARD") String board,
      @Parameters(paramLabel = "SEQ") long seq,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode request = RemoteOptions.object().set("undo", side(board).put("seq", seq));
    sender.merge(remote, request, DiffSender.preview(remote, request));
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
    JsonNode preview =
        DiffSender.preview(remote, RemoteOptions.object().set("copy", moment.of(side(board))));
    var part = (ObjectNode) preview.path("parts").path(0);
    long sourceSeq = part.path("seq").asLong();
    part.put("board", copy).put("seq", 0);
    sender.show(remote, preview);
    if (!sender.yes) {
      return;
    }
    remote.send("PUT", path, RemoteOptions.object().set("app", preview.path("app")));
    ObjectNode sides = RemoteOptions.object().set("from", side(copy));
    sides.putObject("to").putObject("state");
    JsonNode made = remote.send("POST", "/v1/diffs", sides);
    if (!remote.get(path + "/history?since=0&limit=1").path("events").isEmpty()
        || !made.path("steps").isEmpty()) {
      throw new StartupException("there is a board " + copy + " already; choose another name");
    }
    sender.fill(remote, part.set("seq", made.path("fromSeq")), preview.path("client").asString());
    // The label comes last, since applying half a copy would remove the other half.
    ObjectNode origin = RemoteOptions.object().put("copiedFrom", board + "@" + sourceSeq);
    JsonNode labels = remote.send("PATCH", path + "/labels", origin.putNull("appliedUpTo"));
    remote.say(labels, copy + " is a copy of " + board + " at seq " + sourceSeq + ".");
  }

  @Command(
      description = "Makes a copy's new changes on the board that it was copied from.",
      sortOptions = false)
  void apply(
      @Parameters(paramLabel = "COPY") String copy,
      @Option(names = "--to", paramLabel = "BOARD", description = "Only if it is a copy of that.")
          @Nullable String board,
      @Option(
              names = "--if-seq",
              paramLabel = "N",
              description = "Only if the copy is still at this seq, as in the diff that you saw.")
          @Nullable Long ifSeq,
      @Mixin DiffSender sender,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode source = side(copy).put("seq", ifSeq);
    ObjectNode request = RemoteOptions.object().put("board", board).set("apply", source);
    JsonNode preview = DiffSender.preview(remote, request);
    String copySeq = preview.path("copySeq").asString();
    source.set("seq", preview.path("copySeq"));
    request.set("board", preview.at("/parts/0/board"));
    if (!remote.json) {
      System.out.println(
          "These are the new changes of " + copy + ", up to its seq " + copySeq + ".");
    }
    if (sender.merge(remote, request, preview)) {
      try {
        ObjectNode label = RemoteOptions.object().put("appliedUpTo", copySeq);
        remote.send("PATCH", pathOf(copy) + "/labels", label);
      } catch (StartupException e) {
        System.err.printf(
            "%s is applied, but could not be labelled (%s). It can be applied again only once it"
                + " has the label appliedUpTo=%s.%n",
            copy, e.getMessage(), copySeq);
      }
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
    sender.overwrite(remote, board, sideIn(file), ifSeq);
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
