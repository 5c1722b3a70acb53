package tessera.bench.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The rate schedule of a greedy subject, whose load is added to the usual load. The cluster's
 * capacity depends on the machine, so it is measured in the warm-up, by offering a little more each
 * second than was confirmed in the previous one. The subject is then silent until the fault, when
 * it raises the total load to a multiple of the best rate measured.
 */
public final class Surge {
  private static final double CLIMB_TIMES = 1.2;
  private static final double LEAST_FACTOR = 0.1;

  /**
   * The averaging window, which is long enough that a draining backlog is not mistaken for
   * sustained throughput.
   */
  private static final int BEST_SECONDS = 5;

  /**
   * The subject is silent for the last seconds of the warm-up, so that the baseline period starts
   * with no backlog.
   */
  private static final int SETTLING_SECONDS = 5;

  private final double usualRate;
  private final double times;
  private final long[] applied;
  private final int rampSeconds;
  private final int settlingSecond;
  private final int fromSecond;
  private final int toSecond;
  private final int endSecond;
  private int seconds;

  /**
   * The current rate as a multiple of the usual rate, which is also the base rate of the greedy
   * subject's boards.
   */
  private volatile double factor = LEAST_FACTOR;

  public Surge(Workload workload, double usualRate) {
    int warmup = workload.count("warmup");
    this.usualRate = usualRate;
    this.times = workload.number("surgeTimes");
    this.rampSeconds = RateSchedule.of(workload).rampSeconds();
    this.settlingSecond = warmup - SETTLING_SECONDS;
    this.fromSecond = warmup + workload.count("faultAt");
    this.toSecond = fromSecond + workload.count("faultFor");
    this.endSecond = warmup + workload.count("seconds");
    this.applied = new long[endSecond];
  }

  /** Returns the highest mean over a few consecutive seconds. */
  public static double bestRate(long[] appliedBySecond) {
    return IntStream.rangeClosed(0, appliedBySecond.length - BEST_SECONDS)
            .mapToDouble(from -> Arrays.stream(appliedBySecond, from, from + BEST_SECONDS).sum())
            .max()
            .orElse(Double.NaN)
        / BEST_SECONDS;
  }

  public RateSchedule pace() {
    return new RateSchedule(second -> isSilent(second) ? 0 : factor, 1, 0);
  }

  /**
   * Whether the subject is silent. Silence must end with the run, because a driver skips ahead
   * until it ends.
   */
  private boolean isSilent(int second) {
    return second < fromSecond
        ? second >= settlingSecond
        : second >= toSecond && second < endSecond;
  }

  /**
   * Is called after each second with the number of edits confirmed in it. The best rate may still
   * rise.
   */
  public void onSecond(long confirmed) {
    applied[seconds++] = confirmed;
    double total = seconds < settlingSecond ? CLIMB_TIMES * confirmed : times * bestRate(applied);
    double wanted = total / usualRate - Math.min(1, (double) seconds / Math.max(1, rampSeconds));
    factor = wanted > LEAST_FACTOR ? wanted : LEAST_FACTOR;
  }
}
