package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.process.ProcessCluster.Server;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** Reads fail for a while on all servers together, as when they share their storage. */
@EnabledOnOs(OS.LINUX)
final class ReadErrorsTest {
  private static final String BOARD = "/v1/boards/doc";
  private static final String EDIT =
      "{'client':'c','n':1,'boards':{'doc':[{'op':'add','path':'/ship','value':'Aurora'}]}}";
  private static final int ENDLESS = 1 << 24;

  @TempDir(cleanup = ON_SUCCESS)
  Path dir;

  @Test
  void runningServersLeaveTheirFilesAlone() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      confirmAnEdit(cluster);
      for (Server server : cluster.servers) {
        Files.write(failuresLeft(server), new byte[ENDLESS]);
      }
      for (Server server : cluster.servers) {
        Await.until("reads have failed", () -> Files.size(failuresLeft(server)) < ENDLESS - 100);
      }

      for (Server server : cluster.servers) {
        server.kill();
        assertThat(server.process().out()).doesNotContain("Another program");
        Files.delete(failuresLeft(server));
      }

      assertEditComesBack(cluster);
    }
  }

  @Test
  void errorsAtAStartCostNothingThenOrInALaterRepair() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      confirmAnEdit(cluster);
      for (Server server : cluster.servers) {
        server.kill();
        Files.write(failuresLeft(server), new byte[200]);
      }
      assertEditComesBack(cluster);

      for (Server server : cluster.servers) {
        server.awaitReady();
        Await.until("the errors have passed", () -> Files.size(failuresLeft(server)) == 0);
        Path segment = server.firstSegmentWith("Aurora");
        Files.delete(segment);
        Await.until("the file is back", () -> Files.exists(segment));
      }
      cluster.servers.forEach(Server::kill);

      assertEditComesBack(cluster);
    }
  }

  private void confirmAnEdit(ProcessCluster cluster) throws Exception {
    Path library = dir.resolve("failing-reads.so");
    String compile = "gcc -shared -fPIC -o \"$0\" src/test/resources/failing-reads.c -ldl";
    int status = new ProcessBuilder("bash", "-c", compile, library.toString()).start().waitFor();
    assumeTrue(status != 127, "there is no gcc");
    assertThat(status).isZero();
    for (Server server : cluster.servers) {
      String script =
          "#!/usr/bin/env bash\nLD_PRELOAD='%s' FAILING_READS='%s' exec '%s' \"$@\"\n"
              .formatted(library, failuresLeft(server), server.launcher);
      server.launcher = Files.writeString(dir.resolve(server.name + ".sh"), script);
      assertThat(server.launcher.toFile().setExecutable(true)).isTrue();
    }
    cluster.found();
    Http http = cluster.server("s1").http;
    assertThat(http.insist("PUT", BOARD, "{'app':'json','replicas':3,'init':{}}").code())
        .isIn(200, 201);
    assertThat(http.insist("POST", "/v1/edits", EDIT).code()).isEqualTo(200);
    for (Server server : cluster.servers) {
      Await.until("every log has the edit", () -> hasLogged(server));
    }
  }

  private static boolean hasLogged(Server server) throws Exception {
    for (Path segment : server.segments()) {
      if (Files.readString(segment, ISO_8859_1).contains("Aurora")) {
        return true;
      }
    }
    return false;
  }

  private Path failuresLeft(Server server) {
    return dir.resolve(server.name + ".failures");
  }

  private static void assertEditComesBack(ProcessCluster cluster) throws Exception {
    for (Server server : cluster.servers) {
      server.start();
    }
    assertThat(cluster.server("s1").http.insist("GET", BOARD, "").json().at("/state/ship"))
        .hasToString("\"Aurora\"");
  }
}
