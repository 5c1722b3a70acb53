package tessera.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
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
import tessera.bench.report.Report;
import tessera.bench.rig.Launcher;
import tessera.bench.rig.LocalCluster;
import tessera.bench.workload.Workload;
import tessera.client.TesseraException;

/** {@code ./tessera bench}. Exits with 1 after a wrong answer, and with 2 if it could not run. */
@Command(
    name = "tessera bench",
    description = "Offers a workload at its own pace, times every edit, and checks the answers.",
    footer = "docs/bench.md has examples, and says what each figure means.",
    sortOptions = false,
    usageHelpWidth = 100)
public final class Bench implements Callable<Integer> {
  private static final int WRONG = 1;
  private static final int COULD_NOT_RUN = 2;

  @Mixin Options options = new Options();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Bench() {}

  public static void main(String[] args) {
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
    Workload workload = Workload.load(options.workload, options.settings);
    options.validate(workload);
    String name =
        options.run != null
            ? options.run
            : Long.toString(new SecureRandom().nextLong(1L << 31, 1L << 36), 36);
    Path out =
        Files.createDirectories(
            options.out != null ? options.out : Path.of("target", "bench", name));
    if (!options.urls.isEmpty()) {
      String token =
          options.secretFile != null
              ? Launcher.adminToken(options.secretFile)
              : requireNonNull(options.token);
      return publish(new Run(name, options, workload, options.urls, token, null).call(), out);
    }
    try (var cluster =
        new LocalCluster(
            options.servers, options.host, options.data, out, options.serverJavaOptions)) {
      System.err.println("Starting " + options.servers + " servers");
      String token = cluster.found();
      return publish(new Run(name, options, workload, cluster.urls(), token, cluster).call(), out);
    }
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

  private static int publish(Report report, Path out) throws IOException {
    System.out.print("\n" + report.write(out));
    System.err.println("Also as JSON, and with plots: " + out.resolve("report.html"));
    return report.tally().wrongAnswers() > 0 ? WRONG : 0;
  }
}
