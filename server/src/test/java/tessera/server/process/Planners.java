package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * Planners who book calls all the time, through every server in turn, and remember what they were
 * told. Each call has its own id and window, so an edit applied twice would be rejected, and a lost
 * one would be missing or have another's {@code version}.
 */
final class Planners implements AutoCloseable {
  static final List<String> BOARDS = List.of("north", "south");

  private static final int PLANNERS = 4;
  private static final Duration ATTEMPT = Duration.ofSeconds(1);

  private final ProcessCluster cluster;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> planners = new ArrayList<>();
  private final AtomicInteger slots = new AtomicInteger();

  /** By board: the {@code seq} at which each call was confirmed. */
  private final Map<String, Map<String, Long>> confirmed = new HashMap<>();

  private volatile boolean stopping;

  Planners(ProcessCluster cluster) throws Exception {
    this.cluster = cluster;
    for (String board : BOARDS) {
      confirmed.put(board, new ConcurrentHashMap<>());
      String settings = "{'app':'berth-plan','replicas':3,'init':{'berths':['B1'],'cranes':[]}}";
      assertThat(cluster.server("s1").http.insist("PUT", "/v1/boards/" + board, settings).code())
          .isIn(200, 201);
    }
    for (int i = 0; i < PLANNERS; i++) {
      int planner = i;
      planners.add(threads.submit(() -> plan(planner)));
    }
  }

  private int plan(int planner) throws InterruptedException {
    String board = BOARDS.get(planner % BOARDS.size());
    int attempts = planner;
    for (int n = 1; !stopping; n++) {
      int slot = slots.incrementAndGet();
      String call = "{'id':'c%d','berth':'B1','start':%d,'end':%d}".formatted(slot, slot, slot + 1);
      String edit =
          "{'client':'p%d','n':%d,'at':%d,'boards':{'%s':[{'op':'book','call':%s}]}}"
              .formatted(planner, n, System.currentTimeMillis(), board, call);
      Optional<JsonNode> answer = Optional.empty();
      while (answer.isEmpty()) {
        answer = attempt(attempts++, "POST", "/v1/edits", edit);
      }
      long seq = answer.get().path("seqs").path(board).asLong();
      confirmed.get(board).put("c" + slot, seq);
      attempt(attempts++, "GET", "/v1/boards/" + board, "")
          .ifPresent(
              read ->
                  assertThat(read.at("/state/calls/c" + slot + "/version").asLong())
                      .as("a planner's own confirmed edit, read through another server")
                      .isEqualTo(seq));
    }
    return attempts;
  }

  /** Empty if there is no outcome. Any outcome but success is wrong here. */
  private Optional<JsonNode> attempt(int turn, String method, String path, String body)
      throws InterruptedException {
    // Spreads the calls out, so that no board fills up however fast the machine is.
    Thread.sleep(10);
    Http server = cluster.servers.get(turn / 5 % cluster.servers.size()).http;
    try {
      Http.Response response = server.send(method, path, body, ATTEMPT);
      assertThat(response.code()).as(response.text()).isIn(200, 503, 504);
      return response.code() == 200 ? Optional.of(response.json()) : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Waits until every board has confirmed more edits than could have been in flight. */
  void awaitProgress() throws Exception {
    for (String board : BOARDS) {
      int target = confirmed.get(board).size() + 10;
      Await.until(
          board + " takes edits",
          () -> {
            for (Future<?> planner : planners) {
              if (planner.isDone()) {
                planner.get();
              }
            }
            return confirmed.get(board).size() >= target;
          });
    }
  }

  /** Every server must show exactly the confirmed edits, and every replica the same hash. */
  void stopAndVerify() throws Exception {
    stopping = true;
    Await.until("every edit has an outcome", () -> planners.stream().allMatch(Future::isDone));
    for (Future<?> planner : planners) {
      planner.get();
    }
    for (String board : BOARDS) {
      JsonNode shown =
          cluster.server("s1").http.insist("GET", "/v1/boards/" + board + "/replicas", "").json();
      List<String> roster =
          shown.at("/entry/roster").valueStream().map(JsonNode::asString).toList();
      assertThat(roster).hasSize(3);
      for (ProcessCluster.Server server : cluster.servers) {
        JsonNode read = server.http.insist("GET", "/v1/boards/" + board, "").json();
        Map<String, Long> versions =
            read.at("/state/calls").properties().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, c -> c.getValue().path("version").asLong()));
        assertThat(versions).isEqualTo(confirmed.get(board));
        assertThat(Set.copyOf(versions.values())).hasSize(read.path("seq").asInt());
        if (!roster.contains(server.name)) {
          continue;
        }
        Await.until(
            server.name + "'s own replica of " + board + " is a level member",
            () -> {
              JsonNode replica = replica(server, board);
              return replica.path("status").asString().equals("member")
                  && replica.path("seq").equals(read.path("seq"));
            });
        assertThat(replica(server, board).path("hash")).isEqualTo(read.path("hash"));
      }
    }
  }

  static JsonNode replica(ProcessCluster.Server server, String board) throws Exception {
    return server
        .http
        .insist("GET", "/v1/replicas", "")
        .json()
        .path("replicas")
        .valueStream()
        .filter(replica -> replica.path("board").asString().equals(board))
        .findFirst()
        .orElse(Http.json("{}"));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
