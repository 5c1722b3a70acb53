package tessera.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tessera.bench.workload.FaultKind;
import tessera.bench.workload.Requirement;
import tessera.bench.workload.Surge;

/**
 * Checks a run against its workload's requirements. A value that could not be measured counts as a
 * failure.
 */
public final class RequirementChecks {
  /**
   * After a fault, p99 has recovered once it stays within this multiple of its baseline for {@code
   * BACK_SECONDS}.
   */
  private static final int BACK_TIMES = 2;

  private static final int BACK_SECONDS = 3;

  /**
   * The start of a surge is excluded, because a server deliberately takes over a second to
   * distinguish overload from a burst.
   */
  private static final int ONSET_SECONDS = 2;

  private static final int GOODPUT_SECONDS = 5;

  private static final String VIEWS = "views_installed_total";

  /** One limit, and the figure that was measured against it. */
  public record Finding(Requirement must, double limit, double figure) {
    public boolean held() {
      return must.isLowerBound() ? figure >= limit : figure <= limit;
    }

    String line() {
      return Text.format(
          "%-6s %s: %s, at %s %s",
          held() ? "held" : "MISSED",
          must.description,
          Double.isNaN(figure) ? "not measured" : Text.millis(figure),
          must.isLowerBound() ? "least" : "most",
          Text.format(limit == Math.rint(limit) ? "%,.0f" : "%s", limit));
    }
  }

  private final Report report;
  private final Series series;
  private final int end;
  private final Fault first;
  private final Fault last;

  private RequirementChecks(Report report) {
    List<Fault> faults = report.faults();
    this.report = report;
    this.series = report.observed().series();
    this.end = report.setup().seconds("seconds");
    this.first = faults.isEmpty() ? burstOrWholeRun(report.setup()) : faults.get(0);
    this.last = faults.isEmpty() ? first : faults.get(faults.size() - 1);
  }

  private static Fault burstOrWholeRun(Setup setup) {
    return hasBurst(setup)
        ? new Fault("", FaultKind.NONE, setup.seconds("burstAt"), setup.seconds("burstFor"))
        : new Fault("", FaultKind.NONE, 0, setup.seconds("seconds"));
  }

  private static boolean hasBurst(Setup setup) {
    return setup.workload().containsKey("burstFor") && setup.seconds("burstFor") > 0;
  }

  public static List<Finding> of(Report report) {
    Setup setup = report.setup();
    var musts = new RequirementChecks(report);
    return Arrays.stream(Requirement.values())
        .filter(must -> setup.workload().containsKey(must.setting()))
        .map(must -> new Finding(must, setup.number(must.setting()), musts.measure(must)))
        .toList();
  }

  /** Describes the baseline against which the ratios are computed. */
  static Optional<String> calmLine(Report report) {
    return Optional.of(new RequirementChecks(report))
        .filter(musts -> musts.first.atSecond() > 1)
        .map(musts -> "calm p99 " + Text.millis(musts.calm().waits().millisAt(99)) + " ms");
  }

  /** Sums up what the faults cost, and shows whether the generator kept up meanwhile. */
  static Optional<String> recoveryLine(Report report) {
    return Optional.of(new RequirementChecks(report))
        .filter(musts -> musts.first.harm().hasVictim() || hasBurst(report.setup()))
        .filter(musts -> !Double.isNaN(musts.worstGoodput())) // The run ended too soon to tell.
        .map(
            musts ->
                Text.format(
                    "worst %d s %,.0f/s (%.0f%%), longest wait %s ms, calm %s s after the fault's"
                        + " end; %,.0f views; generator late by up to %s ms",
                    GOODPUT_SECONDS,
                    musts.worstGoodput(),
                    musts.measure(Requirement.GOODPUT_PERCENT),
                    Text.millis(musts.measure(Requirement.LONGEST_WAIT_MS)),
                    Text.millis(musts.measure(Requirement.P99_BACK_SECONDS)),
                    musts.measure(Requirement.VIEWS),
                    Text.millis(report.between(0, musts.end).lateness().millisAt(100))));
  }

