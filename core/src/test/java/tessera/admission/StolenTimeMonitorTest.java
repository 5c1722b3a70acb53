package tessera.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StolenTimeMonitorTest {
  private static final long MILLI = 1_000_000;

  private long stolenNanos = 60_000 * MILLI;
  private long nowNanos;
  private final StolenTimeMonitor monitor = new StolenTimeMonitor(() -> stolenNanos);

  @Test
  void neitherEarlierTheftNorASmallShareCounts() {
    assertThat(isStarvedAfter(600, 0)).isFalse();
    assertThat(isStarvedAfter(10_000, 20)).isFalse();
  }

  @Test
  void aSpellIsNoticedWithinASecondAndSoIsItsEnd() {
    assertThat(isStarvedAfter(1_100, 50)).isTrue();
    assertThat(isStarvedAfter(1_000, 0)).isFalse();
  }

  private boolean isStarvedAfter(int millis, int stolenPercent) {
    boolean isStarved = false;
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLI;
      stolenNanos += MILLI * stolenPercent / 100;
      isStarved = monitor.isStarved(nowNanos);
    }
    return isStarved;
  }
}
