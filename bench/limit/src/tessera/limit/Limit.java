package tessera.limit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The command. It starts the servers, offers each rate in turn, and prints a row of CSV for each.
 * It exits with 1 if the final check fails, and with 2 if it could not run.
 */
final class Limit {
  private static final int WRONG = 1;
  private static final int COULD_NOT_RUN = 2;

  /** No further rate is offered after one with such a p99. */
  private static final double SATURATED_MILLIS = 500;

  /** The followers and the watchers get so long to learn of the last edits. */
  private static final int CATCH_UP_SECONDS = 30;

  private final Options options;
  private final Layout layout;
  private final List<Planner> planners;
  private final List<ServerProcess> servers;
  private final List<Generator> generators = new ArrayList<>();

  private Limit(Options options) throws IOException {
    this.options = options;
    layout = new Layout(options.boards());
    planners = Planner.drawAll(layout);
    servers = ServerProcess.startAll(options);
    for (int i = 0; i < options.threads(); i++) {
      int thread = i;
      List<Planner> own =
          planners.stream().filter(planner -> planner.id() % options.threads() == thread).toList();
      generators.add(new Generator(layout, own, servers));
    }
    System.gc();
  }

  /** The first argument is a folder for the logs, and the others are the user's. */
  public static void main(String[] args) throws IOException, InterruptedException {
    haltOnFailure();
    Options options;
    try {
      options = Options.parse(Path.of(args[0]), List.of(args).subList(1, args.length));
    } catch (IllegalArgumentException | NoSuchElementException e) {
      System.err.println("limit: " + e + "; see bench/limit/README.md");
      System.exit(COULD_NOT_RUN);
      return;
    }
    if (options.cores().isEmpty()) {
      System.err.println("limit: the threads are not pinned, so the latencies are not the limit");
    }
    var limit = new Limit(options);
    limit.warmUp();
    limit.offerRates();
    FinalCheck check = limit.check();
    System.err.println(check.summary());
    System.exit(check.passed() ? 0 : WRONG); // The servers end when their input does.
  }

  static void haltOnFailure() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(COULD_NOT_RUN);
        });
  }

  /** Offers enough load to have the code compiled, but no more than the peak. */
  private void warmUp() throws IOException, InterruptedException {
    int fifthOfPeak = Layout.PEAK_RATE / 5 * layout.boards / Layout.PEAK_BOARDS;
    int rate = Math.clamp(Collections.max(options.rates()), fifthOfPeak, Layout.PEAK_RATE);
    if (options.warmupSeconds() > 0) {
      offer(rate / 4, options.warmupSeconds() / 2.0);
      offer(rate, options.warmupSeconds() / 2.0);
    }
  }

  private void offerRates() throws IOException, InterruptedException {
    System.out.println(
        "offered,applied,p50_ms,p99_ms,p999_ms,cpu_us,watchers_p99_ms,lateness_p99_ms");
    for (int rate : options.rates()) {
      Measurement step = offer(rate, options.seconds());
      System.out.printf(
          Locale.ROOT,
          "%s,%d,%.2f,%.2f,%.2f,%.0f,%.2f,%.2f%n",
          rate == Step.ONE_AT_A_TIME ? "lone" : rate,
          step.answered / options.seconds(),
          step.answers.millisAt(50),
          step.answers.millisAt(99),
          step.answers.millisAt(99.9),
          step.serverCpuNanos / 1e3 / step.answered,
          step.events.millisAt(99),
          step.lateness.millisAt(99));
      if (step.answers.millisAt(99) > SATURATED_MILLIS) {
        break;
      }
    }
  }

  private Measurement offer(int rate, double seconds) throws IOException, InterruptedException {
    for (ServerProcess server : servers) {
      server.expectRate(rate);
    }
    Step step = Step.startingNow(rate, seconds);
    var parts = new ArrayList<CompletableFuture<Measurement>>();
    for (int i = 0; i < generators.size(); i++) {
      Generator generator = generators.get(i);
      boolean sends = rate != Step.ONE_AT_A_TIME || i == 0;
      Supplier<Measurement> work = () -> sends ? generator.run(step) : generator.watch(step);
      int core = options.core(2 * Layout.SERVERS + i);
      Executor pinned = task -> Linux.startThread("generator", core, task);
      parts.add(CompletableFuture.supplyAsync(work, pinned));
    }
    var all = new Measurement();
    long cpuNanosBefore = serverCpuNanosAt(step.measuredNanos());
    all.serverCpuNanos = serverCpuNanosAt(step.endNanos()) - cpuNanosBefore;
    parts.forEach(part -> all.add(part.join()));
    return all;
  }

  private long serverCpuNanosAt(long nanos) throws InterruptedException {
    NANOSECONDS.sleep(nanos - System.nanoTime());
    return servers.stream().mapToLong(ServerProcess::cpuNanos).sum();
  }

  private FinalCheck check() throws IOException, InterruptedException {
    FinalCheck check = FinalCheck.of(layout, planners, generators, servers);
    for (int second = 0; second < CATCH_UP_SECONDS && !check.passed(); second++) {
      Thread.sleep(1_000);
      generators.forEach(generator -> generator.clients.receive(0));
      check = FinalCheck.of(layout, planners, generators, servers);
    }
    return check;
  }
}
