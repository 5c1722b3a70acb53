package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Replays the random seeds that show open bugs. Any change to the protocols can alter what a seed
 * does, so one that begins to pass proves no fix: write a scenario for its bug.
 */
final class FailingSeedsTest {
  @Test
  @ExpectedToFail(
      value = "a decider that has had a loss answers unknown while a voter is silent",
      withExceptions = AssertionError.class)
  void aMoveToAMinorityIsRefusedSoonAfterAnAcceptedLoss() {
    assertThat(SeedRun.of(20092074, null).failure()).isNull();
  }
}
