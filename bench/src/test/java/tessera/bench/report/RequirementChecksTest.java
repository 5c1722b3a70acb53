package tessera.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.report.Observed.Aftermath;
import tessera.bench.workload.Requirement;
import tessera.bench.workload.Workload;

/** Made-up runs of the named workloads, whose faults start at second 20. */
final class RequirementChecksTest {
  private final Series series = new Series();
  private @Nullable Aftermath aftermath;

  @Test
  void aPauseIsJudgedByItsViewsAndItsLongestWait() throws IOException {
    metric("views_installed_total", "s1", second -> second == 20 || second == 30 ? 250 : 0);
    aftermath = new Aftermath(50, 250, 1, 1);

    Report run = run("pause", second -> second == 20 ? 1_200 : 2);

    assertFinding(run, Requirement.VIEWS_PER_SEQUENCED_BOARD, 2, true);
    assertFinding(run, Requirement.FOLLOWED_BOARDS_IN_NEW_VIEWS, 1, false);
    assertFinding(run, Requirement.LONGEST_WAIT_MS, 1_200, false);
  }

  @Test
  void laterPausesAreHeldAgainstTheFirst() throws IOException {
    metric("views_installed_total", "s1", second -> second == 29 ? 100 : second == 30 ? 2 : 0);

    assertFinding(run("flap", second -> 2), Requirement.LATER_VIEWS_PERCENT, 2, false);
  }

  @Test
  void eachServersBytesAreHeldAgainstItsOwnCalmAndOneGoodSecondIsNoRecovery() throws IOException {
    metric("sent_bytes_total", "s1", second -> 1_000);
    metric("sent_bytes_total", "s2", second -> second == 23 ? 250 : 100);

    Report run = run("loss-burst", second -> second == 21 || second == 24 ? 50 : 2);

    assertFinding(run, Requirement.SENT_BYTES_TIMES, 2.5, false);
    assertFinding(run, Requirement.P99_BACK_SECONDS, 3, false);
  }

  @Test
  void aCrowdIsSpreadWhenNoServerHasTwiceItsShare() throws IOException {
    metric(Series.CROWD_TOKENS, "s9", second -> second < 25 ? 21 : second < 27 ? 6 : 5);
    for (String server : List.of("s1", "s2", "s3", "s4")) {
      metric(Series.CROWD_TOKENS, server, second -> second < 25 ? 0 : 4);
    }

    Report run = run("crowd", second -> second >= 20 ? 6 : 2);

    assertFinding(run, Requirement.SPREAD_SECONDS, 8, true);
    assertFinding(run, Requirement.BYSTANDERS_P99_TIMES, 3, false);
  }

  @Test
  void aWipedServersBurdenIsMeasuredFromItsReturnUntilItIsWhole() throws IOException {
    aftermath = new Aftermath(50, 250, 0, 4);

    Report run = run("wiped", second -> second >= 25 && second < 29 ? 30 : second < 20 ? 20 : 900);

    assertFinding(run, Requirement.BYSTANDERS_P99_TIMES, 1.5, true);
    assertFinding(run, Requirement.WHOLE_AGAIN_SECONDS, 4, true);
  }

  @Test
  void whatWasNotMeasuredIsMissedAlsoAfterATripThroughJson(@TempDir Path dir) throws IOException {
    aftermath = new Aftermath(50, 250, 0, Double.POSITIVE_INFINITY);
    series.put("sent_bytes_total", "s1", 5, 1);
    run("slow-receiver", second -> 2).write(dir);

    assertThat(RequirementChecks.of(Report.read(dir.resolve("report.json"))))
        .filteredOn(finding -> !finding.held())
        .map(RequirementChecks.Finding::must)
        .containsExactly(Requirement.UNSTABLE_MIB, Requirement.WHOLE_AGAIN_SECONDS);
    assertThat(dir.resolve("timeline.svg"))
        .content()
        .contains("short of CPU")
        .doesNotContain("NaN");
  }

  @Test
  void aRatioToACalmThatWasNotCalmIsMissed() throws IOException {
    assertThat(RequirementChecks.of(run("loss-5", second -> 80)))
        .filteredOn(finding -> finding.must() == Requirement.P99_TIMES)
        .singleElement()
        .matches(finding -> !finding.held());
  }

  @Test
  void aLadderIsJudgedRungByRung() throws IOException {
    Report run = run("ladder", second -> second == 15 || second >= 30 ? 60 : 2);

    assertThat(RateSteps.rungs(run).stream().limit(4).map(rung -> rung.p99() < 50))
        .containsExactly(true, false, true, false);
    assertFinding(run, Requirement.HIGHEST_RATE, 1, false);
    var curves = new LoadCurves();
    curves.addRun("one", run);
    assertThat(curves.svg()).contains("<path").doesNotContain("NaN");
  }

  @Test
  void goodputIsThatOfTheWorstFiveSecondsFromTheFaultOn() throws IOException {
    Report run = run("pause-near-limit", second -> 2);
    for (int second = 18; second < 35; second++) {
      if (second != 22 && second != 25) {
        run.tally().second(run.setup().seconds("warmup") + second).onApplied();
      }
    }

    assertFinding(run, Requirement.GOODPUT_PERCENT, 60, false);
    assertThat(run.brief()).contains("worst 5 s 1/s (60%)");
  }

  @Test
  void aBurstIsJudgedLikeAFault() throws IOException {
    Report run = run("surge-past-limit", second -> second >= 5 && second < 30 ? 9_000 : 2);

    assertFinding(run, Requirement.P99_BACK_SECONDS, 13, true);
    assertThat(run.brief()).contains("calm 13");
  }

  private void metric(String name, String server, IntUnaryOperator bySecond) {
    for (int second = 0; second < 60; second++) {
      series.put(name, server, second, bySecond.applyAsInt(second));
    }
  }

  private Report run(String name, IntUnaryOperator waitMillis) throws IOException {
    Workload workload = Workload.load(name, Map.of());
    var tally = new RunCounts();
    for (int i = 0; i < workload.count("seconds"); i++) {
      Second second = tally.second(workload.count("warmup") + i);
      second.waits().add(MILLISECONDS.toNanos(waitMillis.applyAsInt(i)));
      second.bystanders().add(MILLISECONDS.toNanos(waitMillis.applyAsInt(i)));
    }
    var fault = new Fault("s9", workload.faultKind(), 20, workload.count("faultFor"));
    List<Fault> faults = workload.count("burstFor") > 0 ? List.of() : List.of(fault);
    return new Report(
        new Setup("run", List.of(1), 1, "", "", 9, 1, 1, workload.settings()),
        0,
        0,
        null,
        new Observed(null, null, series, faults, aftermath),
        new LatencyFloor(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram()),
        tally);
  }

  private static void assertFinding(Report run, Requirement must, double figure, boolean held) {
    assertThat(RequirementChecks.of(run))
        .filteredOn(finding -> finding.must() == must)
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.figure()).isCloseTo(figure, within(figure / 50));
              assertThat(finding.held()).isEqualTo(held);
            });
  }
}
