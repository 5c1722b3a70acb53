package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tessera.sim.world.ScenarioSeed;

/** A consumer whose boards lie on more servers than its own one could monitor. */
class FleetFeedTest {
  @Test
  void itKeepsUpAndLeavesItsServerTimeForEdits() {
    String options =
        "--scene feed --servers 75 --boards-each 4 --load 0.05 --cost 4.5 --keepers 6 --consumers 1"
            + " --no-watchers --pipelined --seconds 4 --every 2 --threads 1 --seed "
            + ScenarioSeed.replacing(7);
    System.out.println("./tessera simulate starved " + options);

    List<Sample> samples = SceneRun.run(SceneOptions.parse(options), System.out::println);

    assertThat(samples.stream().map(Sample::feed).filter(Objects::nonNull))
        .hasSize(2)
        .allMatch(feed -> feed.lagNanos().length > 0 && feed.lagMillis(100) < 2_000);
    assertThat(samples).allMatch(sample -> sample.machines().suspicions() == 0);
    assertThat(samples).allMatch(sample -> sample.longestMillis() < 1_000);
  }
}
