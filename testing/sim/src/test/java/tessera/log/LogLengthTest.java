package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A log that is far below its budget has one ledger, and is given 8 MB of dispensable records. */
final class LogLengthTest {
  private static final int SEGMENT = 16 << 10;
  private static final long RECORDS = 4_400;
  private static final int RECORD_BYTES = 1_850;
  private static final LogSettings SETTINGS =
      new LogSettings(
          SEGMENT, 2 << 10, 3, 1 << 30, 256 << 10, 1, 1, 1, 0, new LogLength(4 * SEGMENT, 1 << 30));

  private LogFixture rig = new LogFixture(1, SETTINGS);
  private long mostUsed;
  private long checkpointBytes;

  @Test
  void aLogWithLittleStateStaysShortHoweverMuchIsWritten() {
    writeBeside(100);

    assertThat(mostUsed).isLessThanOrEqualTo(11L * SEGMENT);
  }

  @Test
  void aLargeStateLengthensTheLogSoThatItsMovesTakeATenth() {
    writeBeside(40_000);

    assertThat(mostUsed).isBetween(400_000L, 700_000L);
    assertThat(checkpointBytes).isLessThan(RECORDS * RECORD_BYTES / 8);
  }

  @Test
  void aSmallDiskShortensIt() {
    rig = new LogFixture(1, SETTINGS.forDisk(800_000));

    writeBeside(40_000);

    assertThat(mostUsed).isLessThan(400_000L);
  }

  private void writeBeside(int stateBytes) {
    String state = "s".repeat(stateBytes);
    Runnable checkpoint =
        () -> {
          rig.group(1).checkpoint(0, bytes(state), List.of());
          checkpointBytes += stateBytes;
        };
    checkpoint.run();
    rig.group(1).onCheckpointWanted(checkpoint);
    for (int index = 1; index <= RECORDS; index++) {
      rig.history(1).append(index, new byte[RECORD_BYTES]);
      rig.sync();
      mostUsed = Math.max(mostUsed, rig.disk.usedBytes());
    }
    rig.restart();
    assertThat(replay(rig.group(1))).containsExactly("[" + state + "]");
  }
}
