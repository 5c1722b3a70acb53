package tessera.server.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.server.runtime.StartupException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "board", description = "Makes, shows, resizes, deletes and rescues boards.")
public final class BoardCommands extends DiffCommands {
  private static final String CONFIRM = "Does it. Without this, it only says what it would do.";
  private static final String ONLY = "Only this board, or .directory; otherwise all that wait.";
  private static final int MAX_BOARDS_NAMED = 20;

  /** One command may recover the directory, and then wait for thousands of boards. */
  private static final Duration RESCUE_TIMEOUT = Duration.ofSeconds(30);

  /** After a loss, the search for half-applied moves may ask every board. */
  private static final Duration SHOW_TIMEOUT = Duration.ofSeconds(30);

  @Command(description = "Makes a board, unless it exists.", sortOptions = false)
  void create(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(
              names = "--app",
              paramLabel = "APP",
              defaultValue = "berth-plan",
              description = "Its kind; berth-plan.")
          String app,
      @Option(names = "--replicas", paramLabel = "N", description = "3 to 9; 3.")
          @Nullable Integer replicas,
      // This puts related boards in one cell. Of 200 ports on 800 servers, 184 then lay in one
      // cell. It is off because only the caller knows which boards belong together, and it makes
      // the load less even: 90 to 131 replicas a server against 109 to 111. Set it for boards that
      // share multi-board edits. The gain in latency was not measured. See
      // journal/decisions/placement.md.
      @Option(
              names = "--affinity",
              paramLabel = "NAME",
              description = "Boards that share one are placed together.")
          @Nullable String affinity,
      // This decides where the board lives. It is off because a pinned roster is left alone even if
      // one of its servers dies, and can give its servers more neighbours than a cell would. Set it
      // for tests, or for a board that must be on certain machines. The gain was not measured. No
      // journal entry covers it; see docs/fleet.md.
      @Option(
              names = "--servers",
              paramLabel = "SERVER",
              split = ",",
              description = "Pins it to these.")
          @Nullable List<String> servers,
      @Option(
              names = "--init",
              paramLabel = "JSON",
              defaultValue = "{}",
              description = "What it starts with.")
          String init,
      @Option(
              names = "--retain-days",
              paramLabel = "DAYS",
              description = "How long its history is kept; 7.")
          @Nullable Integer retainDays,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode body = RemoteOptions.object().put("app", app).put("replicas", replicas);
    body.put("affinity", affinity).putPOJO("servers", servers).put("retainDays", retainDays);
    try {
      body.set("init", ExactJson.read(init));
    } catch (JacksonException e) {
      throw new StartupException("--init is not JSON: " + e.getOriginalMessage());
    }
    JsonNode answer = remote.send("PUT", pathOf(board), body);
    remote.say(answer, board + (answer.path("created").asBoolean() ? " is made." : " exists."));
  }

  @Command(
      description =
          "Shows a board's view, how far each replica has come, and any half-applied moves.")
  void show(@Parameters(paramLabel = "BOARD") String board, @Mixin RemoteOptions remote)
      throws InterruptedException {
    remote.show(
        remote.send("GET", pathOf(board) + "/replicas", RemoteOptions.object(), SHOW_TIMEOUT),
        BoardCommands::printReplicas);
  }

  @Command(description = "Prints a board's events as they come.")
  void watch(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(names = "--after", paramLabel = "SEQ", description = "Starts after that edit.")
          @Nullable Long after,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    new BoardWatch(remote, RemoteOptions.name(board), after).run();
  }

  @Command(
      description =
          "Shows how long a board's history is kept and where it begins, or sets how long.")
  void retain(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(names = "--days", paramLabel = "DAYS", description = "Keeps each edit for so long.")
          @Nullable Integer days,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    String path = pathOf(board) + "/retention";
    JsonNode answer =
        days == null
            ? remote.get(path)
            : remote.send("PUT", path, RemoteOptions.object().put("retainDays", days));
    JsonNode states = answer.get("oldestStateSeq");
    remote.say(
        answer,
        "%s keeps its edits for %d days. Its history begins at seq %d."
                .formatted(
                    board, answer.path("retainDays").asInt(), answer.path("oldestSeq").asLong())
            + (states == null ? "" : " It can be read from seq " + states + " on."));
  }

  @Command(
      name = "require-at",
      description =
          "Makes a board refuse edits without 'at', whose late copies it cannot always recognize.")
  void requireAt(
      @Parameters(paramLabel = "BOARD") String board,
      @Option(names = "--off", description = "Lets the board take such edits again.") boolean isOff,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    remote.say(
        remote.send(
            "PUT", pathOf(board) + "/retention", RemoteOptions.object().put("requireAt", !isOff)),
        board + (isOff ? " takes" : " refuses") + " edits without 'at'.");
  }

  @Command(description = "Gives a board another number of replicas, while it is in use.")
  void resize(
      @Parameters(paramLabel = "BOARD") String board,
      @Parameters(paramLabel = "N", arity = "0..1", description = "3 to 9.")
          @Nullable Integer count,
      @Option(names = "--replicas", paramLabel = "N", description = "The same, by name.")
          @Nullable Integer named,
      @Option(names = "--detach", description = "Does not wait until it is done.") boolean detach,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode body = RemoteOptions.object().put("replicas", count != null ? count : named);
    JsonNode answer = remote.send("POST", pathOf(board) + "/resize", body);
    if (!detach) {
      remote.follow(pathOf(board) + "/replicas", BoardCommands::leftToResize);
    }
    String done = board + " has " + body.path("replicas") + " replicas";
    remote.say(answer, (detach ? answer.path("message").asString() : done) + ".");
  }

