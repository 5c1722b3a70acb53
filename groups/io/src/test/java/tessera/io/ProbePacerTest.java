package tessera.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ProbePacerTest {
  /** The default of {@code net.core.wmem_max}. Linux grants twice as much. */
  private static final int WMEM_MAX = 212_992;

  private final ProbePacer pacer = new ProbePacer(() -> WMEM_MAX, new SplittableRandom(1));

  @ParameterizedTest
  @ValueSource(ints = {60, 300, 800})
  void heartbeatsForMachinesThatAreOffLeaveRoomInTheSocketAndReachEachInTurn(int machines) {
    var heldSinceMillis = new ArrayDeque<Long>();
    int[] sent = new int[machines];
    for (long millis = 0; millis < 60_000; millis += 150) {
      for (int machine = 0; machine < machines; machine++) {
        if (pacer.admits(machine, 80, MILLISECONDS.toNanos(millis))) {
          heldSinceMillis.add(millis);
          sent[machine]++;
        }
      }
      long nowMillis = millis;
      heldSinceMillis.removeIf(since -> since <= nowMillis - 3_000);
      if (millis > 6_000) {
        assertThat(heldSinceMillis.size() * 960).isLessThan(WMEM_MAX * 3 / 2);
      }
    }
    assertThat(sent).doesNotContain(0, 1, 2);
  }

  @Test
  void aFewSilentPeersGetEveryHeartbeat() {
    pacer.admits("a", 80, 0);
    pacer.admits("b", 80, 0);
    for (long millis = 150; millis < 10_000; millis += 150) {
      assertThat(pacer.admits("a", 80, MILLISECONDS.toNanos(millis))).isTrue();
      assertThat(pacer.admits("b", 80, MILLISECONDS.toNanos(millis))).isTrue();
    }
  }
}
