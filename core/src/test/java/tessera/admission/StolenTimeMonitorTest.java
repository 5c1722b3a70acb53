package tessera.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StolenTimeMonitorTest {
  private static final long MILLI = 1_000_000;

  private long stolenNanos = 60_000 * MILLI;
  private long nowNanos;
  private final StolenTimeMonitor monitor = new StolenTimeMonitor(() -> stolenNanos);

  @Test
  void earlierTheftDoesNotCount() {
    assertThat(percentAfter(600, 0)).isZero();
  }

  @Test
  void aSmallShareCountsOnlyIfItLasts() {
    assertThat(percentAfter(1_100, 20)).isLessThan(6);
    assertThat(percentAfter(15_000, 20)).isEqualTo(20);
  }

  @Test
  void aSpellIsNoticedWithinASecondAndSoIsItsEnd() {
    assertThat(percentAfter(1_100, 50)).isGreaterThan(30);
    assertThat(percentAfter(1_000, 0)).isLessThan(12);
  }

  private int percentAfter(int millis, int stolenPercent) {
    int percent = 0;
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLI;
      stolenNanos += MILLI * stolenPercent / 100;
      percent = monitor.percentAt(nowNanos);
    }
    return percent;
  }
}
