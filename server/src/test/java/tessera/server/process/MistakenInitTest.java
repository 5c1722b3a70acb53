package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code init} on seeds that were wiped, and that hear from no other server. */
final class MistakenInitTest {
  @Test
  void pinnedSeedsRefuseItButTakeABackupOfTheirCluster(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      String id = cluster.found().split("TESSERA_CLUSTER=", -1)[1].strip();
      ProcessCluster.Server first = cluster.server("s1");
      String url = "--url=http://127.0.0.1:" + first.port;
      String secret = "--secret-file=" + cluster.secret;
      assertThat(first.http.insist("GET", "/v1/cluster", "").field("id")).isEqualTo(id);
      assertThat(LaunchedProcess.in(dir, "backup", "backup", url, secret).exitCode()).isZero();
      cluster.servers.forEach(ProcessCluster.Server::kill);

      first.flags = List.of("--cluster=" + Long.toHexString(Long.parseLong(id, 16) ^ (1L << 32)));
      try (var stray = LaunchedProcess.in(dir, first.command())) {
        assertThat(stray.exitCode()).isEqualTo(2);
        assertThat(stray.err()).hasLineCount(1).contains("belongs to cluster " + id);
      }
      for (ProcessCluster.Server seed : cluster.servers) {
        seed.flags = List.of("--cluster=" + id);
        seed.wipe();
        seed.start();
      }

      LaunchedProcess init = cluster.init();
      assertThat(init.exitCode()).isEqualTo(1);
      assertThat(init.err()).contains("is pinned to cluster " + id);
      assertThat(LaunchedProcess.in(dir, "restore", "backup", url, secret).exitCode()).isZero();
      first.awaitReady();
    }
  }

  @Test
  void theSeedsEndWithTheStatusAfterWhichSystemdDoesNotStartThemAgain(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      cluster.found();
      List<ProcessCluster.Server> seeds = cluster.servers.subList(0, 3);
      cluster.server("s4").process().pause();
      seeds.forEach(ProcessCluster.Server::kill);
      for (ProcessCluster.Server seed : seeds) {
        seed.wipe();
        seed.start();
      }
      assertThat(cluster.init().exitCode()).isZero();

      cluster.server("s4").process().signal("CONT");

      for (ProcessCluster.Server seed : seeds) {
        assertThat(seed.process().exitCode()).isEqualTo(2);
        assertThat(seed.process().err()).hasLineCount(1).contains("a seed of another cluster");
        Files.writeString(seed.process().errFile(), ""); // The cluster takes any line for a crash.
      }
    }
  }
}
