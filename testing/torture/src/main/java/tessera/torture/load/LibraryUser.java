package tessera.torture.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Entry.Step;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Appends to an experiment's lists through a client library, and records what the library says. The
 * library runs in a process of its own, so that the judge shares no code with it.
 *
 * <p>That program's last arguments are a token, the URLs and the boards. It prints {@code {}} once
 * it has started. For a line {@code N BOARD...} it submits an edit, and prints the outcome with its
 * {@code n}. For {@code show BOARD} it prints its {@code copy}, and any {@code read} that it makes.
 */
public final class LibraryUser implements AutoCloseable {
  private final String name;
  private final Experiment experiment;
  private final Recorder recorder;
  private final Process process;
  private final PrintStream orders;
  private final Map<Long, JsonNode> open = new ConcurrentHashMap<>();
  private final Map<String, Long> copySeqs = new ConcurrentHashMap<>();

  /** Starts the program, and waits until it takes orders. */
  public LibraryUser(
      String name, List<String> command, Path log, Experiment experiment, Recorder recorder)
      throws IOException {
    this.name = name;
    this.experiment = experiment;
    this.recorder = recorder;
    process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    orders = new PrintStream(process.getOutputStream(), true, UTF_8);
    var lines = process.inputReader(UTF_8);
    if (lines.readLine() == null) {
      throw new IOException(name + " did not start; see " + log);
    }
    new Thread(() -> lines.lines().map(Json::parse).forEach(this::onLine), name).start();
  }

  /** Copies one of the programs to a folder, and returns its path. */
  public static String unpack(String program, Path folder) throws IOException {
    try (var source = LibraryUser.class.getResourceAsStream(program)) {
      Files.copy(Objects.requireNonNull(source, program), folder.resolve(program));
    }
    return folder.resolve(program).toString();
  }

  /** Submits an edit that {@link AppendClient} has drafted. */
  public void submit(ObjectNode edit) {
    long n = Json.number(edit, "n");
    open.put(n, edit.put("library", name));
    record(Action.EDIT, "", edit, Json.object().put("status", "submitted"));
    orders.println(n + " " + String.join(" ", edit.path("boards").propertyNames()));
  }

  public void show(String board) {
    orders.println("show " + board);
  }

  /** Whether every edit has an outcome. */
  public boolean isIdle() {
    return open.isEmpty();
  }

  /** The {@code seq} of the copy of the board that was shown last. */
  public long copySeq(String board) {
    return copySeqs.getOrDefault(board, Json.ABSENT);
  }

  private void onLine(JsonNode line) {
    var edit = open.get(Json.number(line, "n"));
    if (edit != null) {
      // Like `rejected`, `failed` says that the edit is never applied.
      boolean failed = Json.text(line, "status").equals("failed");
      record(Action.EDIT, "", edit, failed ? ((ObjectNode) line).put("status", "rejected") : line);
      open.remove(Json.number(line, "n"));
      return;
    }
    String board = Json.text(line, "board");
    var demands = Json.object().put("owed", Json.number(line, "owed"));
    if (Json.text(line, "of").equals("copy")) {
      demands.put("atLeast", copySeq(board));
      copySeqs.put(board, Json.number(line, "seq"));
    }
    record(Action.SHOWN, board, demands, line);
  }

  private void record(Action action, String board, JsonNode request, JsonNode answer) {
    long now = recorder.now();
    var exchange = new Exchange(name, now, now, Exchange.NO_HTTP, answer);
    recorder.write(new Step(experiment, action, board, request, exchange));
  }

  @Override
  public void close() {
    // The reader sees the end of the output, which destroying the Process itself would close.
    process.toHandle().destroyForcibly();
  }

  @Override
  public String toString() {
    return name;
  }
}
