package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.Flushable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Prints the feed. The cursor is stored after its page has been printed, so a run that is killed
 * may repeat that page, but never misses an event.
 */
@Command(
    name = "changes",
    description = "Prints the changes of many boards as JSON lines, and keeps its place in a file.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ChangesCommand implements Callable<Integer> {
  private static final int WAIT_MILLIS = 4_000;

  @Option(names = "--boards", paramLabel = "GLOB", description = "Only these; * is anything.")
  @Nullable String boards;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Goes on from the place in it, if it exists.")
  @Nullable Path cursorFile;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      split = "/",
      splitSynopsisLabel = "/",
      hideParamSyntax = true,
      description = "Only the Ith of N shares of the boards, from 0.")
  @Nullable List<Integer> part;

  @Option(
      names = "--start",
      paramLabel = "WHEN",
      description = "Without a cursor: now, or oldest as by default.")
  @Nullable String start;

  @Option(
      names = "--once",
      description = "Ends once there is nothing new, with 1 if a board was unavailable.")
  boolean isOnce;

  @Mixin RemoteOptions remote;

  /** Without it, a loss of power could keep a cursor and lose the rows before it. */
  Flushable outputSync = ChangesCommand::syncOutput;

  @Override
  public Integer call() throws InterruptedException {
    ObjectNode request = RemoteOptions.object().put("boards", boards).put("start", start);
    request
        .put("waitMs", isOnce ? 0 : WAIT_MILLIS)
        .put("cursor", storedCursor())
        .putPOJO("part", part);
    JsonNode unavailable = RemoteOptions.object().arrayNode();
    while (true) {
      JsonNode page = fetch(request);
      print(page.path("events"));
      if (!page.path("cursor").equals(request.path("cursor"))) {
        store(page.path("cursor").asString());
        request.set("cursor", page.path("cursor"));
      }
      if (!page.path("unavailable").isEmpty() && !page.path("unavailable").equals(unavailable)) {
        System.err.println("Unavailable for now: " + TextTable.text(page.path("unavailable")));
      }
      unavailable = page.path("unavailable");
      if (isOnce && page.path("events").isEmpty()) {
        return unavailable.isEmpty() ? 0 : 1;
      }
    }
  }

  /** A feed that is followed outlasts a restart of its server. */
  private JsonNode fetch(JsonNode request) throws InterruptedException {
    var told = new HashSet<String>();
    Consumer<String> onWait =
        why -> {
          if (told.add(why)) {
            System.err.println("Waiting: " + why);
          }
        };
    return new AdminClient(
            remote.url(),
            remote.token(),
            isOnce ? Duration.ofSeconds(30) : Duration.ofHours(1),
            onWait)
        .keepingNumbers()
        .send("POST", "/v1/changes", request.toString())
        .body();
  }

  private static void print(JsonNode events) {
    var lines = new ByteArrayOutputStream();
    events.forEach(event -> lines.writeBytes((event + "\n").getBytes(UTF_8)));
    System.out.writeBytes(lines.toByteArray());
    if (System.out.checkError()) {
      throw new StartupException("the output is closed or full, so the cursor stays where it was");
    }
  }

  private static void syncOutput() throws IOException {
    if (Files.isRegularFile(Path.of("/dev/stdout"))) {
      FileDescriptor.out.sync();
    }
  }

  private @Nullable String storedCursor() {
    try {
      return cursorFile == null || Files.notExists(cursorFile)
          ? null
          : emptyAsNull(Files.readString(cursorFile).strip());
    } catch (IOException e) {
      throw new StartupException("cannot read --cursor-file " + cursorFile + ": " + e);
    }
  }

  private static @Nullable String emptyAsNull(String text) {
    return text.isEmpty() ? null : text;
  }

  private void store(String cursor) {
    if (cursorFile == null) {
      return;
    }
    Path partial = cursorFile.resolveSibling(cursorFile.getFileName() + ".partial");
    try {
      outputSync.flush();
    } catch (IOException e) {
      throw new StartupException("cannot sync the output, so the cursor stays where it was: " + e);
    }
    try {
      Files.writeString(partial, cursor + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(partial, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new StartupException("cannot write --cursor-file " + cursorFile + ": " + e);
    }
  }
}
