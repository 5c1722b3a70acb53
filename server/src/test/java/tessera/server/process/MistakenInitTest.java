package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code init} on wiped seeds while the cluster's last server is stopped with SIGSTOP. */
final class MistakenInitTest {
  @Test
  void theSeedsEndWithTheStatusAfterWhichSystemdDoesNotStartThemAgain(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      cluster.found();
      List<ProcessCluster.Server> seeds = cluster.servers.subList(0, 3);
      cluster.server("s4").process().signal("STOP");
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
