package tessera.io;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PageCacheRepairTest {
  private static final int SIZE = 3 * SECTOR_BYTES + 100;

  @TempDir Path directory;

  @Test
  void onlySectorsThatDifferOrCouldNotBeReadAreWritten() throws IOException {
    byte[] stored = ones(0, 3 * SECTOR_BYTES);
    stored[SECTOR_BYTES + 7] = 0;
    Path path = Files.write(directory.resolve("segment"), new byte[SIZE]);

    try (var file = FileChannel.open(path, WRITE)) {
      PageCacheRepair.writeDifferences(
          ones(0, SIZE), ByteBuffer.wrap(stored, 0, 3 * SECTOR_BYTES), Set.of(), file);
    }

    byte[] written = ones(SECTOR_BYTES, 2 * SECTOR_BYTES);
    Arrays.fill(written, 3 * SECTOR_BYTES, SIZE, (byte) 1);
    assertThat(path).hasBinaryContent(written);
  }

  @Test
  void aWriteThatTheDeviceNeverGotIsMadeAgain() throws IOException {
    Path path = Files.write(directory.resolve("segment"), ones(0, SECTOR_BYTES));
    byte[] cached = ones(0, SIZE);

    try (var file = FileChannel.open(path, WRITE)) {
      PageCacheRepair.repair(path, cached, List.of(), file);
    }

    assertThat(path).hasBinaryContent(cached);
  }

  @Test
  void aSectorThatCouldNotBeReadIsNotOverwrittenWithZeros() throws IOException {
    Path path = Files.write(directory.resolve("segment"), ones(0, SIZE));

    try (var file = FileChannel.open(path, WRITE)) {
      PageCacheRepair.repair(path, ones(SECTOR_BYTES, SIZE), List.of(0), file);
    }

    assertThat(path).hasBinaryContent(ones(0, SIZE));
  }

  @Test
  void sectorsThatOnlyTheCacheGivesAreNotWrittenInPlace() throws IOException {
    Path path = Files.write(directory.resolve("segment"), new byte[SIZE]);
    var device = new FailingDevice();
    device.failAll();
    var direct = new SectorReader(path, device.reading((target, position) -> -1), SIZE);

    try (var file = FileChannel.open(path, WRITE)) {
      assertThat(PageCacheRepair.repair(direct, ones(0, SIZE), List.of(), file)).isFalse();
    }

    assertThat(path).hasBinaryContent(new byte[SIZE]);
  }

  private static byte[] ones(int from, int to) {
    byte[] bytes = new byte[SIZE];
    Arrays.fill(bytes, from, to, (byte) 1);
    return bytes;
  }
}
