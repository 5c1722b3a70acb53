package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectFileTest {
  @Test
  void anyErrorOfTheBlockLayerShowsThatTheDeviceFails() {
    assertThat(
            Stream.of(
                    "Input/output error",
                    "Link has been severed",
                    "Connection timed out",
                    "No such device",
                    "Invalid exchange")
                .map(IOException::new))
        .allMatch(DirectFile::isErrorOfDevice);
  }

  @Test
  void aLackOfDirectReadsOrOfTheFileDoesNot(@TempDir Path folder) {
    assertThat(Stream.of("Invalid argument", "Operation not supported").map(IOException::new))
        .noneMatch(DirectFile::isErrorOfDevice);
    assertThat(DirectFile.failsAt(folder.resolve("deleted"), 0)).isFalse();
  }
}
