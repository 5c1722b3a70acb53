package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.world.ScenarioSeed;

/** The link of the busiest board's sequencer shrinks to a fraction of what its traffic needs. */
class NarrowLinkTest {
  @Test
  void inBothDirections() {
    assertShortWaits("--narrowed both", 7, 3_000);
  }

  @Test
  void onlyOutwards() {
    assertShortWaits("--narrowed out", 8, 1_500);
  }

  @Test
  void onlyInwards() {
    assertShortWaits("--narrowed in", 9, 1_500);
  }

  @Test
  void whileItsClientsNoticeNothing() {
    assertShortWaits("--wide-for-clients", 10, 1_500);
  }

  private static void assertShortWaits(String options, long seed, long limitMillis) {
    String all =
        "--scene narrow --servers 9 --pipelined"
            + " --fault-seconds 5 --seconds 1 --every 1 --threads 1 "
            + (options + " --seed " + ScenarioSeed.replacing(seed));
    System.out.println("./tessera simulate starved " + all);

    List<Sample> samples = SceneRun.run(SceneOptions.parse(all), System.out::println);

    assertThat(samples).anyMatch(sample -> sample.longestMillis() > 200);
    assertThat(samples).allMatch(sample -> sample.longestMillis() < limitMillis);
    assertThat(samples.get(samples.size() - 1).waiting()).isLessThan(100);
    assertThat(samples.stream().mapToLong(it -> it.machines().suspicions()).sum()).isLessThan(10);
  }
}
