package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Replays the seeds that show open bugs which have no scenario yet. Any change to the protocols may
 * make a seed take another course, so one that passes does not show that its bug is fixed.
 */
final class FailingSeedsTest {
  @Test
  @ExpectedToFail(
      value = "the cluster admits neither of two removed seeds at new addresses",
      withExceptions = AssertionError.class)
  void twoRemovedSeedsThatAreReplacedTogetherHearFromTheDirectory()
      throws InterruptedException, ExecutionException {
    assertPasses(45_007_020L);
  }

  @Test
  @ExpectedToFail(
      value = "a server that was just cut off forwards an edit, and answers unknown",
      withExceptions = AssertionError.class)
  void aMinoritySideRefusesEditsWithinTwoSeconds() throws InterruptedException, ExecutionException {
    assertPasses(45_023_530L);
  }

  private static void assertPasses(long seed) throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(1, failed -> {});

    runner.run(seed, seed, 1);

    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
  }
}
