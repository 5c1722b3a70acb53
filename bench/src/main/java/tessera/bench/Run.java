package tessera.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.BoardVersion;
import tessera.bench.load.Load;
import tessera.bench.load.Retry;
import tessera.bench.report.CounterLog;
import tessera.bench.report.Fault;
import tessera.bench.report.LatencyFloor;
import tessera.bench.report.Observed;
import tessera.bench.report.Observed.Aftermath;
import tessera.bench.report.Report;
import tessera.bench.report.RunCounts;
import tessera.bench.report.Series;
import tessera.bench.report.Setup;
import tessera.bench.report.Usage;
import tessera.bench.rig.Admin;
import tessera.bench.rig.FloorProbe;
import tessera.bench.rig.Gauges;
import tessera.bench.rig.LocalCluster;
import tessera.bench.rig.MetricsScraper;
import tessera.bench.rig.Replica;
import tessera.bench.workload.BoardPlan;
import tessera.bench.workload.FaultKind;
import tessera.bench.workload.Layout;
import tessera.bench.workload.RateSchedule;
import tessera.bench.workload.Surge;
import tessera.bench.workload.Workload;
import tessera.client.TesseraClient;

/** One load machine's run, from creating the boards to checking their final states. */
final class Run {
  /** This is well below a thread's capacity, because a saturated thread sends late. */
  private static final double EDITS_PER_THREAD = 9_000;

  /** Beside pinned servers the generator's cores would otherwise be idle, so it uses more. */
  private static final double EDITS_PER_PINNED_THREAD = 7_500;

  /** A thread is full at about 24,000. Above this, none of the generator's cores can be spared. */
  private static final double MOST_EDITS_PER_THREAD = 23_000;

  /**
   * A stepped run stops at a step that ends with more than this many seconds' worth of edits
   * unconfirmed.
   */
  private static final double HOPELESS_SECONDS = 0.5;

  /** Until then the generator's compiler may use all its cores, since one would be too few. */
  private static final int SETTLING_SECONDS = 6;

  private static final int MODEST_SUBJECTS = 4;
  private static final long DRAIN_POLL_MILLIS = 100;

