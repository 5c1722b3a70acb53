package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;
import tessera.sim.world.ScenarioSeed;

/**
 * A small version of each congestion collapse that was seen on real one-core machines. Where a
 * scene has too few servers to collapse by itself, its machines are made slower instead. All
 * figures are counts or simulated time, and every scene also checks the answers.
 */
class CollapseTest {
  @Test
  void aMachineThatCannotReadAllItsDatagramsRejoinsBeforeItsCodeIsWarm() {
    List<Sample> samples =
        run(
            "--scene power --servers 18 --pipelined --keepers 9 --boards-each 10 --load 0.12"
                + " --far-moves 100 --no-watchers --slowest-cost 11"
                + " --fault-seconds 3 --seconds 15 --every 3");

    assertThat(last(samples).waiting()).isLessThan(50);
  }

  @Test
  void serversThatStartTogetherAreSoonReady() {
    List<Sample> samples = run("--scene join --servers 90 --seed-cost 3 --seconds 25");

    assertThat(last(samples).machines().ready()).isEqualTo(90);
    assertThat(samples).allMatch(sample -> sample.machines().seedReceivedPerSecond() < 800);
  }

  @Test
  void serversThatStartTogetherDoNotSwampSlowSeeds() {
    List<Sample> samples = run("--scene join --servers 150 --seed-cost 5 --seconds 20");

    assertThat(last(samples).machines().ready()).isEqualTo(150);
    assertThat(samples).allMatch(sample -> sample.machines().seedReceivedPerSecond() < 500);
  }

  @Test
  void slowSeedsAreNotSwampedWhilePathsAreSlowToOpen() {
    List<Sample> samples =
        run("--scene join --servers 200 --seed-cost 6 --first-packet-millis 3000 --seconds 30");

    assertThat(last(samples).machines().ready()).isEqualTo(200);
  }

  @Test
  void boardsThatAreAllRequestedAtOnceAreSoonCreated() {
    List<Sample> samples = run("--scene boards --servers 30 --seed-cost 3 --seconds 20");

    assertThat(samples).anyMatch(sample -> sample.done() > 0);
    assertThat(last(samples).waiting()).isZero();
  }

  @Test
  void theBusiestBoardDoesNotSinkItsServersAtThePeak() {
    List<Sample> samples =
        run("--servers 12 --pipelined --busiest-rate 2000 --seconds 4 --every 2");

    Sample last = last(samples);
    assertThat(last.waiting()).isLessThan(500);
    assertThat(last.latencies().onQuietBoards()).isNotEmpty();
    assertThat(last.latencies().onBusyBoards()).hasSizeGreaterThan(3_600);
    assertThat(Sample.percentileMillis(last.latencies().onQuietBoards(), 99)).isLessThan(150);
    assertThat(Sample.percentileMillis(last.latencies().onBusyBoards(), 99)).isLessThan(250);
    assertThat(last.datagramsPerEdit()).isLessThan(6);
    assertThat(samples).allMatch(sample -> sample.machines().views() == 0);
  }

  @Test
  void aZoneThatReturnsMakesNoEditWaitLong() {
    List<Sample> samples =
        run(
            "--scene heal --servers 9 --pipelined --load 0.3 --cost 1.7 --idle-boards 150"
                + " --fault-seconds 20 --seconds 8 --every 4");

    assertThat(samples).allMatch(sample -> sample.done() > 0 && sample.longestMillis() < 3_000);
    assertThat(last(samples).waiting()).isLessThan(100);
  }

  @Test
  void aServerThatRestartsWhileAZoneIsAwayLeavesNoEditWaitingForThatZone() {
    List<Sample> samples =
        run(
            "--scene away --servers 12 --pipelined --load 0.2"
                + " --fault-seconds 24 --seconds 0 --every 4");

    assertThat(samples).anyMatch(sample -> sample.longestMillis() > 7_000);
    assertThat(samples).allMatch(sample -> sample.longestMillis() < 17_000);
    assertThat(last(samples).waiting()).isLessThan(20);
  }

  @Test
  void aServerThatLosesAFifthOfItsTimeDoesNotDecideTheTail() {
    List<Sample> samples = run("--servers 12 --pipelined --stolen 20 --seconds 18 --every 9");

    assertThat(Sample.percentileMillis(last(samples).latencies().onQuietBoards(), 99))
        .isLessThan(22);
  }

