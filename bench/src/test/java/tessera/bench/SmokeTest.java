package tessera.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.report.Kind;
import tessera.bench.report.Phase;
import tessera.bench.report.PhaseTable;
import tessera.bench.report.Report;
import tessera.bench.report.RunCounts;
import tessera.bench.report.RunLog;
import tessera.bench.rig.Launcher;
import tessera.bench.rig.LocalCluster;

/** Runs the whole command against real servers. It checks answers and counts, but never speed. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class SmokeTest {
  private static final String SMALL_JVM = "-XX:TieredStopAtLevel=1 -Xmx512m";

  private final Path dir;

  SmokeTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void everyEditIsConfirmedAndCheckedThoughAServerIsKilled() throws IOException {
    int exit =
        Bench.execute(
            "--workload=smoke",
            "--servers=3",
            "--kill=1",
            "--fault-for=1",
            "--data=" + dir,
            "--out=" + dir,
            "--server-java-opts=" + SMALL_JVM);

    Report report = Report.read(dir.resolve("report.json"));
    assertThat(exit).isZero();
    assertSound(report);
    assertThat(report.faults()).hasSize(1);
    assertThat(report.serverCpuMicrosPerEdit()).isPositive();
    assertThat(dir.resolve("report.html"))
        .content()
        .contains("<svg", "killed")
        .doesNotContain("NaN");
  }

  @Test
  void aClosedLoopOfBrowsersOffersOnlyWhatTheServersCanConfirm() throws IOException {
    int exit =
        Bench.execute(
            "--workload=smoke",
            "--servers=3",
            "--threads=1",
            "--set=idle=0",
            "--set=share=1000",
            "--set=inFlight=8",
            "--set=groupBySequencer=0",
            "--set=strayPercent=100",
            "--set=shiftEvery=1",
            "--data=" + dir,
            "--out=" + dir,
            "--server-java-opts=" + SMALL_JVM);

    assertThat(exit).isZero();
    assertSound(Report.read(dir.resolve("report.json")));
    assertThat(dir.resolve("report.txt"))
        .content()
        .containsPattern("[1-9][\\d,]* us busy and [1-9][\\d,]* B allocated per edit; busy % \\d");
  }

  @Test
  void readersGetRightAnswersBesideTheLoad() throws IOException {
    int exit =
        Bench.execute(
            "--workload=smoke",
            "--servers=3",
            "--set=idle=0",
            "--set=warmup=5",
            "--set=consumers=2",
            "--set=readers=catch-up:2 follow:3 past:1 list:1 search:1 search-all:1",
            "--data=" + dir,
            "--out=" + dir,
            "--server-java-opts=" + SMALL_JVM);

    assertThat(exit).isIn(0, Bench.MISSED);
    assertThat(dir.resolve("readers.txt"))
        .content()
        .hasLineCount(8)
        .containsPattern("follow:\\S+  a page waited [0-9]+ ms for news")
        .containsPattern("search-all:\\S+ n [1-9]")
        .doesNotContain("WRONG", "failed");
  }

  @Test
  void twoLoadMachinesShareARunningClusterAndTheirReportsMerge() throws Exception {
    try (var cluster =
        new LocalCluster(
            new LocalCluster.Settings(
                3, 3, 1, Duration.ZERO, "127.0.0.1", dir, dir, Launcher.OWN, SMALL_JVM, 0, 0))) {
      String token = cluster.found();
      Function<Integer, Integer> part =
          i ->
              Bench.execute(
                  "--workload=smoke",
                  "--set=seconds=2",
                  "--set=idle=0",
                  "--url=" + cluster.urls().get(i),
                  "--token=" + token,
                  "--run=two",
                  "--parts=2",
                  "--part=" + i,
                  "--data=" + dir,
                  "--out=" + dir.resolve("p" + i));
      var second =
          CompletableFuture.supplyAsync(() -> part.apply(2), task -> new Thread(task).start());

      assertThat(part.apply(1)).isZero();
      assertThat(second.get()).isZero();
    }
    String first = dir.resolve("p1/report.json").toString();

    assertThat(Bench.execute("merge", "--out=" + dir, first, first)).isEqualTo(2);
    assertThat(
            Bench.execute("merge", "--out=" + dir, dir.resolve("p2/report.json").toString(), first))
        .isZero();
    assertSound(Report.read(dir.resolve("report.json")));
  }

  @Test
  void aPartWhoseSetUpEndsLateJoinsTheRunAndLogsItsSeconds() throws Exception {
    Path log = dir.resolve("counters.gz");
    long startAt;
    try (var cluster =
        new LocalCluster(
            new LocalCluster.Settings(
                3, 3, 1, Duration.ZERO, "127.0.0.1", dir, dir, Launcher.OWN, SMALL_JVM, 0, 0))) {
      String token = cluster.found();
      startAt = Instant.now().getEpochSecond() - 100;

      assertThat(
              Bench.execute(
                  "--workload=smoke",
                  "--set=warmup=0",
                  "--set=seconds=101",
                  "--set=idle=0",
                  "--set=groupBySequencer=0",
                  "--start-at=" + startAt,
                  "--url=" + cluster.urls().get(0),
                  "--token=" + token,
                  "--counter-log=" + log,
                  "--data=" + dir,
                  "--out=" + dir))
          .isZero();
    }

    var missed = new Phase("missed", startAt, startAt + 100);
    assertThat(new PhaseTable(RunLog.read(List.of(log)), List.of(missed)).text())
        .containsPattern("1 finished, the latest joined 1\\d\\d s late")
        .contains("24 of 24 boards")
        .containsPattern("missed +100 +0 +0 ");
  }

  private static void assertSound(Report report) {
    RunCounts tally = report.tally();
    assertThat(tally.wrongAnswers()).isZero();
    assertThat(tally.unanswered()).isZero();
    assertThat(tally.count(RunCounts.Count.BOARDS_CHECKED)).isEqualTo(24);
    assertThat(tally.count(RunCounts.Count.REPLICAS_CHECKED)).isPositive();
    for (Kind kind : Kind.values()) {
      assertThat(tally.waits(kind).count()).as(kind.name()).isPositive();
      assertThat(tally.waits(kind).unanswered()).as(kind.name()).isZero();
    }
  }
}
