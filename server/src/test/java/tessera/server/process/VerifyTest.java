package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

final class VerifyTest {
  @Test
  void deletedBoardsAreComparedToo(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      for (String board : List.of("live", "closed")) {
        http.insist("PUT", "/v1/boards/" + board, "{'app': 'json', 'init': {}}");
      }
      assertThat(http.insist("DELETE", "/v1/boards/closed", "").code()).isEqualTo(200);
      Await.until("it is noted", () -> http.get("/v1/boards").text().contains("\"deleted\""));

      assertThat(cluster.command("verify")).contains("all 2 boards agree");
    }
  }
}
