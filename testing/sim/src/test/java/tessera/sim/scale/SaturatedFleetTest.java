package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.sim.world.ScenarioSeed;

/**
 * Runs the surge of {@link CollapseTest#aFleetThatIsSaturatedEverywhereKeepsItsGoodput} on three
 * more seeds, since one seed once hid a tail that most others had.
 */
class SaturatedFleetTest {
  private static final String SCENE =
      "--scene surge --servers 12 --pipelined --busiest-rate 1000 --cost 2.3"
          + " --fault-seconds 16 --seconds 0 --every 4 --threads 1 --seed ";

  @Test
  void itKeepsItsGoodputAndItsQuietBoardsHaveATailOfUnderTwoAndAHalfSeconds() {
    List<Sample> ends =
        LongStream.of(1, 2, 3)
            .map(ScenarioSeed::replacing)
            .parallel()
            .mapToObj(seed -> SceneRun.run(SceneOptions.parse(SCENE + seed), System.out::println))
            .map(samples -> samples.get(samples.size() - 1))
            .toList();

    for (Sample end : ends) {
      assertThat(end.waiting()).as("the surge exceeds the capacity").isGreaterThan(5_000);
      assertThat(end.done() / end.seconds()).isGreaterThan(5_900);
      assertThat(Sample.percentileMillis(end.latencies().onQuietBoards(), 99)).isLessThan(2_500);
    }
  }
}
