package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ReplayWindowTest {
  @Test
  void noNumberIsAcceptedTwiceAndNoneIsAckedThatDidNotArrive() {
    var random = new Random(1);
    var replayWindow = new ReplayWindow(0);
    var accepted = new HashSet<Long>();
    for (long i = 0; i < 20_000; i++) {
      // Mostly near the front, and sometimes from far behind the window.
      long number = 1 + Math.max(0, i - random.nextInt(random.nextInt(10) == 0 ? 5_000 : 20));
      if (replayWindow.isNew(number)) {
        assertThat(accepted.add(number)).isTrue();
        replayWindow.add(number, true, AckUrgency.LAZY, 0);
      } else if (i - number < 20) {
        assertThat(accepted.contains(number)).isTrue();
      }
      Ack ack = replayWindow.ack(1, 0);
      replayWindow.onAckSent();
      long probe = i - random.nextInt(200);
      assertThat(!ack.covers(probe) || accepted.contains(probe)).isTrue();
    }
  }

  @Test
  void anOldGapSoonStopsTakingRoomInAcks() {
    var replayWindow = new ReplayWindow(0);
    replayWindow.add(1, true, AckUrgency.LAZY, 0);
    replayWindow.add(3, true, AckUrgency.LAZY, 0);
    assertThat(replayWindow.ack(1, 0).ranges()).containsExactly(3, 3, 1, 1);

    for (int i = 0; i < 4; i++) {
      replayWindow.onAckSent();
    }
    assertThat(replayWindow.ack(1, 0).ranges()).containsExactly(3, 3);
    assertThat(replayWindow.isNew(1)).isFalse();
    assertThat(replayWindow.isNew(2)).isTrue();
  }
}