  /** Returns the lowest rate of confirmed edits in any few seconds of a burst, or after a fault. */
  private double worstGoodput() {
    int until = first.harm() == FaultKind.NONE ? first.endSecond() : end;
    return IntStream.rangeClosed(first.atSecond(), until - GOODPUT_SECONDS)
        .mapToDouble(second -> report.between(second, second + GOODPUT_SECONDS).applied())
        .map(applied -> applied / GOODPUT_SECONDS)
        .min()
        .orElse(Double.NaN);
  }

  static Optional<String> surgeLine(Report report) {
    return Optional.of(new RequirementChecks(report))
        .filter(musts -> musts.first.harm() == FaultKind.SURGE)
        .map(
            musts ->
                Text.format(
                    "best rate %,.0f/s; in the surge %,.0f/s due, %,.0f confirmed, %,.0f refused",
                    musts.bestRate(),
                    musts.perSecond(second -> second.waits().count()),
                    musts.perSecond(Second::applied),
                    musts.perSecond(second -> second.refusals().count())));
  }

  /**
   * Returns the best rate up to the end of the surge. Later seconds are excluded, since a backlog
   * may then drain with no competing work.
   */
  private double bestRate() {
    return Surge.bestRate(
        report.tally().timeline().stream()
            .limit((long) report.setup().seconds("warmup") + first.endSecond())
            .mapToLong(Second::applied)
            .toArray());
  }

  /** Returns the rate of a count during the first fault. */
  private double perSecond(ToLongFunction<Second> count) {
    return count.applyAsLong(report.between(first.atSecond(), first.endSecond()))
        / (double) first.forSeconds();
  }

  private Second afterOnset() {
    return report.between(first.atSecond() + ONSET_SECONDS, first.endSecond());
  }

  private double measure(Requirement must) {
    return switch (must) {
      case CONFIRMED_PERCENT -> 100 * perSecond(Second::applied) / bestRate();
      case REFUSALS_P99_MS -> afterOnset().refusals().millisAt(99);
      case MODEST_P99_MS -> afterOnset().bystanders().millisAt(99);
      case GOODPUT_PERCENT -> 100 * worstGoodput() / report.offeredPerSecond();
      case LONGEST_WAIT_MS -> report.between(0, end).waits().millisAt(100);
      case P99_TIMES -> timesCalm(Second::waits);
      case BYSTANDERS_P99_TIMES -> timesCalm(Second::bystanders);
      case P99_BACK_SECONDS -> secondsUntil(last.endSecond(), BACK_SECONDS, this::isCalm);
      case VIEWS -> series.sum(VIEWS, first.atSecond(), end);
      case FOLLOWED_BOARDS_IN_NEW_VIEWS -> after(Observed.Aftermath::followedBoardsInNewViews);
      case VIEWS_PER_SEQUENCED_BOARD ->
          series.sum(VIEWS, first.atSecond(), end) / after(Observed.Aftermath::sequencedReplicas);
      case LATER_VIEWS_PERCENT -> laterViewsPercent();
      case FLUSH_DATAGRAMS_PER_BOARD -> extraPerBoard("datagrams_sent_total");
      case FLUSH_SYNCS_PER_BOARD -> extraPerBoard("log_syncs_total");
      case UNSTABLE_MIB -> series.max("unstable_bytes", 0, end) / (1 << 20);
      case SENT_BYTES_TIMES -> sentBytesTimesCalm();
      case WHOLE_AGAIN_SECONDS -> after(Observed.Aftermath::wholeAgainSeconds);
      case SPREAD_SECONDS -> secondsUntil(first.atSecond(), BACK_SECONDS, this::isSpread) + 1;
      case MEDIAN_FLOORS ->
          report.between(0, end).waits().millisAt(50) / report.floor().edit().millisAt(50);
      case P99_MS -> worst(99, Kind.QUIET, Kind.BUSY);
      case P999_MS -> worst(99.9, Kind.QUIET, Kind.BUSY);
      case MOVES_P99_MS -> worst(99, Kind.MOVES);
      case WATCHERS_P99_MS -> worst(99, Kind.WATCHERS);
      case CPU_MICROS -> Optional.ofNullable(report.serverCpuMicrosPerEdit()).orElse(Double.NaN);
      case RESIDENT_MIB ->
          Optional.ofNullable(report.observed().processes())
              .map(processes -> processes.residentBytes() / (double) (1 << 20))
              .orElse(Double.NaN);
      case HIGHEST_RATE -> RateSteps.highestRate(report);
    };
  }