  @Test
  void standInsForALostZoneDoNotSinkALimpingServer() {
    List<Sample> samples =
        run(
            "--scene heal --servers 19 --pipelined --load 0.8 --slowest-cost 7"
                + " --fault-seconds 28 --seconds 0 --every 4");

    List<Sample> afterFailover = samples.subList(2, samples.size());
    assertThat(afterFailover).anyMatch(sample -> sample.machines().views() > 500);
    assertThat(afterFailover).allMatch(sample -> sample.longestMillis() < 1_000);
  }

  /** On this seed a needed server stands still for seconds, just as the stand-ins begin. */
  @Test
  void editsThatNeedAStallingServerBesideALostZoneWaitLittleLongerThanItDoes() {
    String options =
        "--scene heal --servers 13 --pipelined --load 0.9 --fault-seconds 36 --seconds 0"
            + " --stall-millis 300 --stolen 0,0,0,0,0,0,0,0,0,0,0,0,25 --slowest-cost 5"
            + " --threads 1 --seed 2";

    List<Sample> samples = SceneRun.run(SceneOptions.parse(options), System.out::println);

    assertThat(samples).allMatch(sample -> sample.longestMillis() < 7_000);
    assertThat(last(samples).waiting()).isLessThan(100);
  }

  @Test
  void theBacklogOfAPowerLossClearsWhileTheLoadGoesOn() {
    List<Sample> samples =
        run("--scene power --servers 9 --pipelined --load 0.4 --fault-seconds 10 --seconds 25");

    assertThat(samples).anyMatch(sample -> sample.waiting() > 5_000);
    assertThat(last(samples).waiting()).isLessThan(100);
    assertThat(samples.stream().mapToLong(Sample::resends).sum()).isLessThan(50_000);
  }

  @Test
  void aFleetThatIsSaturatedEverywhereKeepsItsGoodput() {
    List<Sample> samples =
        run(
            "--scene surge --servers 12 --pipelined --busiest-rate 1000 --cost 2.3"
                + " --fault-seconds 16 --seconds 0 --every 4");

    Sample last = last(samples);
    assertThat(last.waiting()).as("the surge exceeds the capacity").isGreaterThan(5_000);
    assertThat(last.done() / last.seconds()).isGreaterThan(5_900);
    assertThat(Sample.percentileMillis(last.latencies().onQuietBoards(), 99)).isLessThan(2_500);
  }

  @Test
  void aSurgeOfMovesWaitsOutsideAndDoesNotHoldUpOtherEdits() {
    List<Sample> samples =
        run(
            "--scene moves --servers 9 --pipelined --far-moves 100 --load 3 --busiest-rate 500"
                + " --second-rate 500 --fault-seconds 4 --seconds 0 --every 2");

    Sample last = last(samples);
    assertThat(last.waiting()).as("the surge exceeds the capacity").isGreaterThan(5_000);
    assertThat(last.latencies().ofMoves()).hasSizeGreaterThan(4_000);
    assertThat(last.done() - last.latencies().ofMoves().length).isGreaterThan(11_000);
    assertThat(last.machines().reminders()).isLessThan(500);
    assertThat(Sample.percentileMillis(last.latencies().onQuietBoards(), 50)).isLessThan(80);
  }

  @Test
  @ExpectedToFail(
      value =
          "slow machines take many seconds to start, to read their logs and to form their views",
      withExceptions = AssertionError.class)
  void aFleetThatHasLostPowerIsReadyWithinFiveSecondsOfItsReturn() {
    List<Sample> samples =
        run("--scene power --servers 9 --pipelined --load 0.4 --fault-seconds 10 --seconds 5");

    assertThat(last(samples).machines().ready()).isEqualTo(9);
  }

  @Test
  @ExpectedToFail(
      value = "the others have no capacity left for its boards",
      withExceptions = Violation.class)
  void aFailureWithoutSpareCapacityMakesNoEditWaitOverASecond() {
    List<Sample> samples =
        run("--scene kill --servers 9 --pipelined --cost 4 --seconds 4 --every 1");

    double longest = samples.stream().mapToDouble(Sample::longestMillis).max().orElseThrow();
    Violation.require(longest < 1_000, "a failover takes under a second", "it took %s ms", longest);
  }

  private static List<Sample> run(String options) {
    String all = options + " --threads 1 --seed " + ScenarioSeed.replacing(7);
    System.out.println("./tessera simulate starved " + all);
    return SceneRun.run(SceneOptions.parse(all), System.out::println);
  }

  private static Sample last(List<Sample> samples) {
    return samples.get(samples.size() - 1);
  }
}
