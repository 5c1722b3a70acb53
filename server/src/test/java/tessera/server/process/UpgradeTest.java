package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;

/**
 * A rolling restart under load, from the build that {@code tessera.previous} names to this one and
 * back. {@code release/upgrade-test} names the latest release; by default it is this build too.
 */
final class UpgradeTest {
  private static final Path PREVIOUS =
      Path.of(System.getProperty("tessera.previous", LaunchedProcess.LAUNCHER.toString()));
  private static final String MOVE =
      "{'client':'mover','n':%d,'boards':{'east':[{'op':'equip','addBerths':['B%<d']}],"
          + "'west':[{'op':'equip','addBerths':['B%<d']}]}}";

  private int moves;

  @Test
  void twoReleasesWorkTogetherAndReadEachOthersDisks(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.launcher = PREVIOUS);
      cluster.found();
      for (String board : new String[] {"east", "west"}) {
        String settings = "{'app':'berth-plan','replicas':3,'init':{}}";
        assertThat(cluster.server("s1").http.insist("PUT", "/v1/boards/" + board, settings).code())
            .isIn(200, 201);
      }
      try (var planners = new Planners(cluster)) {
        roll(cluster, planners, LaunchedProcess.LAUNCHER);
        if (!PREVIOUS.equals(LaunchedProcess.LAUNCHER)) {
          roll(cluster, planners, PREVIOUS);
        }
        planners.stopAndVerify();
      }
    }
  }

  /** The first server to change also loses its disk, and so is filled by the other build. */
  private void roll(ProcessCluster cluster, Planners planners, Path launcher) throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      server.stop();
      assertThat(server.process().out()).contains("all 5 boards carry on elsewhere");
      if (server.name.equals("s1")) {
        server.wipe();
      }
      server.launcher = launcher;
      server.start();
      server.awaitReady();
      planners.awaitProgress();
      for (ProcessCluster.Server via : cluster.servers) {
        moveVia(via);
      }
    }
  }

  private void moveVia(ProcessCluster.Server server) throws Exception {
    Await.until(
        "a move is confirmed",
        () -> server.http.insist("POST", "/v1/edits", MOVE.formatted(++moves)).code() == 200);
    assertThat(server.http.insist("GET", "/v1/boards/east", "").field("hash"))
        .isEqualTo(server.http.insist("GET", "/v1/boards/west", "").field("hash"));
  }
}
