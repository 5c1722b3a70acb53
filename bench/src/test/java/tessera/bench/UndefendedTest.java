package tessera.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Checks that the patches in {@code bench/undefended} still apply. Running them would take too long
 * for a build.
 */
final class UndefendedTest {
  @Test
  void eachStillApplies() throws IOException, InterruptedException {
    Process check =
        new ProcessBuilder("bash", "undefended/run", "--check").redirectErrorStream(true).start();

    String output = new String(check.getInputStream().readAllBytes(), UTF_8);

    assertThat(check.waitFor()).as("bring the patch up to date:%n%s", output).isZero();
  }
}
