package tessera.torture.load;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the users of the additions to the API share. Each user is a thread that sends one request at
 * a time, through any server, and repeats a change until it is decided. So the record tells which
 * edit took each {@code seq}. This class is safe for any thread.
 */
public final class AdditionsClient implements AutoCloseable {
  /** Begins the id of each board of these users. */
  static final String PREFIX = "add-";

  /** Less than the five minutes for which a board remembers an outcome. */
  private static final long PATIENCE = 240 * Time.SECOND;

  private static final int RESEND_MS = 50;

  /** One step of a user's work. */
  public interface Turn {
    void take() throws IOException, InterruptedException;
  }

  final Random random;
  private final Experiment experiment;
  private final Http http;
  private final List<String> servers;
  private final String token;
  private final Recorder recorder;
  private final AtomicLong lastN = new AtomicLong();
  private final Map<String, Long> confirmedSeqs = new ConcurrentHashMap<>();
  private final List<Thread> users = new ArrayList<>();
  private volatile boolean isStopping;

  public AdditionsClient(
      Experiment experiment,
      Map<String, URI> urls,
      List<String> servers,
      String token,
      Recorder recorder,
      long seed) {
    this.experiment = experiment;
    this.servers = List.copyOf(servers);
    this.token = token;
    this.recorder = recorder;
    http = new Http(urls, recorder::now);
    random = new Random(seed);
  }

  /** Starts a user who rests for this long between turns. */
  public void start(int restMs, Turn turn) {
    var user = new Thread(() -> work(restMs, turn));
    user.setDaemon(true);
    users.add(user);
    user.start();
  }

  private void work(int restMs, Turn turn) {
    try {
      while (!isStopping) {
        turn.take();
        Thread.sleep(restMs);
      }
    } catch (IOException | RuntimeException e) {
      reportStuck(e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Lets every user finish its turn. */
  public void stop() throws InterruptedException {
    isStopping = true;
    for (var user : users) {
      user.join();
    }
    users.clear();
    isStopping = false;
  }

  void reportStuck(String what) {
    recorder.write(new Entry.Stuck(what + " in " + experiment, now()));
  }

  long now() {
    return recorder.now();
  }

  /** Makes a {@code json} board whose only member, {@code last}, is the latest edit's n. */
  void makeLedger(String board, int replicas) throws IOException, InterruptedException {
    var settings = Json.object().put("app", "json").put("replicas", replicas);
    settings.putObject("init").put("last", 0);
    if (insist(Ask.MAKE, board, "PUT", "/v1/boards/" + board, settings).is("ok")) {
      confirmedSeqs.put(board, 0L);
    }
  }

  /** The boards that {@link #makeLedger} has made. */
  List<String> ledgers() {
    return List.copyOf(confirmedSeqs.keySet());
  }

  long confirmedSeq(String ledger) {
    return confirmedSeqs.getOrDefault(ledger, 0L);
  }

  void forget(String ledger) {
    confirmedSeqs.remove(ledger);
  }

  /** Drafts the name of a new edit. */
  ObjectNode newEdit() {
    return Json.object()
        .put("client", "additions")
        .put("n", lastN.incrementAndGet())
        .put("at", System.currentTimeMillis());
  }

  /** Drafts an edit of a ledger. Every tenth also sets {@code tenth}, for the history's filter. */
  ObjectNode newEntry(String ledger) {
    var edit = newEdit();
    long n = Json.number(edit, "n");
    var ops = edit.putObject("boards").putArray(ledger);
    ops.addObject().put("op", "replace").put("path", "/last").put("value", n);
    if (n % 10 == 0) {
      ops.addObject().put("op", "add").put("path", "/tenth").put("value", n);
      ops.addObject().put("op", "remove").put("path", "/tenth");
    }
    return edit;
  }

  Exchange edit(String board, JsonNode edit) throws IOException, InterruptedException {
    return insist(Ask.EDIT, board, "POST", "/v1/edits", edit);
  }

  /** Repeats a request until it is decided. */
  Exchange insist(Ask ask, String board, String method, String path, JsonNode body)
      throws IOException, InterruptedException {
    long deadline = now() + PATIENCE;
    while (true) {
      var answer = send(token, method, path, body);
      record(ask, board, body, answer);
      if (!answer.undecided()) {
        long seq = Json.number(answer.answer().path("seqs"), board);
        confirmedSeqs.computeIfPresent(board, (unused, highest) -> Math.max(highest, seq));
        return answer;
      }
      if (answer.sent() > deadline) {
        throw new IOException("%s %s was never decided: %s".formatted(method, path, answer));
      }
      Thread.sleep(RESEND_MS);
    }
  }

  /** Sends one {@code GET}, with the request's fields as its parameters. */
  Exchange get(Ask ask, String board, String path, JsonNode request) {
    String query =
        request
            .propertyStream()
            .map(field -> field.getKey() + "=" + field.getValue().asString())
            .collect(Collectors.joining("&"));
    var answer = send("GET", query.isEmpty() ? path : path + "?" + query, Json.object());
    record(ask, board, request, answer);
    return answer;
  }

  /** Sends one request, which is not recorded. */
  Exchange send(String method, String path, JsonNode body) {
    return send(token, method, path, body);
  }

  Exchange send(String bearer, String method, String path, JsonNode body) {
    return http.send(any(servers), bearer, method, path, body.isEmpty() ? "" : body.toString())
        .join();
  }

  void record(Ask ask, String board, JsonNode request, Exchange answer) {
    recorder.write(new Entry.Asked(experiment, ask, board, request, answer));
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() {
    isStopping = true;
    users.forEach(Thread::interrupt);
  }
}