  @Command(
      description = {
        "Gives your word that a restarted server's disk is not an old copy.",
        "For a board that has a majority of its disks, but waits for one more to prove them."
      })
  int vouch(
      @Parameters(paramLabel = "BOARD", arity = "0..1", description = ONLY) @Nullable String board,
      @Option(
              names = "--server",
              paramLabel = "SERVER",
              required = true,
              description = "Whose disk, or '*' for all that run, as after a loss of power.")
          String server,
      @Option(names = "--yes", description = CONFIRM) boolean yes,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    return rescue("/v1/vouch", RemoteOptions.object(), board, List.of(server), yes, remote);
  }

  @Command(
      name = "accept-loss",
      description = {
        "Lets a board go on from its surviving copies, though it may lose confirmed edits.",
        "For a board that has lost a majority of its disks for good. It needs the directory.",
        "Without a board's name, it first recovers the directory, if that is lost too."
      })
  int acceptLoss(
      @Parameters(paramLabel = "BOARD", arity = "0..1", description = ONLY) @Nullable String board,
      @Option(
              names = "--lost",
              paramLabel = "SERVER",
              split = ",",
              description = "Whose disks are gone. Leave it out only to repeat a recovery.")
          @Nullable List<String> lost,
      @Option(
              names = "--unsafe-versions",
              description = "Include boards whose apps read seq, and cannot renew their versions.")
          boolean allowsUnsafeVersions,
      @Option(
              names = "--only-if-sure",
              description = "Leave out boards with logged edits that may have been rejected.")
          boolean isOnlyIfSure,
      @Option(names = "--yes", description = CONFIRM) boolean yes,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode body = RemoteOptions.object();
    if (allowsUnsafeVersions) {
      body.put("unsafeVersions", true);
    }
    if (isOnlyIfSure) {
      body.put("onlyIfSure", true);
    }
    return rescue("/v1/accept-loss", body, board, lost == null ? List.of() : lost, yes, remote);
  }

  /**
   * Exits with a failure unless it was confirmed, so that no script mistakes a dry run for the real
   * thing.
   */
  private static int rescue(
      String path,
      ObjectNode body,
      @Nullable String board,
      List<String> servers,
      boolean yes,
      RemoteOptions remote)
      throws InterruptedException {
    body.put("board", board).put("confirm", yes);
    if (yes) {
      remote.recordRescue(
          path.substring("/v1/".length()), board, "servers=" + String.join(",", servers));
    }
    JsonNode answer = remote.send("POST", path, body.putPOJO("servers", servers), RESCUE_TIMEOUT);
    List<String> boards = answer.path("boards").valueStream().map(JsonNode::asString).toList();
    int unnamed = Math.max(0, boards.size() - MAX_BOARDS_NAMED);
    String names =
        String.join(", ", boards.subList(0, boards.size() - unnamed))
            + (unnamed > 0 ? " and " + unnamed + " more" : "");
    String warning =
        "WARNING: " + answer.path("warning").asString() + "\n" + UnsureEditTable.of(answer);
    remote.say(
        answer,
        yes
            ? warning + "Done for " + names + ". `tessera status` shows whether they go on."
            : warning + "This would apply to " + names + ". Nothing was done; add --yes to do it.");
    return yes ? 0 : 1;
  }

  private static Optional<String> leftToResize(JsonNode board) {
    JsonNode entry = board.path("entry");
    boolean isDone =
        entry.path("roster").size() == entry.path("size").asInt() && entry.path("target").isEmpty();
    return isDone ? Optional.empty() : Optional.of("on " + TextTable.text(entry.path("roster")));
  }

  private static void printReplicas(JsonNode board) {
    JsonNode entry = board.path("entry");
    System.out.printf(
        "%s (%s) is %s, with %d replicas on %s%s.%nView %d, sequencer %s.%n%n",
        entry.path("board").asString(),
        entry.path("app").asString(),
        entry.path("state").asString(),
        entry.path("size").asInt(),
        TextTable.text(entry.path("roster")),
        entry.path("target").isEmpty() ? "" : ", bound for " + TextTable.text(entry.path("target")),
        board.path("view").asLong(),
        TextTable.text(board.path("sequencer")));
    var table = new TextTable("SERVER", "STATUS", "VIEW", "SEQ", "HASH", "WAITING FOR");
    for (JsonNode replica : board.path("replicas")) {
      table.addFields(replica, "server", "status", "view", "seq", "hash", "waitingFor");
    }
    board.path("silent").forEach(server -> table.add(server, "silent", "-", "-", "-", "-"));
    table.print();
    List<JsonNode> silent = board.path("silent").valueStream().toList();
    long unseen = entry.path("roster").valueStream().filter(silent::contains).count();
    if (unseen > entry.path("roster").size() / 2) {
      System.out.println(
          "This is only one side's view: the board may be working on the silent servers.");
    }
    HalfMoveTable.print(board);
  }
}
