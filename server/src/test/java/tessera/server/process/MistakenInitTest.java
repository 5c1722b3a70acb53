package tessera.server.process;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;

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
  void seedsWithPinFilesRefuseItUntilTheFilesAreDeleted(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      String id = cluster.found().split("TESSERA_CLUSTER=", -1)[1].strip();
      Path pin = dir.resolve("pins/cluster");
      for (ProcessCluster.Server seed : cluster.servers) {
        seed.kill();
        seed.flags = List.of("--pin-file=" + pin);
        seed.start();
        seed.awaitReady();
      }
      assertThat(pin).hasContent(id);

      wipe(cluster.servers);
      LaunchedProcess init = cluster.init();
      assertThat(init.exitCode()).isEqualTo(1);
      assertThat(init.err()).contains("is pinned to cluster " + id, "delete its --pin-file");

      Files.delete(pin);
      for (ProcessCluster.Server seed : cluster.servers) {
        seed.kill();
        seed.wipe();
      }
      String next = cluster.found().split("TESSERA_CLUSTER=", -1)[1].strip();
      assertThat(next).isNotEqualTo(id);
      assertThat(pin).hasContent(next);
    }
  }

  @Test
  void seedsWithoutAPinRefuseItIfTheirClusterHasOtherServers(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      cluster.found();
      List<ProcessCluster.Server> seeds = cluster.servers.subList(0, 3);
      Await.until("the seeds have their notes", () -> notesIn(dir).size() == 3);
      cluster.server("s4").kill();

      wipe(seeds);
      LaunchedProcess init = cluster.init();
      assertThat(init.exitCode()).isEqualTo(1);
      assertThat(init.err()).contains("was a seed of a cluster that has other servers", ".seed");

      seeds.forEach(ProcessCluster.Server::kill);
      deleteNotesIn(dir);
      wipe(seeds);
      assertThat(cluster.init().exitCode()).isZero();
      wipe(seeds);
      assertThat(cluster.init().exitCode()).as("init after the seeds were alone").isZero();
    }
  }

  @Test
  void theSecondClusterIsFencedAndItsPinFollowsAnAdoption(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      cluster.found();
      List<ProcessCluster.Server> seeds = cluster.servers.subList(0, 3);
      ProcessCluster.Server survivor = cluster.server("s4");
      Path pin = dir.resolve("pin");
      seeds.forEach(seed -> seed.flags = List.of("--pin-file=" + pin));
      Await.until("the seeds have their notes", () -> notesIn(dir).size() == 3);
      deleteNotesIn(dir);
      survivor.process().pause();
      wipe(seeds);
      assertThat(cluster.init().exitCode()).isZero();

      survivor.process().signal("CONT");

      for (ProcessCluster.Server seed : seeds) {
        Await.until("it is fenced", () -> seed.http.get("/v1/boards/x").text().contains("fenced"));
      }
      order(cluster, dir, "board", "accept-loss", ".directory", "--lost=s1,s2,s3");
      order(cluster, dir, "server", "adopt", "s1", "s2", "s3");
      for (ProcessCluster.Server seed : seeds) {
        seed.awaitReady();
      }
      assertThat(pin).hasContent(survivor.http.insist("GET", "/v1/cluster", "").field("id"));
    }
  }

  private static List<File> notesIn(Path dir) {
    return List.of(requireNonNull(dir.toFile().listFiles((in, name) -> name.endsWith(".seed"))));
  }

  private static void deleteNotesIn(Path dir) throws IOException {
    for (File note : notesIn(dir)) {
      Files.delete(note.toPath());
    }
  }

  private static void order(ProcessCluster cluster, Path dir, String... words) throws Exception {
    var command = new ArrayList<>(List.of(words));
    command.add("--url=http://127.0.0.1:" + cluster.server("s4").port);
    command.addAll(List.of("--secret-file=" + cluster.secret, "--yes"));
    try (var order = LaunchedProcess.in(dir, command.toArray(String[]::new))) {
      assertThat(order.exitCode()).as(order.err()).isZero();
    }
  }

  private static void wipe(List<ProcessCluster.Server> seeds) throws Exception {
    seeds.forEach(ProcessCluster.Server::kill);
    for (ProcessCluster.Server seed : seeds) {
      seed.wipe();
      seed.start();
    }
  }
}
