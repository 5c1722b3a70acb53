package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * Starts this build on the data folders of three servers that wrote an older disk format and were
 * killed. The logs of format 6 hold single-board and multi-board edits, view changes, and a
 * checkpoint of {@code notes}.
 */
final class OldDiskFormatTest {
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
        unpack(6, server);
        server.start();
      }
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        for (String board : HASHES.keySet()) {
          assertThat(read(server, board).field("hash")).as(board).isEqualTo(HASHES.get(board));
        }
        assertThat(server.process().out() + server.process().err())
            .contains(server.name)
            .doesNotContain("its checkpoint's hash");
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

  /**
   * These logs hold moves, rejected and held edits, a deletion, and an accepted loss of two of the
   * servers of {@code south}. {@code boards.json} has what the old build last answered.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9})
  void aLogWithRejectionsAndAnAcceptedLossReplaysToTheSameBoards(
      int format, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3, SECRET);
        FileSystem zip = openFolders(format)) {
      JsonNode boards = Http.json(Files.readString(zip.getPath("boards.json")));
      for (ProcessCluster.Server server : cluster.servers) {
        unpack(format, server);
        server.start();
      }
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        for (String board : List.of("north", "south", "notes")) {
          JsonNode answer = read(server, board).json();
          assertThat(answer.path("seq")).as(board).isEqualTo(boards.path(board).path("seq"));
          assertThat(answer.path("state")).as(board).isEqualTo(boards.path(board).path("state"));
        }
        assertThat(read(server, "gone").field("reason")).isEqualTo("no_such_board");
        assertThat(server.process().out() + server.process().err())
            .doesNotContain("its checkpoint's hash");
      }
    }
  }

  private static Http.Response read(ProcessCluster.Server server, String board) throws Exception {
    return server.http.insist("GET", "/v1/boards/" + board, "");
  }

  private static FileSystem openFolders(int format) throws IOException {
    return FileSystems.newFileSystem(Path.of("src/test/resources/formats/disk-" + format + ".zip"));
  }

  private static void unpack(int format, ProcessCluster.Server server) throws IOException {
    Files.createDirectory(server.data);
    try (FileSystem zip = openFolders(format);
        Stream<Path> files = Files.list(zip.getPath(server.name))) {
      for (Path file : files.toList()) {
        Files.copy(file, server.data.resolve(file.getFileName().toString()));
      }
    }
  }
}
