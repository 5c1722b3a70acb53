package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NoDirectReadsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStartWritesNothingOverSyncedBytes(int badSectors, @TempDir Path folder) throws Exception {
    assumeTrue(succeeds("mount", "-t", "ramfs", "ramfs", folder.toString()), "only root can mount");
    try {
      try (var files = SegmentFiles.open(folder)) {
        files.create(1, 1 << 20, new byte[0], false);
        files.write(1, 0, ByteBuffer.wrap(new byte[] {7}), null);
      }
      Path segment = folder.resolve("000000000001.log");
      Path original = Files.createLink(folder.resolve("original"), segment);
      Files.setLastModifiedTime(original, FileTime.fromMillis(0));
      var device = new FailingDevice();
      device.fail(SECTOR_BYTES, (1L + badSectors) * SECTOR_BYTES);

      SegmentFiles.open(folder, (path, channel) -> device.reading(channel::read)).close();

      assertThat(Files.getLastModifiedTime(original).toMillis()).isZero();
      assertThat(segment).hasSameBinaryContentAs(original);
    } finally {
      assertThat(succeeds("umount", "-l", folder.toString())).isTrue();
    }
  }

  private static boolean succeeds(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
