package tessera.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Hunting the bugs in {@code testing/sim/bugs} takes minutes, so a build only keeps them from
 * rotting.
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
