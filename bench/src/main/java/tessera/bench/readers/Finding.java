package tessera.bench.readers;

import java.util.Locale;
import tessera.bench.report.LatencyHistogram;

/** The waits of one step, and what went wrong in it. Any thread may add to it. */
final class Finding {
  private final LatencyHistogram waits = new LatencyHistogram();
  private String remark = "";
  private String firstFailure = "";
  private String firstWrong = "";
  private int failures;

  synchronized void onAnswer(long nanos) {
    waits.add(Math.max(0, nanos));
  }

  /** A request that fails counts as slower than all the others. */
  synchronized void onFailure(Throwable cause) {
    waits.begin(1);
    firstFailure = failures++ == 0 ? String.valueOf(cause.getMessage()) : firstFailure;
  }

  synchronized void require(boolean holds, String wrong) {
    firstWrong = holds || isWrong() ? firstWrong : wrong;
  }

  synchronized void remark(String pattern, Object... values) {
    remark += " " + String.format(Locale.ROOT, pattern, values);
  }

  synchronized boolean isWrong() {
    return !firstWrong.isEmpty();
  }

  /** A step that has a limit misses it if nothing was timed. */
  synchronized boolean isWithin(double limitMillis) {
    return Double.isInfinite(limitMillis) || waits.millisAt(99) <= limitMillis;
  }

  @Override
  public synchronized String toString() {
    String times =
        waits.count() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                " n %d, p50/p99/longest %.0f/%.0f/%.0f ms;",
                waits.count(),
                waits.millisAt(50),
                waits.millisAt(99),
                waits.millisAt(100));
    return times
        + remark
        + (failures == 0 ? "" : " " + failures + " failed: " + firstFailure)
        + (isWrong() ? " WRONG: " + firstWrong : "");
  }
}
