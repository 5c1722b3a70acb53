package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.testing.Http;

/**
 * Starts this build on the data folders of three servers that wrote an older disk format and were
 * killed. The logs of format 6 hold single-board and multi-board edits, view changes, and a
 * checkpoint of {@code notes}.
 */
final class OldDiskFormatTest {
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
    try (var cluster = new ProcessCluster(dir, 3, OldFolders.SECRET)) {
      new OldFolders("disk-6").start(cluster.servers);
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
   * servers of {@code south}.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 9, 10})
  void aLogWithRejectionsAndAnAcceptedLossReplaysToTheSameBoards(
      int format, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    var folders = new OldFolders("disk-" + format);
    try (var cluster = new ProcessCluster(dir, 3, OldFolders.SECRET)) {
      folders.start(cluster.servers);
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        folders.assertThatBoardsAreAsTheyWere(server);
        assertThat(read(server, "gone").field("reason")).isEqualTo("no_such_board");
      }
    }
  }

  /**
   * These five servers have also been through a mistaken loss of {@code south} and {@code east},
   * and hold kept copies of both. Those from format 12 on have two lanes. Those of format 13 have
   * lost only {@code south}.
   */
  @ParameterizedTest
  @ValueSource(ints = {11, 12, 13})
  void boardsAndKeptCopiesAreAsTheyWereBeforeAndAfterFinalizing(
      int format, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    var folders = new OldFolders("disk-" + format);
    try (var cluster = new ProcessCluster(dir, 5, OldFolders.SECRET)) {
      folders.start(cluster.servers);
      ProcessCluster.Server first = cluster.server("s1");
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
      }
      folders.assertThatBoardsAreAsTheyWere(first);
      assertThat(read(first, "gone").field("reason")).isEqualTo("no_such_board");

      assertThat(first.http.insist("POST", "/v1/upgrade/finalize", "").code()).isEqualTo(200);
      cluster.servers.forEach(ProcessCluster.Server::kill);
      for (ProcessCluster.Server server : cluster.servers) {
        server.start();
      }

      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        folders.assertThatBoardsAreAsTheyWere(server);
      }
    }
  }

  @Test
  void labelsRetentionAndADeletedBoardOfFormat13CanStillBeUsed(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 5, OldFolders.SECRET)) {
      new OldFolders("disk-13").start(cluster.servers);
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
      }
      ProcessCluster.Server first = cluster.server("s1");
      assertThat(first.http.insist("POST", "/v1/upgrade/finalize", "").code()).isEqualTo(200);

      assertThat(read(first, "north/retention").field("retainDays")).isEqualTo("90");
      assertThat(
              first
                  .http
                  .insist("PATCH", "/v1/boards/north/labels", "{'a':'b'}")
                  .json()
                  .path("labels"))
          .isEqualTo(Http.json("{'a':'b','port':'rtm'}"));
      assertThat(read(first, "shelved").code()).isEqualTo(404);
      assertThat(first.http.insist("POST", "/v1/boards/shelved/undelete", "").code())
          .isEqualTo(200);
      assertThat(read(first, "shelved").field("hash"))
          .isEqualTo("8ddb1054075b67ae1c8ff66e2a4741b4");
    }
  }

  private static Http.Response read(ProcessCluster.Server server, String board) throws Exception {
    return server.http.insist("GET", "/v1/boards/" + board, "");
  }
}
