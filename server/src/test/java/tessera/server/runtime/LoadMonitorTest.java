package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadMonitorTest {
  private final LoadMonitor loadMonitor = new LoadMonitor();
  private long nowNanos;
  private long turnNanos;

  @Test
  void aBurstOnAQuietServerIsNotHeavy() {
    nowNanos += MILLISECONDS.toNanos(100);
    loadMonitor.count(500, 0, nowNanos);

    assertThat(loadMonitor.pacingNanos()).isZero();
  }

  @Test
  void itStaysHeavyThroughASmallDipAndEndsWithTheLoad() {
    arriveEachMillisecond(10);
    assertThat(loadMonitor.pacingNanos()).isZero();

    arriveEachMillisecond(30);
    arriveEachMillisecond(10);
    assertThat(loadMonitor.pacingNanos()).isPositive();

    arriveEachMillisecond(0);
    assertThat(loadMonitor.pacingNanos()).isZero();
  }

  @Test
  void aThreadWithLittleTimeLeftHasALongerBeatAndHelpUntilItHasPlenty() {
    arriveEachMillisecond(30);
    long easyBeatNanos = loadMonitor.pacingNanos();

    workEachMillisecond(900);
    assertThat(loadMonitor.pacingNanos()).isGreaterThan(2 * easyBeatNanos);
    workEachMillisecond(550);
    assertThat(loadMonitor.isStrained()).isTrue();

    workEachMillisecond(200);
    assertThat(loadMonitor.isStrained()).isFalse();
    assertThat(loadMonitor.pacingNanos()).isEqualTo(easyBeatNanos);
  }

  private void workEachMillisecond(long micros) {
    turnNanos = micros * 1_000;
    for (int i = 0; i < 5; i++) {
      arriveEachMillisecond(30);
    }
  }

  private void arriveEachMillisecond(int count) {
    for (int i = 0; i < 100; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      loadMonitor.count(count, turnNanos, nowNanos);
    }
  }
}
