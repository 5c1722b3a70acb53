package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrafficTest {
  private final Traffic traffic = new Traffic();
  private long nowNanos;
  private long turnNanos;

  @Test
  void aBurstOnAQuietServerIsNotHeavy() {
    nowNanos += MILLISECONDS.toNanos(100);
    traffic.count(500, 0, nowNanos);

    assertThat(traffic.beatNanos()).isZero();
  }

  @Test
  void itStaysHeavyThroughASmallDipAndEndsWithTheLoad() {
    arriveEachMillisecond(10);
    assertThat(traffic.beatNanos()).isZero();

    arriveEachMillisecond(30);
    arriveEachMillisecond(10);
    assertThat(traffic.beatNanos()).isPositive();

    arriveEachMillisecond(0);
    assertThat(traffic.beatNanos()).isZero();
  }

  @Test
  void aThreadWithLittleTimeLeftHasALongerBeatAndHelpUntilItHasPlenty() {
    arriveEachMillisecond(30);
    long easyBeatNanos = traffic.beatNanos();

    workEachMillisecond(900);
    assertThat(traffic.beatNanos()).isGreaterThan(2 * easyBeatNanos);
    workEachMillisecond(550);
    assertThat(traffic.isStrained()).isTrue();

    workEachMillisecond(200);
    assertThat(traffic.isStrained()).isFalse();
    assertThat(traffic.beatNanos()).isEqualTo(easyBeatNanos);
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
      traffic.count(count, turnNanos, nowNanos);
    }
  }
}
