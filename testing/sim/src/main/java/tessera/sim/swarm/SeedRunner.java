package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tessera.sim.world.RarePath;

/** Runs many seeds on several threads, and aggregates their coverage of rare paths. */
public final class SeedRunner {
  private final int maxFailures;
  private final Consumer<SeedRun> onFailure;
  private final List<SeedRun> failures = new ArrayList<>();
  private final Map<String, Long> totals = new TreeMap<>();
  private final Map<String, Long> seedsReaching = new TreeMap<>();
  private long seeds;
  private long simulatedNanos;

  /** The sum of the seeds' digests. A change that alters no behaviour leaves it as it was. */
  private long digest;

  /** Creates a runner that starts no more seeds once the given number have failed. */
  public SeedRunner(int maxFailures, Consumer<SeedRun> onFailure) {
    this.maxFailures = maxFailures;
    this.onFailure = onFailure;
  }

  /** Runs the seeds from {@code first} to {@code last}, both included, and waits. */
  public void run(long first, long last, int threads)
      throws InterruptedException, ExecutionException {
    var next = new AtomicLong(first);
    Callable<Long> worker =
        () -> {
          long seed = next.getAndIncrement();
          while (seed <= last && add(SeedRun.of(seed, null))) {
            seed = next.getAndIncrement();
          }
          return seed;
        };
    var pool = Executors.newFixedThreadPool(threads);
    try {
      for (var done : pool.invokeAll(Collections.nCopies(threads, worker))) {
        done.get();
      }
    } finally {
      pool.shutdownNow();
    }
  }

  /** Returns whether to go on. */
  public synchronized boolean add(SeedRun run) {
    seeds++;
    simulatedNanos += run.simulatedNanos();
    digest += run.digest();
    run.counts()
        .forEach(
            (counter, count) -> {
              totals.merge(counter, count, Long::sum);
              seedsReaching.merge(counter, Math.min(count, 1), Long::sum);
            });
    if (run.failure() != null && failures.size() < maxFailures) {
      failures.add(run);
      onFailure.accept(run);
    }
    return failures.size() < maxFailures;
  }

  public synchronized List<SeedRun> failures() {
    return List.copyOf(failures);
  }

  public synchronized long seedsReaching(RarePath path) {
    return seedsReaching.getOrDefault(path.counter(), 0L);
  }

  /** A table of the rare paths, or of every counter there is. */
  public synchronized String summary(boolean allCounters) {
    Collection<String> counters =
        allCounters
            ? totals.keySet()
            : Arrays.stream(RarePath.values()).map(RarePath::counter).toList();
    var table =
        new StringBuilder(String.format(Locale.ROOT, "%-44s %14s %9s%n", "path", "times", "seeds"));
    for (String counter : counters) {
      table.append(
          String.format(
              Locale.ROOT,
              "%-44s %,14d %8.2f%%%n",
              counter,
              totals.getOrDefault(counter, 0L),
              100.0 * seedsReaching.getOrDefault(counter, 0L) / seeds));
    }
    return table + tally();
  }

  /** One line about the seeds that have ended. */
  public synchronized String tally() {
    return String.format(
        Locale.ROOT,
        "%,d seeds, %,d failed, digest %016x, %,d s simulated",
        seeds,
        failures.size(),
        digest,
        simulatedNanos / SECONDS);
  }
}
