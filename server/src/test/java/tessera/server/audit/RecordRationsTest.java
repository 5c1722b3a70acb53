package tessera.server.audit;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tessera.runtime.Clock;
import tessera.testing.BrokenPromise;

final class RecordRationsTest {
  private static final int RECORD_BYTES = 4_096;

  @Test
  void aYearOfRequestsThatChangeNothingDoesNotFillASmallDisk() {
    var clock = new Clock();
    var rations = new RecordRations(clock);
    long diskBytes = 1 << 30;
    long bytes = 0;

    for (int hour = 0; hour < 365 * 24; hour++) {
      clock.advance(Duration.ofHours(hour).toNanos(), 0);
      for (; !rations.isSpent("maker") && bytes < diskBytes; bytes += RECORD_BYTES) {
        rations.spend("maker", RECORD_BYTES);
      }
    }

    BrokenPromise.require(bytes < diskBytes, "a narrow token fills no disk", bytes + " bytes");
  }
}
