package tessera.torture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.torture.fault.Cluster;
import tessera.torture.fault.Firewall;
import tessera.torture.fault.Nemesis;
import tessera.torture.load.Load;
import tessera.torture.record.RecordFolder;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** The {@code tessera torture} command, which runs servers, load and faults on this machine. */
@Command(
    name = "tessera torture",
    description = {
      "Starts a cluster, breaks it under load, and checks the record against every promise.",
      "Exits with 0 if all were kept, 1 if one was broken, and 2 if it could not run."
    },
    sortOptions = false,
    subcommands = {LoadCommand.class, CheckCommand.class})
public final class Torture implements Callable<Integer> {
  static final int BROKEN = 1;
  private static final int COULD_NOT_RUN = 2;

  @Mixin private LoadOptions options = new LoadOptions();
  @Mixin private Verdict verdict = new Verdict();

  @Option(
      names = "--servers",
      description = "Server processes at the start; one more joins (${DEFAULT-VALUE}).")
  int servers = 5;

  // This guarantees some faults on a slow machine: on two contended cores, a run of 35 s got
  // through 3 episodes instead of 7. It is off because the run then has no fixed length. Turn it on
  // in short, automatic runs. See journal/decisions/promise-checker.md.
  @Option(
      names = "--episodes",
      description = "Go on until so many episodes of faults were played, however slow the machine.")
  int episodes;

  // This reaches one episode without waiting for the others. It is off because the rest go
  // untested. Turn it on to reproduce a failure. The time that it saves was not measured. No
  // journal entry covers it; see testing/torture/README.md.
  @Option(
      names = "--only",
      paramLabel = "EPISODE",
      description = "Play only this episode, at least once. May be repeated.")
  List<String> only = new ArrayList<>();

  // This adds the faults behind known bugs, and both client libraries. It is off because it takes
  // about eight minutes, and needs root, Node and npm. Turn it on before a release, and after a
  // change to recovery, memory or a client. No journal entry covers it; testing/torture/README.md
  // describes
  // it, and testing/torture/promises.md has its results. The gain was not measured.
  @Option(
      names = "--harsh",
      description = "Begin with returning servers, full disks, small heaps and narrow links.")
  boolean harsh;

  @Option(names = "--subnet", description = "Servers listen on SUBNET.1 and up (${DEFAULT-VALUE}).")
  String subnet = "127.0.8";

  @Option(names = "--port", description = "The port that they listen on (any free one).")
  int port;

  // This lets the torture run without root. It is off because MINORITY, CATCH_UP and CUT_OFF would
  // go untested while the run passes. Turn it on only where nftables cannot be used. The gain was
  // not measured. No journal entry covers it; see testing/torture/README.md.
  @Option(
      names = "--network-optional",
      description = "Without nftables or the right to use it, go on with the other faults.")
  boolean networkOptional;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this.")
  boolean help;

  public static void main(String[] args) {
    var command = new CommandLine(new Torture());
    command.setExecutionExceptionHandler(
        (error, line, parsed) -> {
          if (error instanceof IOException || error instanceof IllegalArgumentException) {
            line.getErr().println("torture: " + error.getMessage());
          } else {
            error.printStackTrace(line.getErr());
          }
          return COULD_NOT_RUN;
        });
    System.exit(command.execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = options.newFolder();
    var cluster = new Cluster(options.launcher, folder.path(), subnet, port, servers);
    try (var firewall = openFirewall(cluster);
        cluster) {
      closeOnExit(cluster::close);
      run(cluster, firewall, folder);
    }
    int code = verdict.on(folder);
    if (code == 0) {
      cluster.discardDisks();
    }
    return code;
  }

  private void run(Cluster cluster, @Nullable Firewall firewall, RecordFolder folder)
      throws IOException, InterruptedException {
    var workload = options.workload();
    System.out.printf(
        "Starting %d servers, with seed %d, in %s%n", servers, options.seed, folder.path());
    var target = cluster.start();
    try (var recorder = new Recorder(folder, options.seed, List.copyOf(target.urls().keySet()))) {
      closeOnExit(recorder::close);
      try (var load = new Load(target, workload, servers, recorder)) {
        var nemesis = new Nemesis(cluster, firewall, target, load, recorder, options.seed);
        nemesis.awaitCluster();
        load.start();
        nemesis.play(
            options.seconds,
            episodes,
            only,
            harsh,
            episode -> showProgress(recorder, load, episode));
        showProgress(recorder, load, "settling and reading back");
        load.finish();
        nemesis.checkForCrashes();
      }
    }
  }

  private @Nullable Firewall openFirewall(Cluster cluster)
      throws IOException, InterruptedException {
    try {
      var firewall = Firewall.open(cluster);
      closeOnExit(firewall::close);
      return firewall;
    } catch (IOException e) {
      String problem =
          "partitions and packet loss need nftables and CAP_NET_ADMIN (" + e.getMessage() + ")";
      if (!networkOptional) {
        throw new IOException(problem + "; run as root, or pass --network-optional", e);
      }
      System.out.println("NO NETWORK FAULTS WILL BE MADE: " + problem);
      return null;
    }
  }

  static void showProgress(Recorder recorder, Load load, String what) {
    System.out.printf(
        "%5d s %,11d confirmed   %s%n", recorder.now() / Time.SECOND, load.confirmed(), what);
  }

  /** Ctrl-C must leave no server, no firewall rule and no half-written file behind. */
  static void closeOnExit(Runnable close) {
    Runtime.getRuntime().addShutdownHook(new Thread(close));
  }
}
