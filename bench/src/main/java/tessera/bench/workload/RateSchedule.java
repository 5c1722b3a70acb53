package tessera.bench.workload;

import java.util.List;
import java.util.function.IntToDoubleFunction;

/** How much of their rates some boards are offered, second by second from the warm-up's start. */
public record RateSchedule(IntToDoubleFunction factorAt, double highestFactor, int rampSeconds) {
  /** Steady or up a ladder. Rises at first, or cold code would build a backlog that outlasts it. */
  public static RateSchedule of(Workload workload) {
    int warmup = workload.count("warmup");
    int restFrom = warmup - workload.count("rest");
    int rungSeconds = workload.count("rungSeconds");
    List<Double> rungs =
        workload.ladder().isEmpty()
            ? List.of(1.0)
            : workload.ladder().stream().map(rate -> rate / workload.number("rate")).toList();
    return new RateSchedule(
        second ->
            second >= restFrom && second < warmup
                ? 0
                : rungs.get(Math.min(rungs.size() - 1, Math.max(0, second - warmup) / rungSeconds)),
        rungs.stream().max(Double::compare).orElseThrow(),
        restFrom / 2);
  }

  /** Nothing, and then everything at once. */
  public static RateSchedule ofCrowd(Workload workload) {
    int from = workload.count("warmup") + workload.count("faultAt");
    return new RateSchedule(second -> second < from ? 0 : 1, 1, 0);
  }
}
