package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.runtime.CpuList;

/** All servers are killed while the latest edits are in their front logs alone. */
final class FrontLogTest {
  private static final Path STATUS = Path.of("/proc/self/status");

  /** They fill more than the segments that a start makes. */
  private static final int LARGE_EDITS = 450;

  private static final String SETTINGS = "{'app':'json','init':[]}";
  private static final String EDIT =
      "{'client':'c','n':%d,'boards':{'doc':[{'op':'add','path':'/-','value':%1$d}]}}";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyConfirmedEditIsThereAfterTheNextStart(
      boolean isPinned, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server server = cluster.server("s1");
      server.flags = List.of(isPinned ? "--cpus=" + threeCores() : "--lanes=2");
      cluster.found();
      assertThat(server.http.insist("PUT", "/v1/boards/doc", SETTINGS).code()).isIn(200, 201);

      int edits = 0;
      for (int kills = 0; server.http.metric("tessera_log_replayed_batches_total") == 0; kills++) {
        assertThat(kills).as("the kills before one met a change in the front log").isLessThan(10);
        for (int i = 0; i < 300; i++) {
          String edit = EDIT.formatted(++edits);
          assertThat(server.http.insist("POST", "/v1/edits", edit).code()).isEqualTo(200);
        }
        cluster.servers.forEach(ProcessCluster.Server::kill);
        for (ProcessCluster.Server each : cluster.servers) {
          each.start();
        }

        assertThat(server.http.insist("GET", "/v1/boards/doc", "").json().at("/state"))
            .hasSize(edits);
      }
    }
  }

  /** A busy log only reserves its new segments, where a quiet one fills them with zeros. */
  @Test
  void soIsEveryEditInSegmentsThatABusyLogHasMade(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server server = cluster.server("s1");
      cluster.found();
      assertThat(server.http.insist("PUT", "/v1/boards/doc", SETTINGS).code()).isIn(200, 201);
      String large = "{'op':'add','path':'/-','value':'%s'},{'op':'remove','path':'/0'}";
      String edit = "{'client':'c','n':%d,'settled':%d,'boards':{'doc':[" + large + "]}}";

      for (int n = 1; n <= LARGE_EDITS; n++) {
        String body = edit.formatted(n, n - 1, "x".repeat(200_000));
        assertThat(server.http.insist("POST", "/v1/edits", body).code()).isEqualTo(200);
      }
      cluster.servers.forEach(ProcessCluster.Server::kill);
      for (ProcessCluster.Server each : cluster.servers) {
        each.start();
      }

      assertThat(server.http.insist("GET", "/v1/boards/doc", "").json().at("/seq").asInt())
          .isEqualTo(LARGE_EDITS);
    }
  }

  private static CpuList threeCores() throws Exception {
    assumeTrue(Files.exists(STATUS), "only Linux can pin threads");
    CpuList allowed =
        CpuList.parse(
            Files.readString(STATUS).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1"));
    assumeTrue(allowed.size() >= 3, "two lanes need three cores");
    return new CpuList(allowed.cores().subList(allowed.size() - 3, allowed.size()));
  }
}
