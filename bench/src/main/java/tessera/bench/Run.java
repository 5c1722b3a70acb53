package tessera.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.Head;
import tessera.bench.load.Load;
import tessera.bench.report.Floor;
import tessera.bench.report.Report;
import tessera.bench.report.Setup;
import tessera.bench.report.Tally;
import tessera.bench.report.Usage;
import tessera.bench.rig.Admin;
import tessera.bench.rig.FloorProbe;
import tessera.bench.rig.Gauges;
import tessera.bench.rig.LocalCluster;
import tessera.bench.workload.BoardPlan;
import tessera.bench.workload.Layout;
import tessera.bench.workload.Workload;
import tessera.client.TesseraClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One load machine's run, from making boards to checking what became of them. */
final class Run {
  /** About half of what a thread carries against real servers, since a full one is late. */
  private static final double EDITS_PER_THREAD = 5_000;

  /** A large fleet's metrics are read less often than every second, to keep to this. */
  private static final int MAX_SCRAPES_PER_SECOND = 50;

  private final String name;
  private final Options options;
  private final Workload workload;
  private final List<URI> seeds;
  private final String token;
  private final @Nullable LocalCluster cluster;
  private final Admin admin;
  private final Tally extras = new Tally();
  private Map<String, URI> servers = Map.of();

  Run(
      String name,
      Options options,
      Workload workload,
      List<URI> seeds,
      String token,
      @Nullable LocalCluster cluster) {
    this.name = name;
    this.options = options;
    this.workload = workload;
    this.seeds = seeds;
    this.token = token;
    this.cluster = cluster;
    this.admin = new Admin(token);
  }

  Report call() throws IOException, InterruptedException {
    try (var client = TesseraClient.builder(seeds, () -> token).build()) {
      servers = client.openSession().placement().join().servers();
    }
    if (options.victim != null && !servers.containsKey(options.victim)) {
      throw new IllegalArgumentException("--victim must be one of " + servers.keySet());
    }
    Floor floor =
        cluster != null
            ? FloorProbe.local(cluster.home())
            : FloorProbe.remote(options.data, seeds.get(0));
    Layout layout =
        Layout.draw(workload, name, options.size, options.scale, servers.size())
            .split(options.parts)
            .get(options.part - 1);
    int threads = threadsFor(layout);
    try (var load = new Load(workload, seeds, token, threads)) {
      long startNanos = System.nanoTime();
      load.createBoards(layout.split(threads));
      long createdNanos = System.nanoTime();
      load.bookFirstCalls();
      long bookedNanos = System.nanoTime();
      Usage idle = measureIdle();
      load.connect();
      var faults =
          new Faults(
              options, options.victim != null ? List.of(options.victim) : sequencers(load, layout));
      Instant started = awaitStart();
      Usage loaded = offer(load, faults);
      check(load);
      extras.count(Tally.Count.BOARDS, layout.boards().size());
      extras.count(Tally.Count.CONNECTIONS, load.connections());
      extras.count(Tally.Count.WATCHES, load.watches());
      extras.count(Tally.Count.GENERATOR_THREADS, threads);
      return new Report(
          setup(started),
          (createdNanos - startNanos) / 1e9,
          (bookedNanos - createdNanos) / 1e9,
          idle,
          loaded,
          floor,
          faults.plan(),
          load.tally().add(extras));
    }
  }

  /** With two ports for each thread if possible, since a move stays among one thread's boards. */
  private int threadsFor(Layout layout) {
    int usual =
        Math.min(
            (int) Math.ceil(Math.rint(layout.rate()) / EDITS_PER_THREAD),
            Runtime.getRuntime().availableProcessors() / 2);
    return Math.max(
        1, Math.min(options.threads != null ? options.threads : usual, layout.ports() / 2));
  }

  /** The servers that order the busiest boards, the busiest first. */
  private static List<String> sequencers(Load load, Layout layout) {
    Map<String, List<String>> rosters = load.placement().rosters();
    return layout.boards().stream()
        .sorted(Comparator.comparingDouble(BoardPlan::rate).reversed())
        .flatMap(board -> rosters.getOrDefault(board.id(), List.of()).stream().limit(1))
        .distinct()
        .toList();
  }

  private @Nullable Usage measureIdle() throws InterruptedException {
    int seconds = workload.count("idle");
    if (options.part != 1 || seconds == 0) {
      return null;
    }
    System.err.println("Measuring the idle servers");
    // First as long again, for the last snapshots and compilations, and for /metrics to be loaded.
    new Gauges(admin, servers.values()).finish(0).join();
    SECONDS.sleep(seconds);
    var gauges = new Gauges(admin, servers.values());
    SECONDS.sleep(seconds);
    return gauges.finish(residentBytes()).join();
  }

