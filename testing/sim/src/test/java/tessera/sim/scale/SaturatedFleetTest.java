package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;
import tessera.sim.world.ScenarioSeed;

/**
 * Tests the last seconds of a surge that saturates every server. Its tail differs twofold from seed
 * to seed, so it runs on four.
 */
class SaturatedFleetTest {
  private static final String SCENE =
      "--scene surge --servers 12 --pipelined --busiest-rate 1000 --cost 2.3"
          + " --fault-seconds 16 --seconds 0 --every 4 --threads 1 --seed ";

  private static List<Sample> ends = List.of();

  @BeforeAll
  static void surge() {
    ends =
        LongStream.of(7, 1, 2, 3)
            .map(ScenarioSeed::replacing)
            .parallel()
            .mapToObj(seed -> SceneRun.run(SceneOptions.parse(SCENE + seed), System.out::println))
            .map(samples -> samples.get(samples.size() - 1))
            .toList();
  }

  @Test
  void itKeepsItsGoodput() {
    for (Sample end : ends) {
      assertThat(end.waiting()).as("the surge exceeds the capacity").isGreaterThan(5_000);
      assertThat(end.done() / end.seconds()).isGreaterThan(5_900);
    }
  }

  /** The limit is the mean of release 8cc89249 on these seeds. */
  @Test
  void itsQuietBoardsWaitNoLongerThanInTheLastRelease() {
    assertThat(tailsMillis().average().orElseThrow()).isLessThan(3_258);
  }

  @Test
  @ExpectedToFail(
      value = "on most seeds the quiet boards wait for longer",
      withExceptions = Violation.class)
  void itsQuietBoardsHaveATailOfUnderTwoAndAHalfSeconds() {
    long longest = tailsMillis().max().orElseThrow();
    Violation.require(longest < 2_500, "quiet boards outlast a surge", "a p99 is %d ms", longest);
  }

  private static LongStream tailsMillis() {
    return ends.stream()
        .mapToLong(end -> Sample.percentileMillis(end.latencies().onQuietBoards(), 99));
  }
}
