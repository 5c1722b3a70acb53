package tessera.io;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a sound segment fail. It has two writes, with a 1 and a 2. */
final class FailedReadsTest {
  private static final int SIZE = 4 << 20;

  private final FailingDevice device = new FailingDevice();
  private final List<Long> losses = new ArrayList<>();
  private Path folder;
  private Path segment;
  private SegmentFiles files;
  private byte[] content;

  @BeforeEach
  void writeSegment(@TempDir Path parent) throws IOException {
    folder = parent.resolve("data");
    segment = folder.resolve("000000000001.log");
    files = open();
    files.create(1, SIZE, new byte[0], false);
    write(1);
    write(2);
    content = Files.readAllBytes(segment);
  }

  @AfterEach
  void close() throws IOException {
    files.close();
  }

  @Test
  void aFileThatCannotBeReadIsNotReplaced() throws IOException {
    device.failAll();

    assertThat(files.areSound()).isTrue();
    assertThat(write(3)).isTrue();

    content[2 * SECTOR_BYTES] = 3;
    assertWholeAfterMending();
  }

  @Test
  void aSegmentIsCreatedWhileReadsFail() throws IOException {
    device.failAll();

    assertThat(files.create(2, SIZE, new byte[0], false)).isTrue();

    device.recover();
    assertThat(files.areSound()).isTrue();
  }

  @Test
  void aLargeAreaThatStaysBadOnAWorkingDeviceIsGivenUp() throws IOException {
    device.fail(SECTOR_BYTES, SIZE / 2);

    assertThat(files.read(1, SECTOR_BYTES, 1)).containsExactly(0);
    restart();
    assertThat(files.read(1, 0, SIZE)).startsWith(1).doesNotContain(2);
  }

  @Test
  @ExpectedToFail(
      value = "a whole bad file counts as an outage",
      withExceptions = UnreadableFileException.class)
  void aWholeFileThatStaysBadBesideAReadableOneIsGivenUpAndKept() throws IOException {
    files.create(2, SIZE, new byte[0], false);
    files.close();
    device.failAll();
    var other = new FailingDevice();
    SectorReader.Device devices =
        (path, channel) -> (path.equals(segment) ? device : other).reading(channel::read);

    other.isDown = true;
    assertThatThrownBy(() -> SegmentFiles.open(folder, devices)).hasMessageContaining("failing");
    other.isDown = false;
    files = SegmentFiles.open(folder, devices);

    assertThat(files.unreadableSectors(1)).hasSize(SIZE / SECTOR_BYTES);
    files.delete(1);
    assertThat(Path.of(segment + ".unreadable")).hasBinaryContent(content);
  }

  @Test
  void aStartIsRefusedWhileTheStorageFails() throws IOException {
    device.failAll();
    assertThatThrownBy(this::restart).hasMessageContaining("keep failing");

    device.recover();
    restart();

    assertWholeAfterMending();
  }

  @Test
  void readsThatFailedAtTheStartDoNotMisleadALaterRepair() throws IOException {
    device.failFor(1_000, 0, SECTOR_BYTES);
    restart();
    device.recover();

    deleteAllNames();

    assertWholeAfterMending();
  }

  @Test
  void aDeletedFileIsPutBackOnlyOnceItCanBeRead() throws IOException {
    deleteAllNames();
    device.failAll();
    assertThat(files.mend(losses::add)).isFalse();

    device.recover();

    assertWholeAfterMending();
  }

  @Test
  void aDeletedFileWithABadSectorIsALoss() throws IOException {
    deleteAllNames();
    device.fail(0, SECTOR_BYTES);

    assertThat(files.mend(losses::add)).isTrue();

    content[0] = 0;
    assertThat(segment).hasBinaryContent(content);
    assertThat(losses).containsExactly(1L);
  }

  @Test
  void aSegmentWithABadSectorOutlivesItsDeletion() throws IOException {
    device.fail(0, SECTOR_BYTES);
    restart();
    assertThat(files.unreadableSectors(1)).containsExactly(0);
    device.recover();
    assertWholeAfterMending();

    files.delete(1);

    assertThat(SegmentFiles.list(folder)).isEmpty();
    assertThat(Path.of(segment + ".unreadable")).hasBinaryContent(content);
  }

  @Test
  void noRepairOverwritesAFileThatHasContent() throws IOException {
    for (byte mark = 1; mark <= 2; mark++) {
      Files.write(segment, new byte[] {9, mark});
      assertThat(files.mend(losses::add)).isTrue();
    }

    assertThat(Path.of(segment + ".displaced")).hasBinaryContent(new byte[] {9, 1});
    assertThat(Path.of(segment + ".displaced-2")).hasBinaryContent(new byte[] {9, 2});
  }

  @Test
  void aReadOfARunningLogWaitsForTheStorage() throws Exception {
    var read = new CompletableFuture<byte[]>();
    try (var disk = FileDisk.open(folder, files, Runnable::run, why -> read.cancel(false))) {
      device.failFor(HOURS.toMillis(1), 0, SIZE);

      disk.read(1, SECTOR_BYTES, 1, read::complete);

      assertThat(read.get(2, MINUTES)).containsExactly(2);
    }
  }

  private SegmentFiles open() throws IOException {
    return SegmentFiles.open(folder, (path, channel) -> device.reading(channel::read));
  }

  private void deleteAllNames() throws IOException {
    Files.delete(segment);
    SecondNames.remove(segment);
  }

  private void restart() throws IOException {
    files.close();
    files = open();
  }

  private boolean write(int number) throws IOException {
    var bytes = ByteBuffer.wrap(new byte[] {(byte) number});
    return files.write(1, (number - 1) * SECTOR_BYTES, bytes, null);
  }

  private void assertWholeAfterMending() throws IOException {
    assertThat(files.mend(losses::add)).isTrue();
    assertThat(losses).isEmpty();
    assertThat(segment).hasBinaryContent(content);
  }
}
