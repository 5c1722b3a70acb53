package tessera.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.bench.report.LoadCurves;
import tessera.bench.report.Phase;
import tessera.bench.report.PhaseTable;
import tessera.bench.report.Report;
import tessera.bench.report.RequirementChecks;
import tessera.bench.report.RunLog;
import tessera.bench.rig.Launcher;
import tessera.bench.rig.LocalCluster;
import tessera.bench.rig.NullServer;
import tessera.bench.workload.FaultKind;
import tessera.bench.workload.Workload;
import tessera.client.TesseraException;

/**
 * The {@code ./tessera bench} command. It exits with 1 after a wrong answer, with 2 if it could not
 * run, and with 3 if a workload's requirement was not met.
 */
@Command(
    name = "tessera bench",
    description = "Offers a workload at its own pace, times every edit, and checks the answers.",
    footer = "bench/README.md has examples, and says what each figure means.",
    subcommands = ReadCommand.class,
    sortOptions = false,
    usageHelpWidth = 100)
public final class Bench implements Callable<Integer> {
  static final int WRONG = 1;
  private static final int COULD_NOT_RUN = 2;
  static final int MISSED = 3;

  @Mixin Options options = new Options();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Bench() {}

  public static void main(String[] args) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED); // It takes stack traces.
    System.exit(execute(args));
  }

  static int execute(String... args) {
    return new CommandLine(new Bench())
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof IllegalArgumentException
                  || cause instanceof IllegalStateException
                  || cause instanceof TesseraException) {
                System.err.println("tessera bench: " + cause.getMessage());
              } else if (cause instanceof IOException) {
                System.err.println("tessera bench: " + cause);
              } else {
                failure.printStackTrace();
              }
              return COULD_NOT_RUN;
            })
        .execute(args);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = options.loadWorkload();
    String name =
        options.run != null
            ? options.run
            : Long.toString(new SecureRandom().nextLong(1L << 31, 1L << 36), 36);
    Path out =
        Files.createDirectories(
            options.out != null ? options.out : Path.of("target", "bench", name));
    PrintStream terminal = System.err;
    Report report;
    var readers = new ReaderProcess(workload, out);
    try (readers;
        var progress = new PrintStream(out.resolve("progress.log").toFile(), UTF_8)) {
      if (options.brief) {
        System.setErr(progress);
      }
      report = run(name, workload, out, readers);
    } finally {
      System.setErr(terminal);
    }
    int ofLoad = publish(report, out);
    int ofReaders = readers.publish(report);
    return ofLoad == 0 || ofReaders == WRONG ? ofReaders : ofLoad;
  }

  private Report run(String name, Workload workload, Path out, ReaderProcess readers)
      throws IOException, InterruptedException {
    if (!options.urls.isEmpty()) {
      String token =
          options.secretFile != null
              ? Launcher.OWN.adminToken(options.secretFile)
              : requireNonNull(options.token);
      return new Run(name, options, workload, options.urls, token, null).call(readers);
    }
    try (var cluster = new LocalCluster(options.clusterSettings(workload, out))) {
      if (workload.count("prepare") > 0) {
        cluster.prepare();
      }
      System.err.println("Starting " + workload.count("servers") + " servers");
      if (workload.faultKind() == FaultKind.STALL) {
        cluster.giveOwnDisk(requireNonNull(options.victim));
      }
      return new Run(name, options, workload, cluster.urls(), cluster.found(), cluster)
          .call(readers);
    }
  }

  @Command(name = "plot", description = "Plots p99 against load, and prints the medians as CSV.")
  void plot(
      @Option(names = "--out", required = true, paramLabel = "FILE.SVG") Path out,
      @Parameters(
              arity = "1..*",
              paramLabel = "DIR|FILE.CSV",
              description =
                  "A run that climbed a ladder, whose folder's name labels its line, or rows that this command printed.")
          List<Path> inputs)
      throws IOException {
    var curves = new LoadCurves();
    for (Path input : inputs) {
      if (Files.isDirectory(input)) {
        curves.addRun(input.getFileName().toString(), Report.read(input.resolve("report.json")));
      } else {
        curves.addCsv(Files.readString(input));
      }
    }
    Files.writeString(out, curves.svg());
    System.out.print(curves.mediansAsCsv());
  }

  @Command(name = "merge", description = "Merges the reports of a run's load machines.")
  int merge(
      @Option(names = "--out", required = true, paramLabel = "DIR") Path out,
      @Parameters(arity = "1..*", paramLabel = "REPORT.JSON") List<Path> files)
      throws IOException {
    var parts = new ArrayList<Report>();
    for (Path file : files) {
      parts.add(Report.read(file));
    }
    return publish(Report.merge(parts), out);
  }

  @Command(name = "phases", description = "Prints a table of a run's phases, from counter logs.")
  int phases(
      @Option(
              names = "--phase",
              paramLabel = "NAME:FROM:TO",
              required = true,
              description = "In Unix seconds.")
          List<String> phases,
      @Parameters(arity = "1..*", paramLabel = "FILE.GZ") List<Path> files)
      throws IOException {
    var table = new PhaseTable(RunLog.read(files), phases.stream().map(Phase::parse).toList());
    System.out.print(table.text());
    if (table.sawWrongAnswer()) {
      return WRONG;
    }
    return table.allHeld() ? 0 : MISSED;
  }

  @Command(name = "sink", description = "Confirms every edit at once, to time the generator alone.")
  void sink(
      @Option(names = "--url", required = true, description = "Where to listen.") URI url,
      @Option(names = "--threads", defaultValue = "8") int threads)
      throws InterruptedException {
    NullServer.serve(url, threads);
  }

  private int publish(Report report, Path out) throws IOException {
    report.write(out);
    System.out.print(options.brief ? report.brief() : "\n" + report.text());
    System.err.println("More in " + out);
    if (report.tally().wrongAnswers() > 0) {
      return WRONG;
    }
    return RequirementChecks.of(report).stream().allMatch(RequirementChecks.Finding::held)
        ? 0
        : MISSED;
  }
}
