package tessera.bench.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The pace of a greedy subject, which comes on top of the usual load. What is too much depends on
 * the machine, so it finds out in the warm-up, by offering a little more each second than was
 * confirmed in the one before. It is then silent until the fault, when it brings the whole load to
 * a multiple of the best rate that it has seen.
 */
public final class Surge {
  private static final double CLIMB_TIMES = 1.2;
  private static final double LEAST_FACTOR = 0.1;

  /** Long enough that a backlog's draining does not pass for a rate. */
  private static final int BEST_SECONDS = 5;

  /** The last of the warm-up, so that the calm begins with no backlog. */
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

  /** Of the usual rate, which is also that of the greedy subject's boards. */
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

  /** The highest mean of a few seconds on end. */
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

  /** A driver steps over silence until it ends, so it ends with the run. */
  private boolean isSilent(int second) {
    return second < fromSecond
        ? second >= settlingSecond
        : second >= toSecond && second < endSecond;
  }

  /** Told after each second how many edits were confirmed in it. The best rate may yet rise. */
  public void onSecond(long confirmed) {
    applied[seconds++] = confirmed;
    double total = seconds < settlingSecond ? CLIMB_TIMES * confirmed : times * bestRate(applied);
    double wanted = total / usualRate - Math.min(1, (double) seconds / Math.max(1, rampSeconds));
    factor = wanted > LEAST_FACTOR ? wanted : LEAST_FACTOR;
  }
}
