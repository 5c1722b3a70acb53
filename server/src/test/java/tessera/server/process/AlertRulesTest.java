package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** promtool tests the rules on made-up series, and so cannot tell that one has been renamed. */
final class AlertRulesTest {
  @Test
  void aServerHasEveryMetricThatTheRulesName(@TempDir Path dir) throws Exception {
    List<String> named =
        Pattern.compile("(tessera|process)_\\w+")
            .matcher(Files.readString(Path.of("../release/alerts.yml")))
            .results()
            .map(found -> "\n" + found.group() + " ")
            .toList();

    try (var cluster = new ProcessCluster(dir, 1)) {
      cluster.server("s1").start();
      assertThat(cluster.server("s1").http.insist("GET", "/metrics", "").text()).contains(named);
    }
  }
}
