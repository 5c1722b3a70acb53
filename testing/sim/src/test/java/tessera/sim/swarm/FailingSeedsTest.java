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
      value = "the only member that reaches a majority with disk space does not take over",
      withExceptions = AssertionError.class)
  void aBoardOfFourGoesOnWithAFullDiskAndASequencerThatReachesOnlyOneMember() {
    assertThat(SeedRun.of(20039029, null).failure()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "the board stalls about a second after it has grown to four",
      withExceptions = AssertionError.class)
  void aBoardWithAFullDiskGoesOnWhileAnotherMemberIsBeingReplaced() {
    assertThat(SeedRun.of(20080395, null).failure()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "a decider that has had a loss answers unknown while a voter is silent",
      withExceptions = AssertionError.class)
  void aMoveToAMinorityIsRefusedSoonAfterAnAcceptedLoss() {
    assertThat(SeedRun.of(20092074, null).failure()).isNull();
  }
}
