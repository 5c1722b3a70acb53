package tessera.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Checks only that the planted bugs in {@code testing/sim/bugs} are not stale, because detecting
 * them takes minutes.
 */
final class PlantedBugsTest {
  @Test
  void eachStillAppliesAndCompiles() throws IOException, InterruptedException {
    Process check =
        new ProcessBuilder("bash", "bugs/run", "--check").redirectErrorStream(true).start();

    String output = new String(check.getInputStream().readAllBytes(), UTF_8);

    assertThat(check.waitFor()).as("bring the patch up to date:%n%s", output).isZero();
  }
}
