package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteUnitTest {
  @ParameterizedTest
  @CsvSource({
    "sda, 512, 512, 4096",
    "sda, 16384, 16384, 16384",
    "nvme0n1, 4096, 65536, 65536",
    "nvme0n1, 4096, 131072, 131072",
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

  @ParameterizedTest
  @CsvSource({"4, 0, 4", "64, 0, 64", "4, 32, 32", "16, 8, 16", "128, 4, 128", "1024, 256, 256"})
  void theLargerOfTheReportedAndTheDeclaredUnitCounts(int reported, int declared, int unit)
      throws IOException {
    assertThat(WriteUnit.choose(reported << 10, declared << 10)).isEqualTo(unit << 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 128, 1024})
  void aDeviceWithAnUnusualUnitIsRefusedUntilOneIsDeclared(int reported) {
    assertThatIOException()
        .isThrownBy(() -> WriteUnit.choose(reported << 10, 0))
        .withMessageContaining(reported + " KiB at once");
  }
}
