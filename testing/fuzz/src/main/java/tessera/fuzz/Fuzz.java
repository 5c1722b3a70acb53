package tessera.fuzz;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code ./tessera fuzz} command. */
@Command(
    name = "tessera fuzz",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Fuzzes the decoders with Jazzer.",
      "An input that breaks one is put in testing/fuzz/findings, where the tests replay it from then on."
    })
public final class Fuzz implements Callable<Integer> {
  private static final String ROW = "%-16s %12s %12s %6s %8s  %s%n";

  @Parameters(
      paramLabel = "TARGET",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Targets> targets = List.of(Targets.values());

  @Option(names = "--inputs", description = "How many each target gets.")
  private long inputs = 10_000_000;

  @Option(names = "--jobs", description = "How many targets run at once, on a core each.")
  private int jobs = Math.min(4, Runtime.getRuntime().availableProcessors());

  private final Path root =
      Path.of(System.getProperty("tessera.launcher", "tessera"))
          .toAbsolutePath()
          .resolveSibling("");

  public static void main(String[] args) {
    Driver.silenceLogs();
    System.exit(new CommandLine(new Fuzz()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    System.out.printf(ROW, "target", "inputs", "taken", "edges", "seconds", "");
    ExecutorService cores = Executors.newFixedThreadPool(jobs);
    List<Future<Boolean>> runs =
        targets.stream().map(target -> cores.submit(() -> isClean(target))).toList();
    boolean allClean = true;
    for (Future<Boolean> run : runs) {
      allClean &= run.get();
    }
    return allClean ? 0 : 1;
  }

  private boolean isClean(Targets target) throws IOException, InterruptedException {
    var run =
        new JazzerRun(
            target,
            inputs,
            root.resolve("target/fuzz/" + target),
            root.resolve("testing/fuzz/findings/" + target));
    JazzerRun.Result result = run.execute();
    System.out.printf(
        ROW,
        target,
        grouped(result.inputs()),
        grouped(result.taken()),
        grouped(result.edges()),
        grouped(result.time().toSeconds()),
        result.isClean() ? "clean" : "BROKEN: see " + run.log());
    return result.isClean();
  }

  private static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }
}
