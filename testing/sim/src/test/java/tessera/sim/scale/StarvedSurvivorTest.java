package tessera.sim.scale;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;

/**
 * A zone is lost beside a machine that has no time to spare, so the boards that they share need
 * that machine. See journal/bugs/a-starved-survivor-holds-its-boards.md.
 */
class StarvedSurvivorTest {
  @Test
  @ExpectedToFail(
      value = "it falls behind with its datagrams, and its peers suspect it",
      withExceptions = Violation.class)
  void itsBoardsGoOnWithinSixSeconds() {
    String options =
        "--scene heal --servers 13 --pipelined --load 0.6 --slowest-cost 11"
            + " --stolen 0,0,0,0,0,0,0,0,0,0,0,0,34 --fault-seconds 20 --seconds 0 --every 4"
            + " --threads 1 --seed 1";

    List<Sample> samples = SceneRun.run(SceneOptions.parse(options), System.out::println);

    long longest = samples.stream().mapToLong(Sample::longestMillis).max().orElseThrow();
    Violation.require(
        longest < 6_000, "a lost zone makes no edit wait 6 s", "one waited %s ms", longest);
  }
}
