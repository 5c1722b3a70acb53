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
        mount(server.data);
      }
      cluster.found();
      Http http = cluster.server("s1").http;
      assertThat(http.insist("PUT", BOARD, "{'app':'json'}").code()).isLessThan(300);

      var unused = hog.scheduleWithFixedDelay(this::fillDisks, 0, 1, TimeUnit.MILLISECONDS);
      Await.until("edits are refused for want of room", () -> isRefusedAsFull(http));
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

      makeRoom();
      for (ProcessCluster.Server server : cluster.servers) {
        Await.until("the disk has room", () -> server.http.metric("tessera_log_disk_full") == 0);
        assertThat(server.http.insist("POST", "/v1/edits", edit()).json().at("/seqs/b").asLong())
            .isEqualTo(n++);
      }
    } finally {
      unmount();
    }
  }

  /**
   * Until it is confirmed the same edit is sent again, so that edit {@code n} takes seq {@code n}.
   */
  private boolean isRefusedAsFull(Http http) throws Exception {
    Http.Response answer = http.edit(edit());
    assertThat(answer.field("status")).isIn("confirmed", "refused", "unknown");
    if (answer.code() == 200) {
      assertThat(answer.json().at("/seqs/b").asLong()).isEqualTo(n++);
    }
    return answer.code() == 503 && answer.field("message").contains("disk");
  }

  private String edit() {
    return "{'client':'c','n':%d,'boards':{'b':[{'op':'replace','path':'','value':{'n':%d,'v':'%s'}}]}}"
        .formatted(n, n, VALUE);
  }

  private void mount(Path folder) throws Exception {
    Files.createDirectories(folder);
    assumeTrue(
        succeeds("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", folder.toString()),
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
