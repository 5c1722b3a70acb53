package tessera.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.bench.report.Fault;
import tessera.bench.report.Observed.Aftermath;
import tessera.bench.report.Series;
import tessera.bench.rig.FaultInjector;
import tessera.bench.rig.LocalCluster;
import tessera.bench.workload.FaultKind;
import tessera.bench.workload.Workload;

/** Injects the planned faults into local servers and reverts them, on its own thread. */
final class Faults {
  private static final int CENSUS_LEAD_SECONDS = 2;
  private static final String ONE_PER_ZONE = "one server a zone";

  private final List<Fault> plan;
  private final Workload workload;
  private final LocalCluster cluster;
  private final Series series;
  private final @Nullable FaultedServer victim;
  private final long zeroNanos;

  /** {@code zeroNanos} is when the warm-up ends. */
  Faults(
      List<Fault> plan,
      Workload workload,
      LocalCluster cluster,
      Series series,
      @Nullable FaultedServer victim,
      long zeroNanos) {
    this.plan = plan;
    this.workload = workload;
    this.cluster = cluster;
    this.series = series;
    this.victim = victim;
    this.zeroNanos = zeroNanos;
  }

  /**
   * Plans the faults. A second fault from the options targets a second server, because the first
   * has lost its ordering tokens.
   */
  static List<Fault> plan(Options options, Workload workload, List<String> victims) {
    var plan = new ArrayList<Fault>();
    FaultKind harm = workload.faultKind();
    for (int i = 0; harm != FaultKind.NONE && i < workload.count("faultTimes"); i++) {
      int at = workload.count("faultAt") + i * workload.count("faultEvery");
      String server =
          switch (harm) {
            case LOSE, ROLL, SURGE, MOVES -> "all";
            case ADD, DRAIN -> ONE_PER_ZONE;
            default -> victims.get(0);
          };
      plan.add(new Fault(server, harm, at, workload.count("faultFor")));
    }
    if (options.killAt != null) {
      plan.add(new Fault(victims.get(0), FaultKind.KILL, options.killAt, options.faultSeconds));
    }
    if (options.pauseAt != null) {
      String victim = victims.get(Math.min(plan.size(), victims.size() - 1));
      plan.add(new Fault(victim, FaultKind.PAUSE, options.pauseAt, options.faultSeconds));
    }
    if (options.addAt != null) {
      plan.add(new Fault(ONE_PER_ZONE, FaultKind.ADD, options.addAt, options.faultSeconds));
    }
    if (options.drainAt != null) {
      plan.add(new Fault(ONE_PER_ZONE, FaultKind.DRAIN, options.drainAt, options.faultSeconds));
    }
    plan.sort(Comparator.comparingInt(Fault::atSecond));
    return plan;
  }

  CompletableFuture<@Nullable Aftermath> start() {
    var done = new CompletableFuture<@Nullable Aftermath>();
    var thread =
        new Thread(
            () -> {
              try {
                done.complete(inflictAll());
              } catch (Exception e) {
                done.completeExceptionally(e);
              }
            },
            "faults");
    thread.setDaemon(true);
    thread.start();
    return done;
  }

  private @Nullable Aftermath inflictAll() throws Exception {
    if (workload.count("rest") > 0) {
      sleepUntil(1 - workload.count("rest"));
      cluster.restartAll();
      if (System.nanoTime() - zeroNanos > 0) {
        throw new IllegalStateException("the servers were not ready in time; raise 'rest'");
      }
    }
    if (victim != null) {
      sleepUntil(plan.get(0).atSecond() - CENSUS_LEAD_SECONDS);
      victim.recordReplicas();
    }
    for (Fault fault : plan) {
      sleepUntil(fault.atSecond());
      System.err.println("Now: " + fault.title());
      AutoCloseable harm = begin(fault);
      try (harm) {
        sleepUntil(fault.endSecond());
      }
      System.err.println("No longer: " + fault.title());
    }
    if (victim == null) {
      return null;
    }
    victim.awaitCaughtUp(nanosAt(workload.count("seconds")));
    sleepUntil(workload.count("seconds"));
    return victim.aftermath();
  }

  private AutoCloseable begin(Fault fault) throws IOException, InterruptedException {
    String name = fault.server();
    double share = workload.number("faultPercent") / 100;
    return switch (fault.harm()) {
      case NONE, CROWD, SURGE, MOVES -> () -> {}; // These are part of the load.
      case KILL, WIPE -> {
        cluster.kill(name);
        if (fault.harm() == FaultKind.WIPE) {
          cluster.wipe(name);
        }
        yield () -> cluster.start(name);
      }
      case ZONE -> {
        List<String> zone = cluster.namesInZoneOf(name);
        zone.forEach(cluster::kill);
        yield () -> {
          for (String server : zone) {
            cluster.start(server);
          }
        };
      }
      case STOP -> {
        cluster.stopInOrder(name);
        yield () -> cluster.start(name);
      }
      case ADD -> {
        cluster.addOnePerZone();
        yield this::printServers;
      }
      case DRAIN -> {
        cluster.drainOnePerZone();
        yield this::printServers;
      }
      case ROLL -> {
        for (String server : cluster.names()) {
          cluster.restartInOrder(server);
          System.err.println(server + " has restarted, and is ready");
        }
        if (System.nanoTime() - nanosAt(fault.endSecond()) > 0) {
          throw new IllegalStateException("the restarts took longer than 'faultFor'; raise it");
        }
        yield () -> {};
      }
      case PAUSE -> FaultInjector.pause(cluster.pid(name));
      case STALL -> cluster.stallDisk(name);
      case MUTE -> FaultInjector.mute(cluster.url(name));
      case DEAFEN -> FaultInjector.deafen(cluster.url(name));
      case LOSE -> FaultInjector.lose(cluster.urls(), 100 * share);
      case SLOW ->
          FaultInjector.limitCpu(cluster.pid(name), share * calmRate(name, "cpu_seconds_total"));
      case NARROW ->
          FaultInjector.narrow(cluster.url(name), Math.round(share * calmBytesReceived()));
      case CHOKE, CHOKE_IN, CHOKE_OUT ->
          FaultInjector.choke(
              cluster.url(name),
              Math.round(share * calmBytesReceived()),
              /* inwards= */ fault.harm() != FaultKind.CHOKE_OUT,
              /* outwards= */ fault.harm() != FaultKind.CHOKE_IN);
    };
  }

  private void printServers() throws IOException, InterruptedException {
    System.err.println(cluster.operate("server", "list"));
  }

  /** Servers count only what they send, and on average they receive as much. */
  private double calmBytesReceived() {
    return cluster.names().stream()
        .mapToDouble(name -> calmRate(name, "sent_bytes_total"))
        .average()
        .orElseThrow();
  }

  private double calmRate(String server, String metric) {
    return series
        .mean(metric, server)
        .orElseThrow(() -> new IllegalStateException("the calm told nothing of " + metric));
  }

  private void sleepUntil(int second) throws InterruptedException {
    NANOSECONDS.sleep(nanosAt(second) - System.nanoTime());
  }

  private long nanosAt(int second) {
    return zeroNanos + SECONDS.toNanos(second);
  }
}
