package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.testing.FreePorts;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real Prometheus scrapes three servers, and answers every query of the shipped dashboard. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class DashboardTest {
  private static final String EDIT =
      "{'client': 'tab', 'n': %d, 'boards': {'doc': [{'op': 'add', 'path': '/a', 'value': 1}]}}";
  private static final String SETTINGS =
      """
      scrape_configs:
        - job_name: tessera
          scrape_interval: 1s
          authorization: {credentials: %s}
          static_configs: [{targets: %s}]
      """;

  @AutoClose private ProcessCluster cluster;

  @SuppressWarnings("UnusedVariable") // JUnit closes it.
  @AutoClose
  private AutoCloseable endOfPrometheus;

  private int edits;

  @Test
  void everyQueryHasData(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v prometheus").start().waitFor() == 0);
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    var admin = new Http(cluster.server("s1").port, cluster.token("--subject=root", "--admin"));
    admin.insist("PUT", "/v1/boards/doc", "{'app': 'json', 'init': {}}");
    var api = new Http(startPrometheus(dir), "");
    JsonNode dashboard = JsonMapper.shared().readTree(Path.of("../release/dashboard.json"));
    List<String> queries = dashboard.findValuesAsString("expr");

    assertThat(queries).hasSizeGreaterThanOrEqualTo(dashboard.path("panels").size());
    for (String query : queries) {
      String expanded = query.replace("$server", ".+").replace("$__rate_interval", "1m");
      String path = "/api/v1/query?query=" + URLEncoder.encode(expanded, UTF_8);
      Await.until(
          "a number from " + query,
          () -> {
            admin.insist("POST", "/v1/edits", EDIT.formatted(++edits));
            JsonNode series = api.insist("GET", path, "").json().at("/data/result/0/value/1");
            return series.asString("").matches("[0-9.e+-]+");
          });
    }
  }

  private int startPrometheus(Path dir) throws Exception {
    String token = cluster.token("--subject=prometheus", "--metrics");
    List<String> targets =
        cluster.servers.stream().map(it -> "'127.0.0.1:" + it.port + "'").toList();
    Path settings =
        Files.writeString(dir.resolve("scrape.yml"), SETTINGS.formatted(token, targets));
    int port = FreePorts.one();
    Process prometheus =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + settings,
                "--storage.tsdb.path=" + dir.resolve("series"),
                "--web.listen-address=127.0.0.1:" + port)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("prometheus.log").toFile())
            .start();
    endOfPrometheus = () -> prometheus.destroyForcibly().waitFor();
    return port;
  }
}
