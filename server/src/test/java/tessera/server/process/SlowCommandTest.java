package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class SlowCommandTest {
  private static final int EDITS = 60;
  private static final String EDIT =
      """
      {"client": "tab", "n": %d, "boards": {"doc": [{"op": "add", "path": "/a", "value": 1}]}}""";

  @AutoClose private ProcessCluster cluster;

  @Test
  void itAccountsForTheEditsOfEveryServer(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    String token = cluster.token("--subject=root", "--admin");
    List<Http> servers = cluster.servers.stream().map(it -> new Http(it.port, token)).toList();
    servers.get(0).insist("PUT", "/v1/boards/doc", "{\"app\": \"json\", \"init\": {}}");
    for (int n = 1; n <= EDITS; n++) {
      assertThat(servers.get(n % 3).edit(EDIT.formatted(n)).code()).isEqualTo(200);
    }

    List<JsonNode> bands =
        Http.json(slow("--json"))
            .path("servers")
            .valueStream()
            .flatMap(server -> server.path("edits").valueStream())
            .toList();

    assertThat(bands.stream().mapToLong(band -> band.path("count").asLong()).sum())
        .isEqualTo(EDITS);
    assertThat(bands.stream().flatMap(band -> band.path("stageMicros").propertyNames().stream()))
        .contains("lane_queue", "ordering", "majority", "delivery", "gateway_queue");
    assertThat(bands.stream().flatMap(band -> band.path("stageMicros").valueStream()))
        .allMatch(micros -> micros.asLong() > 0);
    assertThat(slow("--minutes=30")).contains("Where 60 confirmed edits", "doc");
    assertThat(servers.get(0).metric("tessera_edit_delivery_nanos_total")).isPositive();
    assertThat(servers.get(0).get("/v1/edit-times?minutes=31").code()).isEqualTo(400);
    var reader = new Http(cluster.servers.get(0).port, cluster.token("--subject=ada", "--read=*"));
    assertThat(reader.get("/v1/edit-times").code()).isEqualTo(403);
  }

  private String slow(String option) throws Exception {
    String url = "--url=http://" + cluster.server("s1").advertised;
    try (var command =
        LaunchedProcess.in(cluster.dir, "slow", url, "--secret-file=" + cluster.secret, option)) {
      assertThat(command.exitCode()).as(command.err()).isZero();
      return command.out();
    }
  }
}
