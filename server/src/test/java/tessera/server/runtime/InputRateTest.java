package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class InputRateTest {
  private final InputRate rate = new InputRate();
  private long nowNanos;

  @Test
  void itIsHighUnderLoadButNotForHeartbeatsOrAfterwards() {
    runFor40Millis(1);
    assertThat(rate.isHigh()).isFalse();
    runFor40Millis(3);
    assertThat(rate.isHigh()).isTrue();
    runFor40Millis(0);
    assertThat(rate.isHigh()).isFalse();
  }

  private void runFor40Millis(int inputsPerMilli) {
    for (int i = 0; i < 40; i++) {
      nowNanos += MILLISECONDS.toNanos(1);
      rate.onTurn(inputsPerMilli, nowNanos);
    }
  }
}
