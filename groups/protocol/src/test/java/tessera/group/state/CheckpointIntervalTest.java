package tessera.group.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import tessera.group.api.GroupSettings;

final class CheckpointIntervalTest {
  private static final int STATE_BYTES = 40_000;

  private long allStatesBytes = 6_000L * STATE_BYTES;

  @Test
  void aServerWithFewGroupsKeepsTheirLogsShort() {
    allStatesBytes = 100 * STATE_BYTES;

    assertThat(bytesUntil(CheckpointInterval::isDue, 25_000)).isEqualTo(4 * STATE_BYTES);
  }

  @Test
  void aGroupThatIsNineTimesAsBusyLogsThreeTimesAsMuchBetweenCheckpoints() {
    assertThat(bytesUntil(CheckpointInterval::isDue, 36_000))
        .isCloseTo(3 * bytesUntil(CheckpointInterval::isDue, 4_000), withinPercentage(1));
  }

  @Test
  void theLogBetweenTwoDueCheckpointsIsFourTo32TimesTheState() {
    assertThat(bytesUntil(CheckpointInterval::isDue, 1)).isEqualTo(4 * STATE_BYTES);
    assertThat(bytesUntil(CheckpointInterval::isDue, 50_000_000)).isEqualTo(32 * STATE_BYTES);
  }

  @Test
  void anEarlyCheckpointNeedsHalfTheStateAndMoreInABusyGroup() {
    assertThat(bytesUntil(CheckpointInterval::allowsEarly, 1)).isEqualTo(STATE_BYTES / 2);
    assertThat(bytesUntil(CheckpointInterval::allowsEarly, STATE_BYTES)).isEqualTo(4 * STATE_BYTES);
  }

  private long bytesUntil(BiPredicate<CheckpointInterval, Long> rule, long bytesPerSecond) {
    var interval = new CheckpointInterval(GroupSettings.DEFAULT, () -> allStatesBytes, 0);
    interval.onCheckpoint(STATE_BYTES, 0);
    long bytes = 0;
    while (!rule.test(interval, bytes * 1_000_000_000 / bytesPerSecond)) {
      interval.onLogged(200);
      bytes += 200;
    }
    return bytes;
  }
}
