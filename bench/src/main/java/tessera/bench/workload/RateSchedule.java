package tessera.bench.workload;

import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * The factor by which some boards' rates are multiplied in each second, counted from the start of
 * the warm-up.
 */
public record RateSchedule(IntToDoubleFunction factorAt, double highestFactor, int rampSeconds) {
  /**
   * Returns a steady or stepped schedule. It begins with a ramp, because otherwise uncompiled code
   * would build a backlog that outlasts the warm-up.
   */
  public static RateSchedule of(Workload workload) {
    int warmup = workload.count("warmup");
    int restFrom = warmup - workload.count("rest");
    int rungSeconds = workload.count("rungSeconds");
    int burstFrom = warmup + workload.count("burstAt");
    int burstTo = burstFrom + workload.count("burstFor");
    double burst = burstTo > burstFrom ? workload.number("burstTimes") : 1;
    List<Double> rungs =
        workload.ladder().isEmpty()
            ? List.of(1.0)
            : workload.ladder().stream().map(rate -> rate / workload.number("rate")).toList();
    return new RateSchedule(
        second ->
            second >= restFrom && second < warmup
                ? 0
                : (second >= burstFrom && second < burstTo ? burst : 1)
                    * rungs.get(
                        Math.min(rungs.size() - 1, Math.max(0, second - warmup) / rungSeconds)),
        burst * rungs.stream().max(Double::compare).orElseThrow(),
        restFrom / 2);
  }

  /** Returns a schedule with no load until the fault, and the full load from then on. */
  public static RateSchedule ofCrowd(Workload workload) {
    int from = workload.count("warmup") + workload.count("faultAt");
    return new RateSchedule(second -> second < from ? 0 : 1, 1, 0);
  }

  /** Returns a schedule with a twentieth of the load, and with all of it during the fault. */
  public static RateSchedule duringFault(Workload workload) {
    int from = workload.count("warmup") + workload.count("faultAt");
    int to = from + workload.count("faultFor");
    return new RateSchedule(second -> second >= from && second < to ? 1 : 0.05, 1, 0);
  }
}
