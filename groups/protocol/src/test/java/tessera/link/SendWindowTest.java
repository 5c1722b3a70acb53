package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class SendWindowTest {
  private static final byte[] CONTENT = {1, 2, 3};

  private final SendWindow window = new SendWindow(1);

  @Test
  void framesKeepTheirContentsWhileTheWindowWrapsGrowsAndShrinks() {
    var random = new Random(1);
    var model = new TreeMap<Long, byte[]>();
    for (int round = 0; round < 300; round++) {
      for (int left = random.nextInt(round % 50 == 0 ? 3_000 : 40); left > 0; left--) {
        byte[] content = new byte[random.nextInt(1_000)];
        random.nextBytes(content);
        model.put(window.add(content.length, true, content, 0, content.length), content);
      }
      long below = window.next() - random.nextInt(window.frames() + 1);
      window.release(below);
      model.headMap(below).clear();

      assertThat(window.frames()).isEqualTo(model.size());
      model.forEach(
          (frame, content) -> {
            byte[] copy = new byte[window.length(frame)];
            window.copyContent(frame, copy, 0);
            assertThat(copy).isEqualTo(content);
            assertThat(window.stream(frame)).isEqualTo(content.length);
          });
    }
  }

  @Test
  void aLateAckOfAReleasedFrameDoesNotAcknowledgeTheFrameThatHasItsRow() {
    long released = add();
    window.release(released + 1);
    for (int i = 0; i < 100; i++) {
      long frame = add();
      window.onAcked(released);

      assertThat(window.isAcked(released)).isTrue();
      assertThat(window.isAcked(frame)).isFalse();
      window.release(frame + 1);
    }
  }

  @Test
  void theMemoryOfABurstIsGivenUp() {
    var ring = new ByteRing();
    ring.append(new byte[2 << 20], 0, 2 << 20);
    ring.removeFirst(ring.size() - 100);

    assertThat(ring.capacity()).isLessThanOrEqualTo(64 << 10);
  }

  private long add() {
    return window.add(0, true, CONTENT, 0, CONTENT.length);
  }
}
