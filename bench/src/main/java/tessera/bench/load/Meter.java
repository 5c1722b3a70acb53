package tessera.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.bench.report.Kind;
import tessera.bench.report.Second;
import tessera.bench.report.Tally;
import tessera.bench.workload.Workload;

/** One driver's measurements. Every wait is counted from when its edit was due. */
final class Meter implements Ledger.Judge {
  private final Tally tally = new Tally();
  private final Progress.Source progress;
  private final int warmupSeconds;
  private final int endSecond;
  private long startNanos;

  Meter(Workload workload, Progress.Source progress) {
    this.progress = progress;
    this.warmupSeconds = workload.count("warmup");
    this.endSecond = warmupSeconds + workload.count("seconds");
  }

  Tally tally() {
    return tally;
  }

  /** Returns when the load ends. */
  long start(long nanos) {
    startNanos = nanos;
    return nanos + SECONDS.toNanos(endSecond);
  }

  /** An edit counts as waiting for ever until it is confirmed. */
  void onDue(Kind kind, boolean bystander, long dueNanos, long nowNanos) {
    progress.onDue();
    Second second = tally.second(secondOf(dueNanos));
    second.waits().begin(1);
    second.bystanders().begin(bystander ? 1 : 0);
    second.lateness().add(nowNanos - dueNanos);
    if (counts(dueNanos)) {
      tally.waits(kind).begin(1);
      tally.waits(Kind.LATENESS).add(nowNanos - dueNanos);
    }
  }

  void onConfirmed(Kind kind, boolean bystander, long dueNanos, long nowNanos) {
    progress.onConfirmed(nowNanos - dueNanos);
    Second second = tally.second(secondOf(dueNanos));
    second.waits().end(nowNanos - dueNanos);
    if (bystander) {
      second.bystanders().end(nowNanos - dueNanos);
    }
    tally.second(secondOf(nowNanos)).onApplied();
    if (counts(dueNanos)) {
      tally.waits(kind).end(nowNanos - dueNanos);
    }
  }

  void onGivenUp(String reason) {
    tally.countGivenUp(reason);
  }

  @Override
  public void onSeen(long dueNanos, long seenNanos) {
    if (counts(dueNanos)) {
      tally.waits(Kind.WATCHERS).add(seenNanos - dueNanos);
    }
  }

  @Override
  public void onNeverSeen(long dueNanos, int watchers) {
    if (counts(dueNanos)) {
      tally.waits(Kind.WATCHERS).begin(watchers);
    }
  }

  @Override
  public void onWrong(String what) {
    progress.onWrong();
    tally.addWrong(what);
  }

  private boolean counts(long dueNanos) {
    return secondOf(dueNanos) >= warmupSeconds;
  }

  private int secondOf(long nanos) {
    return (int) NANOSECONDS.toSeconds(nanos - startNanos);
  }
}
