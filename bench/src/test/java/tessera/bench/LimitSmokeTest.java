package tessera.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the limit program at a twentieth of its size. It checks the results, but never speed. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class LimitSmokeTest {
  private static final int UNSUPPORTED_SYSTEM = 4;

  @Test
  void everyReplicaAndWatcherGetsEveryConfirmedEdit(@TempDir Path dir)
      throws IOException, InterruptedException {
    Path output = dir.resolve("output");
    String command =
        "limit/run --boards 1000 --threads 2 --unpinned --warmup 0 --seconds 1 lone 200";

    int exit =
        new ProcessBuilder(command.split(" ", -1))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start()
            .waitFor();

    String printed = Files.readString(output);
    assumeTrue(exit != UNSUPPORTED_SYSTEM, printed);
    assertThat(printed)
        .contains("\nlone,")
        .containsPattern("check passed: [1-9]\\d* edits confirmed, .* [1-9]\\d* events");
    assertThat(exit).isZero();
  }
}
