package tessera.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.stream.Stream;
import tessera.bench.report.CounterLog;
import tessera.bench.report.Kind;
import tessera.bench.report.LatencyHistogram;
import tessera.bench.report.RunCounts;
import tessera.bench.report.Second;
import tessera.bench.workload.Workload;

/**
 * Records one driver's latencies. Each is measured from when the edit was due, which avoids
 * coordinated omission.
 */
final class LatencyRecorder implements OrderChecker.Listener {
  private final RunCounts tally = new RunCounts();
  private final LatencyHistogram[][] countedAndNot = {byKind(tally), byKind(new RunCounts())};
  private final Progress.Source progress;
  private final CounterLog log;
  private final int warmupSeconds;
  private final int endSecond;
  private long startNanos;

  LatencyRecorder(Workload workload, Progress.Source progress, CounterLog log) {
    this.log = log;
    this.progress = progress;
    this.warmupSeconds = workload.count("warmup");
    this.endSecond = warmupSeconds + workload.count("seconds");
    tally.second(endSecond); // Allocate before the load starts.
  }

  private static LatencyHistogram[] byKind(RunCounts tally) {
    return Stream.of(Kind.values()).map(tally::waits).toArray(LatencyHistogram[]::new);
  }

  RunCounts tally() {
    return tally;
  }

  /** Returns when the load ends. */
  long start(long nanos) {
    startNanos = nanos;
    return nanos + SECONDS.toNanos(endSecond);
  }

  /** Records that an edit is due. Its latency counts as infinite until it is confirmed. */
  void onDue(Kind kind, boolean bystander, long dueNanos, long nowNanos) {
    progress.onDue();
    log.onDue(kind, dueNanos, nowNanos);
    Second second = tally.second(secondOf(dueNanos));
    second.waits().begin(1);
    second.moves().begin(kind == Kind.MOVES ? 1 : 0);
    second.bystanders().begin(bystander ? 1 : 0);
    second.lateness().add(nowNanos - dueNanos);
    waits(kind, dueNanos).begin(1);
    waits(Kind.LATENESS, dueNanos).add(nowNanos - dueNanos);
  }

  void onConfirmed(
      Kind kind, List<OperationMix.Part> parts, boolean bystander, long dueNanos, long nowNanos) {
    progress.onConfirmed(nowNanos - dueNanos, parts);
    log.onConfirmed(kind, dueNanos, nowNanos);
    Second second = tally.second(secondOf(dueNanos));
    second.waits().end(nowNanos - dueNanos);
    if (kind == Kind.MOVES) {
      second.moves().end(nowNanos - dueNanos);
    }
    if (bystander) {
      second.bystanders().end(nowNanos - dueNanos);
    }
    tally.second(secondOf(nowNanos)).onApplied();
    waits(kind, dueNanos).end(nowNanos - dueNanos);
  }

  void onOverloaded(long dueNanos, long nowNanos) {
    tally.second(secondOf(dueNanos)).refusals().add(nowNanos - dueNanos);
  }

  void onGivenUp(String reason, long dueNanos) {
    progress.onGivenUp(reason.equals("overloaded"));
    log.onFailed(dueNanos);
    tally.countGivenUp(reason);
  }

  @Override
  public void onSeen(long dueNanos, long seenNanos) {
    waits(Kind.WATCHERS, dueNanos).add(seenNanos - dueNanos);
  }

  @Override
  public void onNeverSeen(long dueNanos, int watchers) {
    waits(Kind.WATCHERS, dueNanos).begin(watchers);
  }

  @Override
  public void onWrong(String what) {
    progress.onWrong();
    log.onWrong();
    tally.addWrong(what);
  }

  /**
   * Selects the histogram without a branch. A branch first taken at the end of the warm-up would
   * make the JIT deoptimise the generator's hottest code just as measurement starts.
   */
  private LatencyHistogram waits(Kind kind, long dueNanos) {
    return countedAndNot[(secondOf(dueNanos) - warmupSeconds) >>> 31][kind.ordinal()];
  }

  private int secondOf(long nanos) {
    return (int) NANOSECONDS.toSeconds(nanos - startNanos);
  }
}
