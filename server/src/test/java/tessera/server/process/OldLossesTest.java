package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * Starts this build on folders of disk format 10 that have been through a mistaken {@code
 * accept-loss}. In each story the servers that were declared lost had confirmed the call {@code
 * on-the-lost-side} on the board {@code north}, behind a partition.
 */
final class OldLossesTest {
  private static final String EDIT =
      "{'client':'new','n':1,'boards':{'north':[{'op':'equip','addBerths':['B2']}]}}";

  /**
   * The board was on s4, s5 and s6, and went on from s4. The other two were still cut off at the
   * upgrade, or had met s4 and set their copies aside, or had won because nobody edited s4's side.
   */
  @ParameterizedTest
  @ValueSource(strings = {"lost-side-away", "lost-side-set-aside", "survivor-gave-way"})
  void theSideThatTheDirectoryListsGoesOnAndTheOtherStaysReadable(
      String story, @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    var folders = new OldFolders("disk-10-" + story);
    try (var cluster = new ProcessCluster(dir, 6, OldFolders.SECRET)) {
      folders.start(cluster.servers);
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
      }
      awaitTheLostSidesCall(cluster.server("s5"));

      for (ProcessCluster.Server server : cluster.servers) {
        folders.assertThatBoardsAreAsTheyWere(server);
      }
      assertThat(cluster.server("s6").http.insist("POST", "/v1/edits", EDIT).code()).isEqualTo(200);
    }
  }

  /**
   * The loss was accepted on s4 alone, so its roster has the highest era and the latest time, but
   * the directory never heard of it. s5 and s6 have both restarted, and so need a vouch.
   */
  @Test
  void aSurvivorThatTheDirectoryDoesNotListSupersedesNothing(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    var folders = new OldFolders("disk-10-survivor-unlisted");
    try (var cluster = new ProcessCluster(dir, 6, OldFolders.SECRET)) {
      folders.start(cluster.servers);
      Http operator = cluster.server("s1").http;
      Await.until(
          "a frozen copy",
          () -> operator.insist("GET", "/v1/status", "").json().path("frozen").size() == 1);

      for (String server : List.of("s5", "s6")) {
        String order = "{'servers':['" + server + "'],'board':'north','confirm':true}";
        Await.until("a vouch", () -> operator.insist("POST", "/v1/vouch", order).code() == 200);
      }
      awaitTheLostSidesCall(cluster.server("s5"));

      for (ProcessCluster.Server server : cluster.servers) {
        folders.assertThatBoardsAreAsTheyWere(server);
      }
      assertThat(cluster.server("s4").http.insist("POST", "/v1/edits", EDIT).code()).isEqualTo(200);
    }
  }

  /** The directory and the board went on from s3. s1 and s2 were removed, and are still away. */
  @Test
  void aForcedDirectoryGoesOnAndItsLostMembersRollNothingBack(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    var folders = new OldFolders("disk-10-directory-forced");
    try (var cluster = new ProcessCluster(dir, 5, OldFolders.SECRET)) {
      List<ProcessCluster.Server> survivors = cluster.servers.subList(2, 5);
      folders.start(survivors);
      for (ProcessCluster.Server server : survivors) {
        server.awaitReady();
        folders.assertThatBoardsAreAsTheyWere(server);
      }

      folders.start(cluster.servers.subList(0, 2));
      Http admin = cluster.server("s4").http;
      Await.until(
          "the status names both",
          () -> admin.insist("GET", "/v1/status", "").json().path("unadopted").size() == 2);
      assertThat(cluster.server("s1").http.get("/v1/boards/north").code()).isEqualTo(503);
      String adoption = "{'servers':['s1','s2'],'confirm':true}";
      assertThat(admin.insist("POST", "/v1/adopt", adoption).code()).isEqualTo(200);
      awaitTheLostSidesCall(cluster.server("s4"));

      for (ProcessCluster.Server server : survivors) {
        folders.assertThatBoardsAreAsTheyWere(server);
      }
      assertThat(cluster.server("s4").http.insist("POST", "/v1/edits", EDIT).code()).isEqualTo(200);
    }
  }

  private static void awaitTheLostSidesCall(ProcessCluster.Server server) throws Exception {
    Await.until("a copy with the call", () -> callsShownBy(server).contains("on-the-lost-side"));
  }

  private static List<String> callsShownBy(ProcessCluster.Server server) throws Exception {
    var calls = new ArrayList<String>();
    for (JsonNode entry : server.http.insist("GET", "/v1/boards", "").json().path("boards")) {
      String route = "/v1/boards/" + entry.path("board").asString() + "?atLeast=0";
      calls.addAll(
          server.http.insist("GET", route, "").json().path("state").path("calls").propertyNames());
    }
    return calls;
  }
}
