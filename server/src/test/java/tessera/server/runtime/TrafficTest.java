package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrafficTest {
  private final Traffic traffic = new Traffic();
  private long nowNanos;

  @Test
  void aBurstOnAQuietServerIsNotHeavy() {
    nowNanos += MILLISECONDS.toNanos(100);
    traffic.count(500, nowNanos);

    assertThat(traffic.isHeavy()).isFalse();
  }

  @Test
  void itStaysHeavyThroughASmallDipAndEndsWithTheLoad() {
    arriveEachMillisecond(16);
    assertThat(traffic.isHeavy()).isFalse();

    arriveEachMillisecond(30);
    arriveEachMillisecond(16);
    assertThat(traffic.isHeavy()).isTrue();

    arriveEachMillisecond(0);
    assertThat(traffic.isHeavy()).isFalse();
  }

  private void arriveEachMillisecond(int count) {
    for (int i = 0; i < 100; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      traffic.count(count, nowNanos);
    }
  }
}
