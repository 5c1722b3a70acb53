package tessera.server.process;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/**
 * Each server has a small file system of its own, on which another program takes every free byte.
 */
final class FullDiskTest {
  private static final String BOARD = "/v1/boards/b";
  private static final String VALUE = "x".repeat(200_000);

  private final List<Path> mounts = new ArrayList<>();
  private final ScheduledExecutorService hog = Executors.newSingleThreadScheduledExecutor();
  private long n = 1;

  @Test
  void refusesEditsLosesNothingAndRecoversWhenRoomIsMade(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      for (ProcessCluster.Server server : cluster.servers) {
        mount(server.data, "tmpfs", "size=96m", "tmpfs");
      }
      Http http = editUntilFull(cluster);
      long confirmed = n - 1;
      assertThat(http.insist("GET", BOARD, "").json().path("state").path("n").asLong())
          .isBetween(confirmed, n);

      // Restarting is what an operator tries first, and that takes a view change.
      for (ProcessCluster.Server server : cluster.servers) {
        server.kill();
      }
      for (ProcessCluster.Server server : cluster.servers) {
        server.start();
      }
      assertThat(http.insist("GET", BOARD, "").json().path("seq").asLong()).isBetween(confirmed, n);

      assertRecoversWithRoom(cluster);
    } finally {
      unmount();
    }
  }

  @Test
  void soItDoesWhereOverwritingNeedsRoom(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      for (ProcessCluster.Server server : cluster.servers) {
        mountBtrfs(server.data);
      }
      Http http = editUntilFull(cluster);
      assertThat(http.insist("GET", BOARD, "").json().path("seq").asLong()).isBetween(n - 1, n);

      restartOnItsFullDisk(cluster.server("s3"));
      assertRecoversWithRoom(cluster);
    } finally {
      unmount();
    }
  }

  /** A snapshot shares every block of the log's reserve, which is then no reserve at all. */
  @Test
  void aWriteWaitsForRoomBehindASnapshot(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      for (ProcessCluster.Server server : cluster.servers) {
        mountBtrfs(server.data);
      }
      Http http = foundWithBoard(cluster);
      for (Path mount : mounts) {
        assertThat(succeeds("btrfs", "subvolume", "snapshot", mount.toString(), mount + "/old"))
            .isTrue();
      }
      var unused = hog.scheduleWithFixedDelay(this::fillDisks, 0, 1, TimeUnit.MILLISECONDS);
      Await.until(
          "a write waits",
          () ->
              tryEdit(http).code() == 503
                  && cluster.server("s1").process().out().contains("waiting for room"));
      Await.until("the alert can fire", () -> http.metric("tessera_log_disk_full") == 1);

      restartOnItsFullDisk(cluster.server("s3"));
      assertRecoversWithRoom(cluster);
    } finally {
      unmount();
    }
  }

  private static void restartOnItsFullDisk(ProcessCluster.Server server) throws Exception {
    server.kill();
    server.start();
    Await.until(
        "it has met its disk",
        () -> server.process().out().matches("(?s).*(waiting for room| serves ).*"));
  }

  private static Http foundWithBoard(ProcessCluster cluster) throws Exception {
    cluster.found();
    Http http = cluster.server("s1").http;
    assertThat(http.insist("PUT", BOARD, "{'app':'json'}").code()).isLessThan(300);
    return http;
  }

  private Http editUntilFull(ProcessCluster cluster) throws Exception {
    Http http = foundWithBoard(cluster);
    var unused = hog.scheduleWithFixedDelay(this::fillDisks, 0, 1, TimeUnit.MILLISECONDS);
    Await.until("edits are refused for want of room", () -> isRefusedAsFull(http));
    return http;
  }

  private void assertRecoversWithRoom(ProcessCluster cluster) throws Exception {
    makeRoom();
    for (ProcessCluster.Server server : cluster.servers) {
      server.awaitReady();
      Await.until("the disk has room", () -> server.http.metric("tessera_log_disk_full") == 0);
      assertThat(server.http.insist("POST", "/v1/edits", edit()).json().at("/seqs/b").asLong())
          .isEqualTo(n++);
    }
  }

  /**
   * Until it is confirmed the same edit is sent again, so that edit {@code n} takes seq {@code n}.
   */
  private Http.Response tryEdit(Http http) throws Exception {
    Http.Response answer = http.edit(edit());
    assertThat(answer.field("status")).isIn("confirmed", "refused", "unknown");
    if (answer.code() == 200) {
      assertThat(answer.json().at("/seqs/b").asLong()).isEqualTo(n++);
    }
    return answer;
  }

  private boolean isRefusedAsFull(Http http) throws Exception {
    Http.Response answer = tryEdit(http);
    return answer.code() == 503 && answer.field("message").contains("disk");
  }

  private String edit() {
    return "{'client':'c','n':%d,'boards':{'b':[{'op':'replace','path':'','value':{'n':%d,'v':'%s'}}]}}"
        .formatted(n, n, VALUE);
  }

  private void mountBtrfs(Path folder) throws Exception {
    String image = folder + ".image";
    assumeTrue(
        succeeds("truncate", "-s", "400M", image) && succeeds("mkfs.btrfs", "-q", image),
        "there is no mkfs.btrfs");
    mount(folder, "btrfs", "loop", image);
  }

  private void mount(Path folder, String type, String options, String source) throws Exception {
    Files.createDirectories(folder);
    assumeTrue(
        succeeds("mount", "-t", type, "-o", options, source, folder.toString()),
        "only root can mount a file system to fill");
    mounts.add(folder);
  }

  private void fillDisks() {
    var bytes = new byte[1 << 20];
    for (Path mount : mounts) {
      try (var ballast = Files.newOutputStream(mount.resolve("ballast"), CREATE, APPEND)) {
        while (true) {
          ballast.write(bytes);
        }
      } catch (IOException full) {
        // On to the next.
      }
    }
  }

  private void makeRoom() throws Exception {
    hog.shutdown();
    assertThat(hog.awaitTermination(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    for (Path mount : mounts) {
      Files.deleteIfExists(mount.resolve("ballast"));
    }
  }

  private void unmount() throws Exception {
    makeRoom();
    for (Path mount : mounts) {
      assertThat(succeeds("umount", mount.toString())).isTrue();
    }
  }

  private static boolean succeeds(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException noSuchCommand) {
      return false;
    }
  }
}