  private final String name;
  private final Options options;
  private final Workload workload;
  private final List<URI> seeds;
  private final String token;
  private final @Nullable LocalCluster cluster;
  private final Admin admin;
  private final RunCounts extras = new RunCounts();
  private Map<String, URI> servers = Map.of();
  private int seconds;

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
    this.seconds = workload.count("seconds");
  }

  Report call(ReaderProcess readers) throws IOException, InterruptedException {
    try (var log =
        options.counterLog == null ? CounterLog.none() : CounterLog.to(options.counterLog)) {
      return run(log, readers);
    }
  }

  private Report run(CounterLog log, ReaderProcess readers)
      throws IOException, InterruptedException {
    try (var client = TesseraClient.builder(seeds, () -> token).build()) {
      servers = Retry.of(client.openSession()::placement).join().servers();
    }
    for (String server : Arrays.asList(options.victim, options.profiled)) {
      if (server != null && !servers.containsKey(server)) {
        throw new IllegalArgumentException(server + " is none of " + servers.keySet());
      }
    }
    LatencyFloor floor =
        cluster != null
            ? FloorProbe.local(cluster.home())
            : FloorProbe.remote(options.data, seeds.get(0));
    Layout layout =
        Layout.draw(workload, name, options.size, options.scale, servers.size())
            .split(options.parts)
            .get(options.part - 1);
    RateSchedule pace = RateSchedule.of(workload);
    List<Layout> shares = share(layout, pace);
    List<Layout> crowd = workload.faultKind() == FaultKind.CROWD ? crowd() : List.of();
    List<Layout> greedy = workload.faultKind() == FaultKind.SURGE ? greedy() : List.of();
    List<Layout> movers = workload.faultKind() == FaultKind.MOVES ? movers() : List.of();
    var surge = new Surge(workload, layout.rate());
    int threads = shares.size() + crowd.size() + greedy.size() + movers.size();
    try (var load = new Load(workload, seeds, token, threads, log);
        var scraper = new MetricsScraper(admin, ownServers(), log)) {
      load.add(shares, pace);
      load.add(crowd, RateSchedule.ofCrowd(workload));
      load.addMovers(movers, RateSchedule.duringFault(workload));
      if (cluster != null && !greedy.isEmpty()) {
        load.addGreedy(greedy, surge.pace(), cluster.tokenOf("greedy"));
        for (int i = 1; i < MODEST_SUBJECTS; i++) {
          load.addSubject(cluster.tokenOf("modest" + i));
        }
      }
      log.onPart(options.part, options.parts, servers.size(), floor);
      long startNanos = System.nanoTime();
      load.createBoards();
      long createdNanos = System.nanoTime();
      log.onBoardsMade(load.boards(), startNanos, createdNanos);
      System.err.printf(
          "Made %d boards in %.1f s%n", load.boards(), (createdNanos - startNanos) / 1e9);
      load.bookFirstCalls();
      long bookedNanos = System.nanoTime();
      Usage idle = measureIdle();
      load.connect(needsLibrary());
      List<Fault> faults = planFaults(load, layout);
      scraper.start();
      if (options.counterLog == null) {
        new Gauges(admin, servers, new Series()).finish().join(); // The first scrape loads classes.
      }
      Instant started = awaitStart(log);
      readers.start(seeds, token, name, started);
      Observed observed = offer(load, faults, surge, started, log);
      readers.awaitEnd();
      check(load);
      log.onChecked(extras.count(RunCounts.Count.BOARDS_CHECKED), extras.wrongAnswers());
      extras.count(RunCounts.Count.BOARDS, load.boards());
      extras.count(RunCounts.Count.CONNECTIONS, load.connections());
      extras.count(RunCounts.Count.WATCHES, load.watches());
      extras.count(RunCounts.Count.GENERATOR_THREADS, threads);
      return new Report(
          setup(started),
          (createdNanos - startNanos) / 1e9,
          (bookedNanos - createdNanos) / 1e9,
          idle,
          observed,
          floor,
          load.tally().add(extras));
    }
  }

  /**
   * Splits the load among threads. Each gets at least two ports if possible, since a move involves
   * only one thread's boards.
   */
  private List<Layout> share(Layout layout, RateSchedule pace) {
    double rate = Math.rint(layout.rate() * pace.highestFactor());
    int cores = cluster == null ? LocalCluster.CORES : cluster.generatorCores();
    boolean sparesCore = cluster != null && rate <= (cores - 1) * MOST_EDITS_PER_THREAD;
    int most = Math.min(LocalCluster.CORES / 2, sparesCore ? cores - 1 : cores);
    double each = workload.count("coresEach") > 1 ? EDITS_PER_PINNED_THREAD : EDITS_PER_THREAD;
    int usual = Math.min((int) Math.ceil(rate / each), most);
    int threads = options.threads != null ? options.threads : usual;
    return layout.split(Math.max(1, Math.min(threads, layout.ports() / 2)));
  }

  /**
   * Only the library fails over and finds the nearest server. A cluster that was already running
   * may be disturbed from outside.
   */
  private boolean needsLibrary() {
    return cluster == null
        || workload.count("rest") > 0
        || workload.count("zoneRoundTripMs") > 0
        || !Faults.plan(options, workload, List.copyOf(servers.keySet())).isEmpty();
  }

  private List<Layout> crowd() {
    String home = crowdedServer();
    List<String> others = servers.keySet().stream().filter(other -> !other.equals(home)).toList();
    Layout crowd = Layout.crowd(workload, name, options.scale, home, others);
    return crowd.split((int) Math.ceil(crowd.rate() / EDITS_PER_THREAD));
  }

  /** Returns separate boards for the greedy subject, with the same distribution as the others. */
  private List<Layout> greedy() {
    return Layout.draw(workload, name + "-greedy", options.size, options.scale, servers.size())
        .split(workload.count("surgeThreads"));
  }

  /** Returns separate boards for a surge of moves, with the same distribution as the others. */
  private List<Layout> movers() {
    double scale = options.scale * workload.number("movesSurgeTimes");
    Layout movers = Layout.draw(workload, name + "-movers", options.size, scale, servers.size());
    return share(
        movers.split(options.parts).get(options.part - 1), RateSchedule.duringFault(workload));
  }

  private String crowdedServer() {
    return options.victim != null ? options.victim : "s" + servers.size();
  }

  /**
   * Plans the faults. Unless a server is named, they target the sequencers of the busiest boards,
   * busiest first.
   */
  private List<Fault> planFaults(Load load, Layout layout) {
    Map<String, List<String>> rosters = load.placement().rosters();
    Function<BoardPlan, String> sequencerOf =
        board -> rosters.getOrDefault(board.id(), List.of("")).get(0);
    List<String> victims =
        layout.boards().stream()
            .sorted(Comparator.comparingDouble(BoardPlan::rate).reversed())
            .map(sequencerOf)
            .distinct()
            .toList();
    if (workload.faultKind() == FaultKind.SURGE || workload.faultKind() == FaultKind.MOVES) {
      load.markBystanders(Set.copyOf(layout.boards())::contains);
      return Faults.plan(options, workload, victims);
    }
    if (workload.faultKind() == FaultKind.CROWD) {
      load.markBystanders(board -> !board.busy());
      return Faults.plan(options, workload, List.of(crowdedServer()));
    }
    List<Fault> plan =
        Faults.plan(options, workload, options.victim != null ? List.of(options.victim) : victims);
    if (!plan.isEmpty() && workload.faultKind() != FaultKind.LOSE) {
      load.markBystanders(board -> !sequencerOf.apply(board).equals(plan.get(0).server()));
    }
    return plan;
  }

  private @Nullable Usage measureIdle() throws InterruptedException {
    int idleSeconds = workload.count("idle");
    if (options.part != 1 || idleSeconds == 0 || options.brief) {
      return null;
    }
    System.err.println("Measuring the idle servers");
    // Wait for the same time first, so that snapshots and JIT compilation finish and the /metrics
    // code is loaded.
    new Gauges(admin, servers, new Series()).finish().join();
    SECONDS.sleep(idleSeconds);
    var gauges = new Gauges(admin, servers, new Series());
    SECONDS.sleep(idleSeconds);
    return gauges.finish().join();
  }

  /** Returns the servers whose metrics this part writes to its counter log. */
  private List<URI> ownServers() {
    List<URI> all = List.copyOf(new TreeMap<>(servers).values());
    return IntStream.range(0, options.counterLog == null ? 0 : all.size())
        .filter(i -> i % options.parts == options.part - 1)
        .mapToObj(all::get)
        .toList();
  }

  /** Returns when the run starts. For a part whose set-up ended late, that is in the past. */
  private Instant awaitStart(CounterLog log) throws InterruptedException {
    if (options.startAt == null) {
      return Instant.now();
    }
    long waitMillis = SECONDS.toMillis(options.startAt) - System.currentTimeMillis();
    if (waitMillis < 0) {
      System.err.println("Set-up ended " + -waitMillis + " ms after --start-at; joining late");
      log.onLateStart(-waitMillis / 1e3);
    } else {
      System.err.println("Starting in " + waitMillis / 1_000 + " s");
      Thread.sleep(waitMillis);
    }
    return Instant.ofEpochSecond(options.startAt);
  }

  /** Offers the load and waits for the last answers. Stops early at a wrong one. */
  private Observed offer(
      Load load, List<Fault> faults, Surge surge, Instant started, CounterLog log)
      throws IOException, InterruptedException {
    int warmup = workload.count("warmup");
    if (warmup <= SETTLING_SECONDS) {
      pinGenerator();
    }
    var series = new Series();
    long lateNanos =
        options.startAt == null ? 0 : Duration.between(started, Instant.now()).toNanos();
    profile("JFR.start", "settings=profile", "delay=" + Math.max(1, warmup) + "s");
    long zeroNanos = System.nanoTime() - lateNanos + SECONDS.toNanos(warmup);
    load.start(zeroNanos - SECONDS.toNanos(warmup));
    CompletableFuture<@Nullable Aftermath> harm = inflict(faults, load, series, zeroNanos);
    for (int second = 1 - warmup; second <= 0; second++) {
      if (second == -SETTLING_SECONDS) {
        pinGenerator();
      }
      awaitSecond(zeroNanos, second, "warm-up", load, log);
      surge.onSecond(load.progress().applied());
    }
    var measurement =
        new ResourceMeasurement(
            load,
            admin,
            options.part == 1 && options.counterLog == null ? servers : Map.of(),
            cluster,
            series);
    for (int second = 1; second <= seconds; second++) {
      awaitSecond(zeroNanos, second, "of " + seconds, load, log);
      surge.onSecond(load.progress().applied());
      if (harm.isCompletedExceptionally()) {
        harm.join();
      } else if (load.progress().sawWrongAnswer() || isHopeless(second, load)) {
        seconds = second;
        load.endAt(zeroNanos + SECONDS.toNanos(second));
      } else if (second < seconds) {
        measurement.onSecond(second);
      }
    }
    measurement.finish(extras);
    long drainedNanos = System.nanoTime() + SECONDS.toNanos(workload.count("drain"));
    while (!load.progress().sawWrongAnswer()
        && System.nanoTime() - drainedNanos < 0
        && !load.isDrained()) {
      Thread.sleep(DRAIN_POLL_MILLIS);
    }
    profile(
        "JFR.stop",
        "filename="
            + (cluster == null ? "" : cluster.logs().toAbsolutePath())
            + "/"
            + options.profiled
            + ".jfr");
    load.stop();
    return measurement.observed(faults, load.progress().sawWrongAnswer() ? null : harm.join());
  }

  /**
   * Pinning may leave the collector a single core. That is enough for lean planners, but with the
   * Java client's garbage and a backlog it falls behind, and then stops every thread for seconds.
   */
  private void pinGenerator() throws IOException, InterruptedException {
    if (cluster != null && !needsLibrary() && workload.number("leanPercent") > 0) {
      cluster.pinGeneratorThreads(Load.THREAD_NAME);
    }
  }

  private static void awaitSecond(
      long zeroNanos, int second, String phase, Load load, CounterLog log)
      throws InterruptedException {
    if (!load.progress().sawWrongAnswer()) {
      NANOSECONDS.sleep(zeroNanos + SECONDS.toNanos(second) - System.nanoTime());
      log.onClientTotals(load.attempts().resends(), load.attempts().connections());
      long unixSecond = Math.round(System.currentTimeMillis() / 1e3);
      System.err.printf("%d %5d s %-7s %s%n", unixSecond, second, phase, load.progress().line());
    }
  }

  private boolean isHopeless(int second, Load load) {
    int length = workload.count("rungSeconds");
    return !workload.ladder().isEmpty()
        && second % length == 0
        && load.progress().unconfirmed()
            > HOPELESS_SECONDS * options.scale * workload.ladder().get(second / length - 1);
  }

  private CompletableFuture<@Nullable Aftermath> inflict(
      List<Fault> plan, Load load, Series series, long zeroNanos) {
    if (cluster == null) {
      return CompletableFuture.completedFuture(null);
    }
    FaultedServer victim = null;
    if (workload.faultKind().hasVictim()) {
      String server = plan.get(0).server();
      victim = new FaultedServer(server, cluster.url(server), admin, load);
    }
    return new Faults(plan, workload, cluster, series, victim, zeroNanos).start();
  }

  private void profile(String... command) throws IOException, InterruptedException {
    if (cluster != null && options.profiled != null) {
      cluster.command(options.profiled, String.join(" ", command), "name=bench");
    }
  }

  private void check(Load load) throws InterruptedException {
    var all = new TreeMap<>(servers);
    if (cluster != null) {
      for (String server : cluster.names()) {
        all.put(server, cluster.url(server)); // Some may have been added.
      }
      cluster.stopped().forEach(server -> extras.addWrong(server + " has crashed; see its log"));
    }
    Map<String, BoardVersion> heads = load.checkFinalStates();
    extras.count(RunCounts.Count.BOARDS_CHECKED, heads.size());
    all.entrySet().parallelStream()
        .forEach(one -> checkReplicas(one.getKey(), one.getValue(), heads));
  }

  private void checkReplicas(String server, URI url, Map<String, BoardVersion> heads) {
    Map<String, Replica> replicas = Replica.allOn(admin, url);
    synchronized (extras) {
      replicas.forEach(
          (board, replica) -> {
            var own = new BoardVersion(replica.seq(), replica.hash());
            var head = heads.get(board);
            if (head != null && !head.admits(own)) {
              extras.addWrong(board + ": it ends at " + head + ", but on " + server + " at " + own);
            }
            extras.count(RunCounts.Count.REPLICAS_CHECKED, own.equals(head) ? 1 : 0);
          });
    }
  }

  private Setup setup(Instant started) {
    var settings = new TreeMap<>(workload.settings());
    settings.put("seconds", Integer.toString(seconds));
    int each = workload.count("coresEach");
    String shared = workload.count("sharedCores") + " shared";
    String pinning = each > 0 ? " (" + each + " for each server, " + shared + ")" : "";
    String machine =
        LocalCluster.CORES + " cores" + pinning + ", Java " + Runtime.version().feature();
    return new Setup(
        name,
        List.of(options.part),
        options.parts,
        Instant.ofEpochSecond(started.getEpochSecond()).toString(),
        machine,
        servers.size(),
        options.scale,
        options.size,
        settings);
  }
}
