package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;

/**
 * Starts this build on the data folders of three servers that wrote disk format 6 and were killed.
 * Their logs hold single-board and multi-board edits, view changes, and a checkpoint of {@code
 * notes}.
 */
final class OldDiskFormatTest {
  private static final Path FOLDERS = Path.of("src/test/resources/formats/disk-6.zip");
  private static final String SECRET = "the secret of the format 6 fixture";

  /** What the old build last answered. */
  private static final Map<String, String> HASHES =
      Map.of(
          "east", "76f2faa0a0bcb71c795a653ba8652993",
          "west", "dd11040f809f56b599a8694254b69f0a",
          "notes", "5da8ee2dd24057c18962f0e4b6577ee0");

  private static final String EDIT =
      "{'client':'new','n':1,'boards':{'east':[{'op':'equip','addBerths':['B2']}],"
          + "'notes':[{'op':'add','path':'/new','value':1}]}}";

  @Test
  void everyBoardIsAsItWasAndTakesEditsThatOutliveARestart(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3, SECRET)) {
      for (ProcessCluster.Server server : cluster.servers) {
        unpack(server);
        server.start();
      }
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        for (String board : HASHES.keySet()) {
          assertThat(read(server, board).field("hash")).as(board).isEqualTo(HASHES.get(board));
        }
      }

      assertThat(cluster.server("s1").http.insist("POST", "/v1/edits", EDIT).json().path("seqs"))
          .isEqualTo(Http.json("{'east':7,'notes':16}"));
      // Each log now begins in one format and ends in another.
      cluster.servers.forEach(ProcessCluster.Server::kill);
      for (ProcessCluster.Server server : cluster.servers) {
        server.start();
      }
      for (ProcessCluster.Server server : cluster.servers) {
        assertThat(read(server, "notes").json().path("state"))
            .isEqualTo(Http.json("{'n2':2,'n5':5,'n20':20,'new':1}"));
      }
    }
  }

  private static Http.Response read(ProcessCluster.Server server, String board) throws Exception {
    return server.http.insist("GET", "/v1/boards/" + board, "");
  }

  private static void unpack(ProcessCluster.Server server) throws IOException {
    Files.createDirectory(server.data);
    try (FileSystem zip = FileSystems.newFileSystem(FOLDERS);
        Stream<Path> files = Files.list(zip.getPath(server.name))) {
      for (Path file : files.toList()) {
        Files.copy(file, server.data.resolve(file.getFileName().toString()));
      }
    }
  }
}
