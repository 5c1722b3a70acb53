package tessera.server.cli;

import io.netty.util.concurrent.DefaultThreadFactory;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import tessera.base.ServerId;
import tessera.server.backup.ReplicaAudit;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Sighting;
import tessera.server.backup.ReplicaAudit.Verdict;
import tessera.server.backup.StateAudit;
import tessera.server.backup.StateAudit.Sample;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;

/**
 * Asks every server for its replicas, and compares each board's by their running hashes and then by
 * their SHA-256. The former also exposes a replica that is cut off, and so has a state of the past.
 */
final class ReplicaVerifier {
  /** A board that could not be compared is checked again, since a replica may have been moving. */
  private static final int LOOKS = 3;

  private static final long PAUSE_MILLIS = 500;
  private static final Duration TOO_SLOW = Duration.ofSeconds(2);
  private static final int PARALLEL_REQUESTS = 16;

  /**
   * The boards that are sampled at once have at most this size in all, unless there is just one.
   * More would keep the servers' other boards waiting.
   */
  private static final int MAX_SAMPLED_BYTES = 8 << 20;

  private final RemoteOptions remote;
  private final Semaphore sampledBytes = new Semaphore(MAX_SAMPLED_BYTES, true);
  private final String token;
  private final Optional<String> whyOutOfDate;
  private final String clusterId;
  private final Map<ServerId, URI> urls;
  private final Map<String, Finding> findings = new TreeMap<>();

  /** The servers that timed out in this pass. They are skipped for the rest of it. */
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  private final ExecutorService samplers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tessera-verify", true));

  ReplicaVerifier(RemoteOptions remote) throws InterruptedException {
    this.remote = remote;
    this.token = remote.token();
    this.whyOutOfDate = bringUpToDate(remote);
    JsonNode cluster = remote.get("/v1/cluster");
    this.clusterId = cluster.path("id").asString();
    this.urls = remote.urlsIn(cluster).forQuestions();
  }

  /**
   * The lists of servers and boards come from the asked server's own copy of the directory. This
   * request is answered only once that copy is current. It names enough servers to get a no, which
   * changes nothing.
   */
  private static Optional<String> bringUpToDate(RemoteOptions remote) throws InterruptedException {
    try {
      JsonNode members = remote.get("/v1/status").path("directory");
      remote.send("POST", "/v1/ok-to-stop", RemoteOptions.object().set("servers", members));
      return Optional.empty();
    } catch (StartupException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Says why there may be boards that the findings lack, if there may. */
  Optional<String> whyOutOfDate() {
    return whyOutOfDate;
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
      if (Set.of("ready", "moving", "deleted").contains(board.path("state").asString())) {
        rosters.put(
            board.path("board").asString(),
            board.path("roster").valueStream().map(JsonNode::asString).toList());
      }
    }
    silent.clear();
    Map<String, List<Sighting>> sightings = new HashMap<>();
    Map<String, Long> sizes = new HashMap<>();
    for (var server : inParallel(urls.keySet(), this::replicasOn).entrySet()) {
      for (JsonNode replica : server.getValue()) {
        sizes.merge(
            replica.path("board").asString(), replica.path("memoryBytes").asLong(0), Math::max);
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
                judge(
                    board,
                    rosters.getOrDefault(board, List.of()),
                    sightings.getOrDefault(board, List.of()),
                    sizes.getOrDefault(board, 0L))));
  }

  private Finding judge(String board, List<String> roster, List<Sighting> sightings, long bytes) {
    Finding byHashes = ReplicaAudit.judge(board, roster, sightings, this::hashAt);
    if (byHashes.verdict() == Verdict.DIFFERS) {
      return byHashes;
    }
    long seenSeq = sightings.stream().mapToLong(Sighting::seq).max().orElse(0);
    // Waiting for a replica that is cut off would take a second for each of its boards.
    List<String> asked =
        sightings.stream()
            .filter(replica -> replica.seq() == seenSeq || !replica.status().equals("stalled"))
            .map(Sighting::server)
            .filter(roster::contains)
            .toList();
    int share = (int) Math.min(bytes, MAX_SAMPLED_BYTES);
    sampledBytes.acquireUninterruptibly(share);
    try {
      return StateAudit.judge(roster, seenSeq, seq -> sampleAt(seq, board, asked));
    } finally {
      sampledBytes.release(share);
    }
  }

  private List<Sample> sampleAt(long seq, String board, List<String> servers) {
    List<CompletableFuture<Optional<Sample>>> asked =
        servers.stream()
            .map(
                server -> CompletableFuture.supplyAsync(() -> sample(server, board, seq), samplers))
            .toList();
    return asked.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private Optional<Sample> sample(String server, String board, long seq) {
    JsonNode answer = get(server, "/v1/replicas/" + board + "?at=" + seq + "&" + only(server));
    return answer.has("seq")
        ? Optional.of(
            new Sample(
                server, answer.path("seq").asLong(), answer.path("sha256").stringValue(null)))
        : Optional.empty();
  }

  private JsonNode replicasOn(ServerId server) {
    return get(server.name(), "/v1/replicas?" + only(server.name())).path("replicas");
  }

  /** Returns the parameters with which any other server at that address refuses a request. */
  private String only(String server) {
    return "cluster=" + clusterId + "&server=" + server;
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