  /**
   * Returns the baseline period. It excludes the last second before the fault, whose edits may
   * still be in flight when it starts.
   */
  private Second calm() {
    return report.between(0, first.atSecond() - 1);
  }

  /**
   * Returns the baseline p99, or NaN if the cluster was already struggling, because any fault would
   * then look harmless.
   */
  private double calmP99(Function<Second, LatencyHistogram> whose) {
    double p99 = whose.apply(calm()).millisAt(99);
    return p99 < report.setup().number("limitMillis") ? p99 : Double.NaN;
  }

  /**
   * Returns p99 as a multiple of its baseline. For a wiped server it measures from the restart
   * until it has caught up, which is when it adds load.
   */
  private double timesCalm(Function<Second, LatencyHistogram> whose) {
    int from = first.atSecond();
    int to = last.endSecond();
    if (last.harm() == FaultKind.WIPE) {
      from = to;
      to = (int) Math.min(end, from + Math.ceil(after(Observed.Aftermath::wholeAgainSeconds)));
    }
    return whose.apply(report.between(from, to)).millisAt(99) / calmP99(whose);
  }

  private boolean isCalm(int second) {
    return report.between(second, second + 1).waits().millisAt(99)
        <= BACK_TIMES * calmP99(Second::waits);
  }

  /** Whether no server has more than twice its share of the ordering tokens, in whole tokens. */
  private boolean isSpread(int second) {
    double tokens = series.sum(Series.CROWD_TOKENS, second, second + 1);
    return series.max(Series.CROWD_TOKENS, second, second + 1)
        <= Math.ceil(2 * tokens / report.setup().servers());
  }

  private double secondsUntil(int from, int lasting, IntPredicate holds) {
    return IntStream.rangeClosed(from, end - lasting)
        .filter(second -> IntStream.range(second, second + lasting).allMatch(holds))
        .mapToDouble(second -> second - from)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private double laterViewsPercent() {
    int second = first.atSecond() + report.setup().seconds("faultEvery");
    return 100 * series.sum(VIEWS, second, end) / series.sum(VIEWS, first.atSecond(), second);
  }

  /**
   * Returns a metric's growth above its baseline rate, per board. Under load, the noise in that
   * rate is far more than one per board.
   */
  private double extraPerBoard(String metric) {
    int at = first.atSecond();
    double usual = series.sum(metric, 0, at) / at * (end - at);
    return (series.sum(metric, at, end) - usual) / after(Observed.Aftermath::sequencedBoards);
  }

  private double sentBytesTimesCalm() {
    return series.of("sent_bytes_total").values().stream()
        .mapToDouble(
            sent ->
                Series.between(sent, first.atSecond(), end).max().orElse(Double.NaN)
                    / Series.between(sent, 0, first.atSecond()).average().orElse(Double.NaN))
        .max()
        .orElse(Double.NaN);
  }

  private double worst(double percentile, Kind... kinds) {
    return Arrays.stream(kinds)
        .map(report.tally()::waits)
        .filter(waits -> waits.count() > 0)
        .mapToDouble(waits -> waits.millisAt(percentile))
        .max()
        .orElse(Double.NaN);
  }

  private double after(Function<Observed.Aftermath, Number> figure) {
    Observed.Aftermath aftermath = report.observed().aftermath();
    return aftermath == null ? Double.NaN : figure.apply(aftermath).doubleValue();
  }
}
