package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.sim.world.ScenarioSeed;

/** A server with hundreds of replicas returns under load. All times are simulated. */
class ReturnTest {
  @ParameterizedTest
  @CsvSource({"return, 7", "upgrade, 8", "return, 9"})
  void itCatchesUpAsFastAsItsProcessorAllowsAndHoldsUpNoEdit(String scene, long seed) {
    String options =
        "--servers 9 --pipelined --no-watchers --load 0.3 --cost 0.1 --idle-boards 140"
            + " --fault-seconds 1 --seconds 1 --every 1 --threads 1"
            + (" --scene " + scene + " --seed " + ScenarioSeed.replacing(seed));
    System.out.println("./tessera simulate starved " + options);

    List<Sample> samples = SceneRun.run(SceneOptions.parse(options), System.out::println);

    Sample afterReturn = samples.get(samples.size() - 1);
    assertThat(afterReturn.machines().ready()).isEqualTo(9);
    assertThat(afterReturn.longestMillis()).isBetween(1L, 400L);
    assertThat(afterReturn.waiting()).isLessThan(50);
  }
}
