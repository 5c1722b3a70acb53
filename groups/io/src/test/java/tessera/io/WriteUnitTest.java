package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteUnitTest {
  @ParameterizedTest
  @CsvSource({
    "sda, 512, 512, 4096",
    "sda, 16384, 16384, 16384",
    "nvme0n1, 4096, 65536, 65536",
    "md0, 4096, 65536, 4096",
    "sda, unknown, 512, 4096"
  })
  void aDeviceAndItsPartitionsHaveTheUnitThatItReports(
      String name, String physical, String least, int unit, @TempDir Path devices)
      throws IOException {
    Path device = devices.resolve(name);
    Path queue = Files.createDirectories(device.resolve("queue"));
    Files.writeString(queue.resolve("physical_block_size"), physical + "\n");
    Files.writeString(queue.resolve("minimum_io_size"), least + "\n");
    Path partition = Files.createDirectory(device.resolve(name + "1"));
    Files.createFile(partition.resolve("partition"));

    assertThat(WriteUnit.ofDevice(device)).isEqualTo(unit);
    assertThat(WriteUnit.ofDevice(partition)).isEqualTo(unit);
  }
}
