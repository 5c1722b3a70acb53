package tessera.bench.report;

import static tessera.bench.report.Text.format;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tessera.bench.report.RunLog.Counts;
import tessera.bench.workload.Surge;

/** The figures of each phase of a run on a fleet, beside the limits that they must keep. */
public final class PhaseTable {
  private static final String ROW =
      "%-12s %4s %9s %8s %7s %11s %11s %11s %7s %7s %8s %6s %6s %6s %6s %5s %5s%n";
  private static final int MAX_MAKING_SECONDS = 120;

  /** The best rate is sought from this long before a burst until its end. */
  private static final int BEFORE_BURST_SECONDS = 10;

  /** A figure that could not be measured is NaN, and misses its limit. */
  private record Limit(String what, double value, double most) {
    boolean held() {
      return value <= most;
    }

    String text() {
      return format("%s %s %s %s", what, number(value), held() ? "<=" : "MISSES", number(most));
    }
  }

  private final RunLog log;
  private final List<Phase> phases;

  public PhaseTable(RunLog log, List<Phase> phases) {
    this.log = log;
    this.phases = phases;
  }

  public boolean sawWrongAnswer() {
    return log.fact("wrong").getSum() > 0;
  }

  public boolean allHeld() {
    return setUpLimits().stream().allMatch(Limit::held)
        && phases.stream().flatMap(phase -> limits(phase).stream()).allMatch(Limit::held);
  }

  public String text() {
    var text = new StringBuilder(heading());
    text.append(
        format(
            ROW,
            "phase",
            "s",
            "offered/s",
            "appl./s",
            "never",
            "quiet ms",
            "busy ms",
            "moves ms",
            "longest",
            "backlog",
            "resends",
            "conns",
            "views",
            "dgrams",
            "cpu us",
            "seen%",
            "late%"));
    phases.forEach(phase -> text.append(row(phase)));
    text.append('\n').append(verdict("set-up", setUpLimits()));
    phases.forEach(phase -> text.append(verdict(phase.name(), limits(phase))));
    return text.toString();
  }

  private String heading() {
    return format(
        "%.0f servers, %d of %.0f load machines (%.0f finished, the latest joined %.0f s late)%n"
            + "%.0f wrong answers; %.0f of %.0f boards were compared at the end%n"
            + "The floor for one edit, over the load machines: p50 %.1f to %.1f ms, p99 %.1f to %.1f ms%n%n",
        log.fact("servers").getMax(),
        log.fact("part").getCount(),
        log.fact("parts").getMax(),
        log.fact("finished").getSum(),
        log.fact("lateStart").getMax(),
        log.fact("wrong").getSum(),
        log.fact("checked").getSum(),
        log.fact("boards").getSum(),
        log.fact("floor50").getMin(),
        log.fact("floor50").getMax(),
        log.fact("floor99").getMin(),
        log.fact("floor99").getMax());
  }

  private String row(Phase phase) {
    Counts counts = log.between(phase.from(), phase.to());
    return format(
        ROW,
        phase.name(),
        phase.seconds(),
        number(counts.offered() / phase.seconds()),
        number(counts.get("applied") / phase.seconds()),
        number(counts.unconfirmed()),
        percentiles(counts, Kind.QUIET),
        percentiles(counts, Kind.BUSY),
        percentiles(counts, Kind.MOVES),
        number(counts.longestMillis()),
        number(log.backlogSeconds(phase.from(), phase.to())),
        number(counts.get("resends")),
        number(counts.get("connections")),
        number(counts.get("views")),
        number(counts.get("datagrams") / counts.get("applied")),
        number(counts.get("cpuMicros") / counts.get("applied")),
        number(seenPercent(phase, counts)),
        number(100 * counts.get("late") / counts.offered()));
  }

  /** Returns the share of all servers' time in the phase that scrapes cover. */
  private double seenPercent(Phase phase, Counts counts) {
    return counts.get("scrapedMillis") / 10 / phase.seconds() / log.fact("servers").getMax();
  }

  private List<Limit> setUpLimits() {
    boolean made = log.fact("boards").getMin() > 0;
    double seconds = log.fact("madeTo").getMax() - log.fact("madeFrom").getMin();
    return List.of(
        new Limit("missing parts", log.fact("parts").getMax() - log.fact("part").getCount(), 0),
        new Limit("s to make the boards", made ? seconds : Double.NaN, MAX_MAKING_SECONDS));
  }

  private List<Limit> limits(Phase phase) {
    Counts counts = log.between(phase.from(), phase.to());
    // The servers' counters prove nothing unless nearly all of them were read.
    double ifSeen = seenPercent(phase, counts) >= 95 ? 1 : Double.NaN;
    var views = new Limit("views", ifSeen * counts.get("views"), 0);
    double longest = counts.unconfirmed() > 0 ? Double.POSITIVE_INFINITY : counts.longestMillis();
    double backlog =
        counts.offered() > 0 ? log.backlogSeconds(phase.from(), phase.to()) : Double.NaN;
    return switch (phase.kind()) {
      case "calm" -> {
        var limits = new ArrayList<>(latencyLimits(counts));
        limits.add(new Limit("never applied", counts.unconfirmed(), 0));
        limits.add(views);
        limits.add(
            new Limit("datagrams", ifSeen * counts.get("datagrams") / counts.get("applied"), 6));
        yield limits;
      }
      case "kill", "pause" -> List.of(new Limit("longest ms", longest, 1_000));
      case "loss" -> List.of(views);
      case "zone" -> List.of(new Limit("longest ms", longest, 3_000));
      // A board that waits for the zone, or for an operator, has a backlog beyond the phase's end.
      case "away" -> List.of(new Limit("backlog s", backlog, (double) phase.seconds()));
      case "restart" -> List.of(new Limit("backlog s", backlog, 60));
      case "burst" -> List.of(new Limit("% below the best rate", belowBest(phase, counts), 20));
      case "recovered" -> latencyLimits(counts);
      default -> List.of();
    };
  }

  private static List<Limit> latencyLimits(Counts counts) {
    return List.of(
        new Limit("quiet p99", counts.millisAt(Kind.QUIET, 99), 50),
        new Limit("busy p99", counts.millisAt(Kind.BUSY, 99), 75),
        new Limit("moves p99", counts.millisAt(Kind.MOVES, 99), 150));
  }

  private double belowBest(Phase phase, Counts counts) {
    long[] applied =
        LongStream.range(phase.from() - BEFORE_BURST_SECONDS, phase.to())
            .map(second -> (long) log.between(second, second + 1).get("applied"))
            .toArray();
    return 100 * (1 - counts.get("applied") / phase.seconds() / Surge.bestRate(applied));
  }

  private static String verdict(String name, List<Limit> limits) {
    return limits.isEmpty()
        ? ""
        : format(
            "%-12s %-6s %s%n",
            name,
            limits.stream().allMatch(Limit::held) ? "held" : "MISSED",
            limits.stream().map(Limit::text).collect(Collectors.joining("; ")));
  }

  private static String percentiles(Counts counts, Kind kind) {
    return number(counts.millisAt(kind, 50)) + "/" + number(counts.millisAt(kind, 99));
  }

  private static String number(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "-" : "inf";
    }
    return format(Math.abs(value) < 10 && value != Math.rint(value) ? "%.1f" : "%.0f", value);
  }
}
