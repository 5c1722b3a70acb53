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
      value = "some of the tied boards lose a contest that the others win",
      withExceptions = AssertionError.class)
  void theWorkingSideGoesOnIfNobodyHasEditedTheSurvivor()
      throws InterruptedException, ExecutionException {
    assertPasses(10_000_001_478L);
  }

  @Test
  @ExpectedToFail(
      value = "an earlier side goes on in place of a sole survivor that was chosen later",
      withExceptions = AssertionError.class)
  void theSideThatWasChosenLastGoesOn() throws InterruptedException, ExecutionException {
    assertPasses(41_039_794L);
  }

  private static void assertPasses(long seed) throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(1, failed -> {});

    runner.run(seed, seed, 1);

    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
  }
}
