package tessera.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends rounds of a restore's pieces over a link that they share evenly, in computed time. */
final class UploadWindowTest {
  private static final int PIECE_BYTES = 192 << 10;
  private static final int WIDTH = 32;

  private final UploadWindow window = new UploadWindow(5_000);
  private int timeouts;

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 2_000, 8_000, 20_000})
  void aSlowLinkCostsAtMostOneResend(int kilobitsPerSecond) throws InterruptedException {
    sendRounds(20, kilobitsPerSecond);

    assertThat(timeouts).isLessThanOrEqualTo(1);
  }

  @Test
  void aFastLinkIsSoonUsedInFull() throws InterruptedException {
    assertThat(sendRounds(20, 1_000_000)).isEqualTo(WIDTH);
  }

  @Test
  void aLinkThatSlowsDownCostsOneRound() throws InterruptedException {
    sendRounds(20, 1_000_000);

    sendRounds(20, 2_000);

    assertThat(timeouts).isLessThanOrEqualTo(WIDTH);
  }

  @Test
  void theSilenceOfAllServersCountsOnceForAllPieces() {
    Duration patience = Duration.ofSeconds(40);
    window.onTimeout(PIECE_BYTES, 0);
    window.onTimeout(PIECE_BYTES, patience.toNanos());

    assertThat(window.isSilentFor(patience, patience.toNanos() + 1)).isTrue();
    window.onAnswered(PIECE_BYTES, 1);
    assertThat(window.isSilentFor(patience, patience.toNanos() + 1)).isFalse();
  }

  /** Returns how many pieces the last round had. */
  private int sendRounds(int rounds, int kilobitsPerSecond) throws InterruptedException {
    int pieces = 0;
    for (int round = 0; round < rounds; round++) {
      int timeoutMillis = 0;
      for (pieces = 0; pieces < WIDTH && window.admits(PIECE_BYTES); pieces++) {
        timeoutMillis = window.acquire(PIECE_BYTES);
      }
      long millis = 8L * pieces * PIECE_BYTES / kilobitsPerSecond;
      for (int i = 0; i < pieces; i++) {
        if (millis > timeoutMillis) {
          timeouts++;
          window.onTimeout(PIECE_BYTES, 0);
        } else {
          window.onAnswered(PIECE_BYTES, millis);
        }
        window.release(PIECE_BYTES);
      }
    }
    return pieces;
  }
}
