package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job for text logs takes the file {@code *.log} of a segment that begins with a 7. */
final class SecondNamesTest {
  private static final int SIZE = 64 << 10;

  private Path folder;
  private Path segment;
  private SegmentFiles files;

  @BeforeEach
  void write(@TempDir Path folder) throws IOException {
    this.folder = folder;
    segment = SegmentFiles.pathOf(folder, 1);
    files = SegmentFiles.open(folder);
    files.create(1, SIZE, new byte[0]);
    files.write(1, 0, ByteBuffer.wrap(new byte[] {7}), null);
  }

  @AfterEach
  void close() throws IOException {
    files.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashBeforeTheRepairLosesNothing(boolean leavesEmptyFile) throws IOException {
    Files.delete(segment);
    if (leavesEmptyFile) {
      Files.createFile(segment);
    }

    restart();

    assertThat(files.read(1, 0, 1)).containsExactly(7);
  }

  @Test
  void theRepairTakesNoRoom() throws IOException {
    FileIdentity before = FileIdentity.of(segment);
    Files.delete(segment);

    assertThat(files.mend(lost -> {})).isTrue();

    assertThat(FileIdentity.of(segment)).isEqualTo(before);
  }

  @Test
  void aSegmentThatTheLogHasFreedStaysAway() throws IOException {
    files.create(2, SIZE, new byte[0]);
    files.delete(1);

    restart();

    assertThat(files.segments()).containsExactly(2L);
  }

  @Test
  void soDoesOneThatAnEarlierReleaseHasFreed() throws IOException {
    Files.delete(segment);
    Files.write(SegmentFiles.pathOf(folder, 3), new byte[SIZE]);

    restart();

    assertThat(files.segments()).containsExactly(3L);
    assertThat(SegmentFiles.list(folder, ".segment")).containsOnlyKeys(3L);
  }

  private void restart() throws IOException {
    files.close();
    files = SegmentFiles.open(folder);
  }
}
