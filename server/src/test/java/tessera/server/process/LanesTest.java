package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;

/** Three real servers with 2, 3 and 1 lanes, while planners edit. Each test checks every edit. */
final class LanesTest {
  @AutoClose private ProcessCluster cluster;
  @AutoClose private Planners planners;

  @BeforeEach
  void startEditing(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.server("s1").flags = List.of("--lanes=2");
    cluster.server("s2").flags = List.of("--lanes=3");
    cluster.server("s3").flags = List.of("--lanes=1");
    cluster.found();
    planners = new Planners(cluster);
    planners.awaitProgress();
  }

  @AfterEach
  void nothingConfirmedIsLostAndAllReplicasAgree() throws Exception {
    planners.awaitProgress();
    planners.stopAndVerify();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelGivesEachDatagramToItsLane() throws Exception {
    ProcessCluster.Server server = cluster.server("s2");
    long whileBinding = server.http.metric("tessera_datagrams_misdirected_total");

    planners.awaitProgress();

    assertThat(server.http.metric("tessera_datagrams_misdirected_total")).isEqualTo(whileBinding);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aKilledServersPortIsFoundClosed() throws Exception {
    assumeThat(cluster.server("s1").process().javaVersion()).isGreaterThanOrEqualTo(22);

    cluster.server("s1").kill();

    for (String survivor : List.of("s2", "s3")) {
      Await.until(
          survivor + " finds the port closed",
          () -> cluster.server(survivor).http.metric("tessera_closed_ports_total") > 0);
    }
    cluster.server("s1").start();
    cluster.server("s1").awaitReady();
  }

  @Test
  void aFolderGainsLanesAndKeepsThemOnASmallerMachineUntilItIsWiped() throws Exception {
    ProcessCluster.Server server = cluster.server("s3");

    server.flags = List.of("--lanes=4");
    assertThat(lanesAfterRestartOf(server)).isEqualTo(4);

    server.flags = List.of("--lanes=1");
    server.javaOptions = "-XX:ActiveProcessorCount=1 -Xmx256m";
    assertThat(lanesAfterRestartOf(server)).isEqualTo(4);

    server.kill();
    server.wipe();
    assertThat(lanesAfterRestartOf(server)).isOne();
  }

  @Test
  void neitherALostSubfolderNorADamagedCountLosesALane() throws Exception {
    ProcessCluster.Server server = cluster.server("s1");

    server.kill();
    Files.move(server.data.resolve("lane-1"), cluster.dir.resolve("lost"));
    assertThat(lanesAfterRestartOf(server)).isEqualTo(2);

    Files.writeString(server.data.resolve("lanes"), "\0\0");
    assertThat(lanesAfterRestartOf(server)).isEqualTo(2);
  }

  private long lanesAfterRestartOf(ProcessCluster.Server server) throws Exception {
    server.kill();
    server.start();
    server.awaitReady();
    return server.http.metric("tessera_lanes");
  }
}
