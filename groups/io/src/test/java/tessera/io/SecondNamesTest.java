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
    files.create(1, SIZE, new byte[0], false);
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
    files.create(2, SIZE, new byte[0], false);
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

  @ParameterizedTest
  @ValueSource(strings = {"000000000000.log", "000000000000.segment", "000000000002.segment"})
  void aFileThatIsUnpackedBesideARunningLogNeverJoinsIt(String name) throws IOException {
    Files.write(folder.resolve(name), segmentOfAnotherLog());

    assertThat(files.areSound()).isFalse();
    assertThat(files.mend(lost -> {})).isTrue();
    assertThat(files.areSound()).isTrue();
    restart();

    assertThat(files.segments()).containsExactly(1L);
    assertThat(folder.resolve(name + ".displaced")).hasBinaryContent(segmentOfAnotherLog());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void nothingJoinsALogThatAnEarlierReleaseHasBegunSince(long begun) throws IOException {
    files.create(2, SIZE, new byte[0], false);
    Files.delete(segment);
    Files.delete(SegmentFiles.pathOf(folder, 2));
    Files.write(SegmentFiles.pathOf(folder, begun), segmentOfAnotherLog());

    restart();
    restart();

    assertThat(files.segments()).containsExactly(begun);
    assertThat(files.read(begun, 0, 1)).containsExactly(8);
    assertThat(Files.readAllBytes(folder.resolve("000000000001.segment.displaced"))).startsWith(7);
  }

  @Test
  void aShorterFileUnderTheFirstNameDoesNotReplaceTheSegment() throws IOException {
    Files.delete(segment);
    Files.writeString(segment, "the last lines");

    restart();

    assertThat(files.read(1, 0, 1)).containsExactly(7);
    assertThat(Path.of(segment + ".displaced")).hasContent("the last lines");
  }

  @Test
  void theToolsForAStoppedServerFindTheSegmentToo() throws IOException {
    Files.delete(segment);

    var disk = new ReadOnlyDisk(folder);

    assertThat(disk.segments()).containsExactly(1L);
    assertThat(disk.readNow(1, 0, 1)).containsExactly(7);
    assertThat(segment).doesNotExist();
  }

  private static byte[] segmentOfAnotherLog() {
    return ByteBuffer.allocate(SIZE).put((byte) 8).array();
  }

  private void restart() throws IOException {
    files.close();
    files = SegmentFiles.open(folder);
  }
}
