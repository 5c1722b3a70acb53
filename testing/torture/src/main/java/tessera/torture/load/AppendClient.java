package tessera.torture.load;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Entry.Step;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The client of an experiment, with a list-append workload. Each board is a JSON document that
 * holds its own name and a list, and each edit appends its {@code n} to that list. One read thus
 * shows a board's identity and its whole history. This class is safe for any thread.
 */
public final class AppendClient implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 4;
  private static final int CHAIN_EDITS = 4;
  private static final int RESEND_MS = 200;
  private static final int LATE_COPY_MS = 20_000;

  private final Experiment experiment;
  private final Http http;
  private final String token;
  private final Recorder recorder;
  private final Random random;
  private final AtomicLong lastN = new AtomicLong();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final List<String> boards = new CopyOnWriteArrayList<>();
  private final Map<String, Long> lastConfirmed = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private volatile List<String> gateways;
  private volatile long clockOffsetMs;

  public AppendClient(
      Experiment experiment, Map<String, URI> urls, String token, Recorder recorder, long seed) {
    this.experiment = experiment;
    this.token = token;
    this.recorder = recorder;
    http = new Http(urls, recorder::now);
    gateways = List.copyOf(urls.keySet());
    random = new Random(seed);
  }

  /** The boards that this client has made. */
  public List<String> boards() {
    return List.copyOf(boards);
  }

  /** Sends nothing more to a board that was deleted. */
  public void forget(String board) {
    boards.remove(board);
  }

  /** Asks once for a board, which the background load also edits if it was granted. */
  public Exchange make(String server, String board, List<String> roster) {
    return noted(board, put(Action.MAKE, server, board, board, roster.size(), roster));
  }

  /** Makes a board that is pinned to no server. */
  public Exchange make(String server, String board, int replicas) {
    return noted(board, put(Action.MAKE, server, board, board, replicas, List.of()));
  }

  private Exchange noted(String board, Exchange answer) {
    if (answer.is("ok") && !boards.contains(board)) {
      boards.add(board);
    }
    return answer;
  }

  /** Asks for an existing board with other settings. */
  public Exchange makeRival(String server, String board, List<String> roster) {
    return put(Action.MAKE_RIVAL, server, board, "the rival of " + board, roster.size(), roster);
  }

  private Exchange put(
      Action action, String server, String board, String name, int replicas, List<String> roster) {
    var settings = Json.object().put("app", "json").put("replicas", replicas);
    if (!roster.isEmpty()) {
      settings.set("servers", Json.array(roster));
    }
    settings.putObject("init").put("name", name).putArray("list");
    return ask(action, board, server, "PUT", "/v1/boards/" + board, settings);
  }

  /** Drafts a new edit without {@code at}. */
  public ObjectNode append(List<String> to) {
    long n = lastN.incrementAndGet();
    var edit = Json.object().put("client", "appender-" + experiment.began()).put("n", n);
    var parts = edit.putObject("boards");
    for (String board : to) {
      parts.putArray(board).addObject().put("op", "add").put("path", "/list/-").put("value", n);
    }
    return edit;
  }

  public Exchange send(String server, JsonNode edit) {
    return sendAsync(server, edit).join();
  }

  /** Records an attempt that was sent by other means. */
  public void record(JsonNode edit, Exchange exchange) {
    recorder.write(new Step(experiment, Action.EDIT, "", edit, exchange));
  }

  /** Sends a request with the admin's token, and records it. */
  public Exchange ask(
      Action action, String board, String server, String method, String path, JsonNode body) {
    return askWith(token, action, board, server, method, path, body);
  }

  public Exchange askWith(
      String bearer,
      Action action,
      String board,
      String server,
      String method,
      String path,
      JsonNode body) {
    var answer =
        http.send(server, bearer, method, path, body.isEmpty() ? "" : body.toString()).join();
    recorder.write(new Step(experiment, action, board, body, answer));
    return answer;
  }

  /** Sends a {@code GET} that is not recorded. */
  public Exchange get(String server, String path) {
    return request(server, "GET", path, "").join();
  }

  /** Sends a request that is not recorded. */
  public CompletableFuture<Exchange> request(
      String server, String method, String path, String body) {
    return http.send(server, token, method, path, body);
  }

  /** Makes a default read, which owes the edit that was confirmed last. Does not wait. */
  public void readAny() {
    String board = anyBoard();
    var demands = Json.object().put("owed", lastConfirmed.getOrDefault(board, 0L));
    var unused =
        request(any(gateways), "GET", "/v1/boards/" + board, "")
            .thenAccept(
                read -> {
                  if (read.is("ok")) {
                    recorder.write(new Step(experiment, Action.SHOWN, board, demands, read));
                  }
                });
  }

  /** Sends the background load to these servers only. */
  public void useGateways(List<String> servers) {
    gateways = List.copyOf(servers);
  }

  /** A third of the background edits take their {@code at} from a clock that is this far ahead. */
  public void followClock(long offsetMs) {
    clockOffsetMs = offsetMs;
  }

  /**
   * Starts the background load.
   *
   * @param lossless whether no board goes on after losing edits, so that multi-board edits and late
   *     copies of confirmed edits are safe to send
   */
  public void start(int periodMs, boolean lossless) {
    var unused =
        timer.scheduleWithFixedDelay(() -> submit(lossless), 0, periodMs, TimeUnit.MILLISECONDS);
    if (lossless) {
      unused =
          timer.scheduleWithFixedDelay(this::submitChain, 0, 20L * periodMs, TimeUnit.MILLISECONDS);
    }
  }

  /** Sends edits that follow each other all at once, each through any server. */
  private void submitChain() {
    var board = List.of(anyBoard());
    long previous = 0;
    for (int i = 0; i < CHAIN_EDITS; i++) {
      var edit = append(board);
      attempt(previous == 0 ? edit : edit.put("follows", previous), 1);
      previous = Json.number(edit, "n");
    }
  }

  public String anyBoard() {
    return any(boards);
  }

  /** Drafts an edit of any board, or of two if the load is lossless. */
  public ObjectNode draft(boolean lossless) {
    var chosen = new ArrayList<>(List.of(anyBoard()));
    String second = anyBoard();
    if (lossless && random.nextInt(10) == 0 && !chosen.contains(second)) {
      chosen.add(second);
    }
    return append(chosen);
  }

  private void submit(boolean lossless) {
    var edit = draft(lossless);
    switch (random.nextInt(3)) {
      case 0 -> edit.put("at", System.currentTimeMillis());
      case 1 -> edit.put("at", System.currentTimeMillis() + clockOffsetMs);
      default -> {}
    }
    attempt(edit, 1);
    if (lossless && random.nextBoolean()) {
      later(random.nextInt(LATE_COPY_MS), () -> attempt(edit, MAX_ATTEMPTS));
    }
  }

  private void attempt(JsonNode edit, int attempt) {
    var unused =
        sendAsync(any(gateways), edit)
            .thenAccept(
                answer -> {
                  if (answer.undecided() && attempt < MAX_ATTEMPTS) {
                    later(RESEND_MS << attempt, () -> attempt(edit, attempt + 1));
                  }
                });
  }

  private CompletableFuture<Exchange> sendAsync(String server, JsonNode edit) {
    unanswered.incrementAndGet();
    return http.send(server, token, "POST", "/v1/edits", edit.toString())
        .thenApply(
            answer -> {
              record(edit, answer);
              for (String board : answer.answer().path("seqs").propertyNames()) {
                lastConfirmed.put(board, Json.number(edit, "n"));
              }
              unanswered.decrementAndGet();
              return answer;
            });
  }

  private synchronized void later(int delayMs, Runnable task) {
    if (!timer.isShutdown()) {
      var unused = timer.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Stops the background load, and waits until every attempt is in the record. */
  public void stop() throws InterruptedException {
    close();
    timer.awaitTermination(Http.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    while (unanswered.get() > 0) {
      Thread.sleep(50);
    }
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
  }
}
