package tessera.server.cli;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import tessera.base.ServerId;
import tessera.server.backup.ReplicaAudit;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Sighting;
import tessera.server.backup.ReplicaAudit.Verdict;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;

/** Asks every server for its replicas, and compares the hashes of each board's replicas. */
final class ReplicaVerifier {
  /** A board that could not be compared is checked again, since a replica may have been moving. */
  private static final int LOOKS = 3;

  private static final long PAUSE_MILLIS = 500;
  private static final Duration TOO_SLOW = Duration.ofSeconds(2);
  private static final int PARALLEL_REQUESTS = 16;

  private final RemoteOptions remote;
  private final String token;
  private final String clusterId;
  private final Map<ServerId, URI> urls;
  private final Map<String, Finding> findings = new TreeMap<>();

  /** The servers that timed out in this pass. They are skipped for the rest of it. */
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  ReplicaVerifier(RemoteOptions remote) throws InterruptedException {
    this.remote = remote;
    this.token = remote.token();
    JsonNode cluster = remote.get("/v1/cluster");
    this.clusterId = cluster.path("id").asString();
    this.urls = ArchiveOptions.urlsIn(cluster, remote);
  }

  Map<String, Finding> run() throws InterruptedException {
    look();
    for (int look = 1; look < LOOKS && findings.keySet().stream().anyMatch(this::isOpen); look++) {
      Thread.sleep(PAUSE_MILLIS);
      look();
    }
    return findings;
  }

  private boolean isOpen(String board) {
    Finding finding = findings.get(board);
    return finding == null || finding.verdict() == Verdict.INCOMPLETE;
  }

  private void look() throws InterruptedException {
    Map<String, List<String>> rosters = new HashMap<>();
    for (JsonNode board : remote.get("/v1/boards").path("boards")) {
      if (Set.of("ready", "moving").contains(board.path("state").asString())) {
        rosters.put(
            board.path("board").asString(),
            board.path("roster").valueStream().map(JsonNode::asString).toList());
      }
    }
    silent.clear();
    Map<String, List<Sighting>> sightings = new HashMap<>();
    for (var server : inParallel(urls.keySet(), this::replicasOn).entrySet()) {
      for (JsonNode replica : server.getValue()) {
        sightings
            .computeIfAbsent(replica.path("board").asString(), unused -> new ArrayList<>())
            .add(
                new Sighting(
                    server.getKey().name(),
                    replica.path("seq").asLong(),
                    replica.path("hash").asString(),
                    replica.path("status").asString()));
      }
    }
    findings.keySet().retainAll(rosters.keySet());
    findings.putAll(
        inParallel(
            rosters.keySet().stream().filter(this::isOpen).toList(),
            board ->
                ReplicaAudit.judge(
                    board,
                    rosters.getOrDefault(board, List.of()),
                    sightings.getOrDefault(board, List.of()),
                    this::hashAt)));
  }

  private JsonNode replicasOn(ServerId server) {
    String path = "/v1/replicas?cluster=" + clusterId + "&server=" + server.name();
    return get(server.name(), path).path("replicas");
  }

  private Optional<String> hashAt(String server, String board, long seq) {
    if (seq == 0) {
      return Optional.empty();
    }
    String path = "/v1/boards/" + board + "/history?limit=1&after=" + (seq - 1);
    return get(server, path).at("/events/0/hash").stringValueOpt();
  }

  /** Returns an empty object on any failure. */
  private JsonNode get(String server, String path) {
    URI url = urls.get(new ServerId(server));
    if (url == null || silent.contains(server)) {
      return RemoteOptions.object();
    }
    Instant asked = Instant.now();
    try {
      return new AdminClient(url, token, Duration.ZERO, obstacle -> {})
          .send("GET", path, "")
          .body();
    } catch (StartupException | InterruptedException e) {
      if (Instant.now().isAfter(asked.plus(TOO_SLOW))) {
        silent.add(server);
      }
      return RemoteOptions.object();
    }
  }

  private static <K, V> Map<K, V> inParallel(Collection<K> keys, Function<K, V> task)
      throws InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(PARALLEL_REQUESTS);
    try {
      var results = new HashMap<K, V>();
      List<Callable<Map.Entry<K, V>>> calls = new ArrayList<>();
      keys.forEach(key -> calls.add(() -> Map.entry(key, task.apply(key))));
      for (Future<Map.Entry<K, V>> result : threads.invokeAll(calls)) {
        results.put(result.get().getKey(), result.get().getValue());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } finally {
      threads.shutdownNow();
    }
  }
}