  private Instant awaitStart() throws InterruptedException {
    if (options.startAt != null) {
      long waitMillis = SECONDS.toMillis(options.startAt) - System.currentTimeMillis();
      if (waitMillis < 0) {
        throw new IllegalStateException("set-up ended " + -waitMillis + " ms after --start-at");
      }
      System.err.println("Starting in " + waitMillis / 1_000 + " s");
      Thread.sleep(waitMillis);
    }
    return Instant.now();
  }

  /** Offers the load and waits for the last answers. Stops early at a wrong one. */
  private @Nullable Usage offer(Load load, Faults faults) throws IOException, InterruptedException {
    int warmup = workload.count("warmup");
    int seconds = workload.count("seconds");
    long startNanos = System.nanoTime();
    load.start(startNanos);
    Stretch stretch = null;
    CompletableFuture<@Nullable Usage> usage = CompletableFuture.completedFuture(null);
    for (int second = -warmup; second <= seconds + workload.count("drain"); second++) {
      NANOSECONDS.sleep(startNanos + SECONDS.toNanos((long) second + warmup) - System.nanoTime());
      if (second > -warmup) {
        String phase = second <= 0 ? "warm-up" : second <= seconds ? "of " + seconds : "drain";
        System.err.printf("%5d s %-7s %s%n", second, phase, load.progress().line());
      }
      if (cluster != null) {
        faults.onSecond(second, cluster);
      }
      if (second == 0) {
        stretch = new Stretch(load);
      } else if (stretch != null && second == seconds) {
        usage = stretch.finish();
      } else if (stretch != null && second < seconds) {
        stretch.onSecond(second);
      }
      if (load.progress().sawWrongAnswer() || (second >= seconds && load.isDrained())) {
        break;
      }
    }
    load.stop();
    return usage.join();
  }

  private void check(Load load) throws InterruptedException {
    if (cluster != null) {
      cluster.stopped().forEach(server -> extras.addWrong(server + " has crashed; see its log"));
    }
    Map<String, Head> heads = load.checkFinalStates();
    extras.count(Tally.Count.BOARDS_CHECKED, heads.size());
    servers.forEach(
        (server, url) -> {
          String listing = admin.get(url, "/v1/replicas").join().orElse("{}");
          for (JsonNode replica : JsonMapper.shared().readTree(listing).path("replicas")) {
            String board = replica.path("board").asString();
            var own = new Head(replica.path("seq").asLong(), replica.path("hash").asString());
            var head = heads.get(board);
            if (head != null && !head.admits(own)) {
              extras.addWrong(board + ": it ends at " + head + ", but on " + server + " at " + own);
            }
            extras.count(Tally.Count.REPLICAS_CHECKED, own.equals(head) ? 1 : 0);
          }
        });
  }

  private Setup setup(Instant started) {
    String machine =
        Runtime.getRuntime().availableProcessors() + " cores, Java " + Runtime.version().feature();
    return new Setup(
        name,
        List.of(options.part),
        options.parts,
        Instant.ofEpochSecond(started.getEpochSecond()).toString(),
        machine,
        servers.size(),
        options.scale,
        options.size,
        workload.settings());
  }

  private long residentBytes() {
    return cluster == null ? 0 : cluster.peakResidentBytes();
  }

  /** What the servers and the generator spend on the measured seconds. */
  private final class Stretch {
    private final Load load;
    private final Map<Tally.Count, Long> atStart;
    private final @Nullable Gauges gauges =
        options.part == 1 ? new Gauges(admin, servers.values()) : null;

    Stretch(Load load) {
      this.load = load;
      this.atStart = spent();
    }

    void onSecond(int second) {
      if (gauges != null && second % (1 + servers.size() / MAX_SCRAPES_PER_SECOND) == 0) {
        gauges.sample();
      }
    }

    CompletableFuture<@Nullable Usage> finish() {
      spent().forEach((what, total) -> extras.count(what, total - atStart.getOrDefault(what, 0L)));
      return gauges == null
          ? CompletableFuture.completedFuture(null)
          : gauges.finish(residentBytes());
    }

    private Map<Tally.Count, Long> spent() {
      Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
      return Map.of(
          Tally.Count.GENERATOR_CPU_MILLIS, cpu.toMillis(),
          Tally.Count.EXTRA_CONNECTIONS, load.counters().connections(),
          Tally.Count.RESENDS, load.counters().resends(),
          Tally.Count.RETRIES, load.counters().retries());
    }
  }
}
