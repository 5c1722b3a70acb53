package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** What users and operators see of a real server that has one board on each of three lanes. */
final class OneServerTest {
  private static final List<String> BOARDS = List.of("north", "south", "east");
  private static final Pattern LANE_NAME = Pattern.compile("s[1-3]#");
  private static final String EDIT =
      "{'client':'%1$s','n':1,'boards':{'%1$s':[{'op':'add','path':'/of','value':'%1$s'}]}}";

  @TempDir(cleanup = ON_SUCCESS)
  Path dir;

  @Test
  void everyAnswerCoversAllLanesAndNamesNone() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.flags = List.of("--lanes=3"));
      cluster.found();
      ProcessCluster.Server server = cluster.server("s2");
      for (String board : BOARDS) {
        server.http.insist("PUT", "/v1/boards/" + board, "{'app':'json','init':{}}");
        assertThat(server.http.insist("POST", "/v1/edits", EDIT.formatted(board)).text())
            .contains("confirmed")
            .doesNotContainPattern(LANE_NAME);
      }

      lookInside(server.http);
      watchViewsChange(server.http, cluster.server("s3"));
      deleteAndSalvage(server);
    }
  }

  private static void lookInside(Http http) throws Exception {
    Await.until(
        "it lists every replica",
        () -> http.get("/v1/replicas").json().path("replicas").size() == 3);
    assertThat(http.metric("tessera_peers")).isEqualTo(2);
    assertThat(http.get("/v1/cluster").json().findValuesAsString("name"))
        .containsExactlyInAnyOrder("s1", "s2", "s3");
    for (String route :
        List.of(
            "replicas",
            "placement",
            "status",
            "boards",
            "boards/south/replicas",
            "replicas/east")) {
      Http.Response response = http.insist("GET", "/v1/" + route, "");
      assertThat(response.code()).as(route).isEqualTo(200);
      assertThat(response.text()).doesNotContainPattern(LANE_NAME);
    }
  }

  private static void watchViewsChange(Http http, ProcessCluster.Server other) throws Exception {
    try (var socket = Socket.to(http)) {
      for (String board : BOARDS) {
        socket.send(
            "{\"type\":\"watch\",\"ref\":1,\"board\":\"%s\",\"local\":true}".formatted(board));
        assertThat(socket.next("snapshot").path("board").asString()).isEqualTo(board);
      }
      other.kill();
      other.start();

      for (var left = new HashSet<>(BOARDS); !left.isEmpty(); ) {
        JsonNode view = socket.next("view");
        assertThat(view.path("members")).map(JsonNode::asString).isSubsetOf("s1", "s2", "s3");
        left.remove(view.path("board").asString());
      }
    }
  }

  private void deleteAndSalvage(ProcessCluster.Server server) throws Exception {
    for (String board : BOARDS) {
      server.http.insist("DELETE", "/v1/boards/" + board + "?purge=true", "");
    }
    Await.until("all are set aside", () -> server.http.metric("tessera_set_aside_copies") == 3);
    Await.until("that is on disk", () -> server.http.metric("tessera_log_backlog_bytes") == 0);
    assertThat(server.process().out()).doesNotContainPattern(LANE_NAME);
    server.stop();

    String data = "--data=" + server.data;
    var states = new ArrayList<String>();
    for (int copy = 1; copy <= BOARDS.size(); copy++) {
      try (var salvage = LaunchedProcess.in(dir, "salvage", data, "--copy=" + copy)) {
        assertThat(salvage.exitCode()).as(salvage.err()).isZero();
        states.add(Http.json(salvage.out()).path("of").asString());
      }
    }
    assertThat(states).containsExactlyInAnyOrderElementsOf(BOARDS);

    assertThat(LaunchedProcess.in(dir, "verify", data).exitCode()).isZero();
    Files.move(server.data.resolve("lane-2"), dir.resolve("mislaid"));
    assertThat(LaunchedProcess.in(dir, "verify", data).exitCode()).isOne();
  }
}
