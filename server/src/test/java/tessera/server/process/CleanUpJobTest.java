package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.process.stuck.StuckApp;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** A job that is meant for text logs empties or deletes the files of all running servers. */
final class CleanUpJobTest {
  private static final String SETTINGS = "{'app':'json','replicas':3,'init':{'list':[]}}";
  private static final String EDIT =
      "{'client':'c','n':%d,'boards':{'doc':[{'op':'add','path':'/list/-','value':%1$d}]}}";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyEditOutlivesTheJobAndAPowerLoss(
      boolean deletes, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      assertThat(http.insist("PUT", "/v1/boards/doc", SETTINGS).code()).isIn(200, 201);
      assertThat(http.insist("POST", "/v1/edits", EDIT.formatted(1)).code()).isEqualTo(200);

      for (ProcessCluster.Server server : cluster.servers) {
        for (Path segment : server.segments()) {
          if (deletes) {
            Files.delete(segment);
          } else {
            Files.write(segment, new byte[0]);
          }
        }
      }
      assertThat(http.insist("POST", "/v1/edits", EDIT.formatted(2)).code()).isEqualTo(200);
      cluster.servers.forEach(ProcessCluster.Server::kill);
      for (ProcessCluster.Server server : cluster.servers) {
        server.start();
      }

      assertThat(http.insist("GET", "/v1/boards/doc", "").json().at("/state/list"))
          .hasToString("[1,2]");
    }
  }

  @Test
  void filesThatAreDeletedBeforeTheLogIsRecoveredArePutBack(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 1)) {
      cluster.found();
      ProcessCluster.Server server = cluster.server("s1");
      server.stop();
      Path journal;
      try (Stream<Path> files = Files.list(server.data)) {
        journal = files.filter(it -> it.toString().endsWith(".audit")).findAny().orElseThrow();
      }
      server.flags = List.of("--app=" + Jars.of(StuckApp.class, dir.resolve("stuck.jar")));
      server.start();
      assertThat(server.http.insist("GET", "/healthz", "").code()).isEqualTo(200);

      Files.delete(journal);

      Await.until("the audit log's file is back", () -> Files.exists(journal));
      assertThat(journal).content().contains("init");
    }
  }
}
