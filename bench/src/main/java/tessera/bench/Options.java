package tessera.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.bench.rig.CoreAllocation;
import tessera.bench.rig.Launcher;
import tessera.bench.rig.LocalCluster;
import tessera.bench.workload.FaultKind;
import tessera.bench.workload.Workload;

/** The command line of a run. */
final class Options {
  /** Without these options, a profile attributes each sample to the nearest safepoint. */
  private static final String EXACT_STACKS =
      "-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints ";

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "A file, or one that bench/README.md names; peak by default.")
  String workload = "peak";

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Changes a setting of the workload, as in seconds=60.")
  Map<String, String> settings = new HashMap<>();

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies the total rate.")
  double scale = 1;

  @Option(
      names = "--size",
      paramLabel = "X",
      description = "Multiplies the boards, ports and connections.")
  double size = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The generator's; one per 9,000 edits/s by default, up to half the cores.")
  @Nullable Integer threads;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the report and logs; target/bench/RUN by default.")
  @Nullable Path out;

  @Option(names = "--brief", description = "Prints the key figures, and nothing meanwhile.")
  boolean brief;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Runs the servers by another checkout's ./tessera.")
  @Nullable Path launcher;

  // This shows where one server's time goes. It is off because the recording disturbs that server's
  // figures. Turn it on to find a hot spot. Its gain and cost were not measured. No journal entry
  // covers it; see bench/README.md.
  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "Has that server write NAME.jfr of the measured seconds, as in s4.")
  @Nullable String profiled;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "How many to start on this machine; the workload says, by default.")
  @Nullable Integer servers;

  // This lets threads leave a busy core. It is off because pinned servers are quicker on a quiet
  // machine: a p50 of 2.5 ms against 5.9 at 30,000 edits/s. Turn it on if the machine has other
  // work. The gain there was not measured. See journal/experiments/own-cores.md.
  @Option(names = "--unpinned", description = "Lets them and the generator share all cores.")
  boolean unpinned;

  @Option(names = "--host", description = "The address that they listen on; 127.0.0.1 by default.")
  String host = "127.0.0.1";

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Where they keep data meanwhile, and the floor is measured: a real disk. By default, target/bench.")
  Path data = Path.of("target", "bench");

  @Option(
      names = "--server-java-opts",
      paramLabel = "OPTS",
      description = "Their TESSERA_JAVA_OPTS, if not the generator's.")
  @Nullable String serverJavaOptions;

  // This and --pause show how long edits wait through a failover: at most 1,073 and 782 ms in one
  // run each, at a third of the peak. They are off because a fault spoils the figures of a calm
  // run. Turn them on after a change to failover. See journal/runs/failures-of-scale.md.
  @Option(
      names = "--kill",
      paramLabel = "SECOND",
      description = "Kills one with -9, so long after the warm-up.")
  @Nullable Integer killAt;

  @Option(
      names = "--pause",
      paramLabel = "SECOND",
      description = "Pauses one, so long after the warm-up.")
  @Nullable Integer pauseAt;

  // This and --drain show what moving boards costs under load. They are off because they spoil the
  // figures of a calm run. Turn them on, with the workload sixty, after a change to placement or
  // rosters. They have no measured gain of their own. See journal/runs/fleet-at-scale.md.
  @Option(
      names = "--add",
      paramLabel = "SECOND",
      description = "Starts a new one in each zone, so long after the warm-up.")
  @Nullable Integer addAt;

  @Option(
      names = "--drain",
      paramLabel = "SECOND",
      description = "Drains the last of the first ones in each zone, so long after the warm-up.")
  @Nullable Integer drainAt;

  @Option(
      names = "--fault-for",
      paramLabel = "SECONDS",
      description = "Until it is restarted or resumed; 5 by default.")
  int faultSeconds = 5;

  @Option(
      names = "--victim",
      paramLabel = "NAME",
      description = "Which; by default the sequencer of the busiest board, or of the next.")
  @Nullable String victim;

  // This measures real machines and networks. It is off because the run leaves its boards in that
  // cluster. Turn it on for a cluster that is meant for tests. The gain was not measured. See
  // journal/runs/fleet-runs.md.
  @Option(
      names = "--url",
      split = ",",
      description = "Loads a running cluster instead, and leaves its boards there.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:TESSERA_TOKEN}",
      description = "An admin's, for that cluster; by default TESSERA_TOKEN.")
  @Nullable String token;

  @Option(names = "--secret-file", paramLabel = "F", description = "To make such a token from.")
  @Nullable Path secretFile;

  // With --part, --run and --start-at, this offers more load than one machine can. It is off
  // because it needs several machines whose clocks agree. Turn it on for a fleet, with about one
  // part for 16 servers. The gain was not measured. See journal/runs/fleet-runs.md and
  // bench/README.md.
  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many load machines share the run.")
  int parts = 1;

  @Option(names = "--part", paramLabel = "I", description = "Which of them this is, from 1.")
  int part = 1;

  @Option(
      names = "--run",
      paramLabel = "NAME",
      description = "A new name, the same on each; it seeds and names the boards.")
  @Nullable String run;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When they all start the load. Without it, their seconds do not line up.")
  @Nullable Long startAt;

  // This lets phases be cut out of one long run afterwards, even if it does not finish. It is off
  // because a run of one phase needs only its report. Turn it on when faults are injected from
  // outside. The gain was not measured. See journal/runs/fleet-runs.md.
  @Option(
      names = "--counter-log",
      paramLabel = "FILE.GZ",
      description = "Writes each second's counts there as the run goes, for `bench phases`.")
  @Nullable Path counterLog;

  Workload loadWorkload() throws IOException {
    if (servers != null) {
      settings.put("servers", servers.toString());
    }
    Workload loaded = Workload.load(workload, settings);
    if (unpinned || loaded.hasAutomaticCores()) {
      int each = usualCoresEach(loaded);
      int shared =
          each == 0
              ? 0
              : CoreAllocation.automaticSharedCores(LocalCluster.CORES, mostServers(loaded));
      loaded = loaded.with("coresEach", "" + each).with("sharedCores", "" + shared);
    }
    validate(loaded);
    if (loaded.faultKind() == FaultKind.STALL && victim == null) {
      victim = "s" + loaded.count("servers"); // Its disk is made before any board is placed.
    }
    return loaded;
  }

  private int usualCoresEach(Workload loaded) {
    return unpinned || !urls.isEmpty() || !CoreAllocation.isSupported()
        ? 0
        : CoreAllocation.automaticCoresEach(LocalCluster.CORES, mostServers(loaded));
  }

  private int mostServers(Workload loaded) {
    return loaded.count("servers") + (addAt == null ? 0 : loaded.count("zones"));
  }

  LocalCluster.Settings clusterSettings(Workload loaded, Path logs) {
    String javaOptions =
        serverJavaOptions != null
            ? serverJavaOptions
            : System.getenv().getOrDefault("TESSERA_JAVA_OPTS", "");
    return new LocalCluster.Settings(
        loaded.count("servers"),
        mostServers(loaded),
        loaded.count("zones"),
        Duration.ofMillis(loaded.count("zoneRoundTripMs")),
        host,
        data,
        logs,
        launcher == null ? Launcher.OWN : new Launcher(launcher),
        profiled == null ? javaOptions : EXACT_STACKS + javaOptions,
        loaded.count("coresEach"),
        loaded.count("sharedCores"));
  }

  private void validate(Workload workload) {
    require(scale > 0 && size > 0, "--scale and --size must be above 0");
    require(threads == null || threads >= 1, "--threads must be 1 or more");
    boolean meddles =
        workload.faultKind() != FaultKind.NONE
            || workload.count("rest") + workload.count("coresEach") > 0;
    require(urls.isEmpty() || !(meddles || profiled != null), "that needs a local cluster");
    List<Integer> faultsAt =
        Stream.of(killAt, pauseAt, addAt, drainAt).filter(Objects::nonNull).sorted().toList();
    require(
        workload.faultKind() == FaultKind.NONE
            || workload.faultKind() == FaultKind.ZONE // A restart may precede it.
            || faultsAt.isEmpty(),
        "this workload has a fault of its own");
    require(
        mostServers(workload) * workload.count("coresEach") + workload.count("sharedCores")
            < LocalCluster.CORES,
        "the servers would leave no core to the generator");
    require(part >= 1 && part <= parts, "--part must be from 1 to --parts");
    require(
        run == null || run.matches("[A-Za-z0-9]{1,24}"), "--run takes up to 24 letters and digits");
    require(
        parts == 1 || (run != null && !urls.isEmpty()),
        "several load machines need --url and --run");
    require(
        urls.isEmpty() || token != null || secretFile != null,
        "--url needs --token or --secret-file");
    require(faultSeconds >= 1, "--fault-for must be 1 or more");
    require(faultsAt.isEmpty() || urls.isEmpty(), "only a local cluster's servers can be touched");
    for (int i = 0; i < faultsAt.size(); i++) {
      int at = faultsAt.get(i);
      require(
          at >= 0 && at + faultSeconds < workload.count("seconds"),
          "a fault must begin and end within the run's seconds");
      require(i == 0 || at - faultsAt.get(i - 1) > faultSeconds, "two faults overlap");
    }
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new IllegalArgumentException(advice);
    }
  }
}
