package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import example.stock.StockApp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.process.purse.PurseApp;
import tessera.server.process.saboteur.SaboteurApp;
import tessera.server.process.stamps.StampApp;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** Apps from jars, on real servers: what {@code docs/apps.md} promises. */
class UsersAppsTest {
  private int edits;

  @Test
  void theExampleRunsAndIsUpgradedWithoutTwoVersionsEverSharingABoard(@TempDir Path dir)
      throws Exception {
    Path first = Jars.of(StockApp.class, dir.resolve("first.jar"));
    Path second = Files.copy(first, dir.resolve("second.jar"));
    Jars.put(second, "what-is-new.txt", new byte[1]);
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.flags = List.of("--app=" + first));
      cluster.found();
      Http http = cluster.server("s1").http;
      ProcessCluster.Server s3 = cluster.server("s3");
      assertThat(create(http, "east", "stock", "{'bolts': 10}").field("status")).isEqualTo("ok");
      create(http, "west", "stock", "{'bolts': 0}");
      String transfer =
          "'east': [{'item': 'bolts', 'add': -7}], 'west': [{'item': 'bolts', 'add': 7}]";
      assertThat(edit(http, transfer)).isEqualTo("confirmed");
      assertThat(edit(http, transfer)).isEqualTo("short");
      assertThat(edit(http, "'east': [{'item': 7}]")).isEqualTo("malformed");

      // With another version only, a server stops: both with its replicas, and without them.
      s3.kill();
      assertStopsForLackOfTheApp(s3, second);
      s3.wipe();
      assertStopsForLackOfTheApp(s3, second);

      // With both it runs, but no board gets the new one until every server has it.
      restart(s3, first, second);
      assertIsRefusedForNow(s3.http, "stock", "[s1, s2]");
      restart(cluster.server("s1"), first, second);
      restart(cluster.server("s2"), first, second);
      assertThat(create(cluster.server("s2").http, "north", "stock", "{}").field("status"))
          .isEqualTo("ok");
      assertThat(create(http, "east", "stock", "{'bolts': 10}").code()).isEqualTo(200);
      assertEveryReplicaShows(cluster, "east", "{'bolts': 3}");
      assertEveryReplicaShows(cluster, "west", "{'bolts': 7}");
    }
  }

  @Test
  void anAppThatThrowsLeavesNoMarkOnAnyReplicaOrAnyOtherBoard(@TempDir Path dir) throws Exception {
    Path jar = Jars.of(SaboteurApp.class, dir.resolve("saboteur.jar"));
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.flags = List.of("--app=" + jar));
      cluster.found();
      Http http = cluster.server("s1").http;
      create(http, "bystander", "json", "[]");
      create(http, "victim", "saboteur", "[]");
      for (String place : List.of("create", "restore", "hash", "toJson")) {
        assertThat(create(http, "never", "saboteur", "['" + place + "']").code()).isEqualTo(400);
      }

      String append = "'bystander': [{'op': 'add', 'path': '/-', 'value': 1}]";
      assertThat(edit(http, "'victim': ['sound']")).isEqualTo("confirmed");
      assertThat(edit(http, "'victim': ['validate']")).isEqualTo("malformed");
      assertThat(edit(http, "'victim': ['apply']")).isEqualTo("app_failed");
      assertThat(edit(http, "'victim': ['hash']")).isEqualTo("app_failed");
      assertThat(edit(http, "'victim': ['hold'], " + append)).isEqualTo("app_failed");
      assertEveryReplicaShows(cluster, "victim", "['sound']");

      // Only a reader finds out that a state cannot be written. It survives restarts all the same.
      assertThat(edit(http, "'victim': ['toJson']")).isEqualTo("confirmed");
      restart(cluster.server("s2"), jar);
      cluster.server("s3").kill();
      cluster.server("s3").wipe();
      restart(cluster.server("s3"), jar);
      assertThat(http.insist("GET", "/v1/boards/victim", "").code()).isEqualTo(500);
      assertThat(http.insist("POST", "/v1/reads", "{'boards': ['victim', 'bystander']}").code())
          .isEqualTo(500);
      try (var socket = Socket.to(http)) {
        socket.send("{'type': 'watch', 'ref': 2, 'board': 'victim'}");
        assertThat(nextEvent(socket)).isEqualTo("stalled");
        Thread.sleep(1_500); // The server looks for a better feed twice a second.
        assertThat(edit(http, "'victim': ['mended']")).isEqualTo("confirmed");
        assertThat(List.of(nextEvent(socket), nextEvent(socket)))
            .containsExactly("snapshot", "live");
      }

      assertThat(edit(http, append)).isEqualTo("confirmed");
      assertEveryReplicaShows(cluster, "victim", "['mended']");
      assertEveryReplicaShows(cluster, "bystander", "[1]");
    }
  }

  @Test
  void pastStatesAreReplayedWithOtherClassesThanTheLiveBoardsAndWithItsMovesAsMoves(
      @TempDir Path dir) throws Exception {
    Path jar = Jars.of(PurseApp.class, dir.resolve("purse.jar"));
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.flags = List.of("--app=" + jar));
      cluster.found();
      Http http = cluster.server("s1").http;
      for (String board : List.of("east", "west")) {
        assertThat(create(http, board, "purse", "0").field("status")).isEqualTo("ok");
      }
      for (int move = 0; move < 3; move++) {
        assertThat(edit(http, "'east': [1], 'west': [1]")).isEqualTo("confirmed");
      }

      for (String board : List.of("east", "west")) {
        Http.Response past = http.insist("GET", "/v1/boards/" + board + "?seq=2", "");
        assertThat(past.json().path("state").asInt(-1)).as(past.text()).isEqualTo(2);
      }
    }
  }

  private static String nextEvent(Socket socket) throws Exception {
    String type = socket.next().path("type").asString();
    return type.equals("answer") ? nextEvent(socket) : type;
  }

  private static void assertStopsForLackOfTheApp(ProcessCluster.Server server, Path jar)
      throws Exception {
    server.flags = List.of("--app=" + jar);
    try (LaunchedProcess launch = LaunchedProcess.in(jar.getParent(), server.command())) {
      assertThat(launch.exitCode()).isOne();
      assertThat(launch.err())
          .hasLineCount(1)
          .containsPattern("stock@\\w{16}, which this server lacks");
    }
  }

  @Test
  void aNewAppOnOneServerIsRefusedForNowThroughAnyServer(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      restart(cluster.server("s3"), Jars.of(StockApp.class, dir.resolve("stock.jar")));

      assertIsRefusedForNow(cluster.server("s3").http, "stock", "[s1, s2]");
      assertIsRefusedForNow(cluster.server("s1").http, "stock", "[s1, s2]");
      assertThat(create(cluster.server("s1").http, "north", "stok", "{}").field("reason"))
          .isEqualTo("malformed");
    }
  }

  @Test
  void aLossIsAcceptedForAnAppThatReadsSeqUndeclaredOnlyOnRequest(@TempDir Path dir)
      throws Exception {
    Path stock = Jars.of(StockApp.class, dir.resolve("stock.jar"));
    Path stamp = Jars.of(StampApp.class, dir.resolve("stamp.jar"));
    try (var cluster = new ProcessCluster(dir, 5)) {
      cluster.servers.forEach(server -> server.flags = List.of("--app=" + stock, "--app=" + stamp));
      cluster.found();
      Http http = cluster.server("s1").http;
      for (String app : List.of("stock", "stamp")) {
        String board = "{'app': '" + app + "', 'init': {}, 'servers': ['s3', 's4', 's5']}";
        assertThat(http.insist("PUT", "/v1/boards/" + app, board).field("status")).isEqualTo("ok");
      }
      assertThat(edit(http, "'stamp': [{}]")).isEqualTo("confirmed");
      cluster.server("s4").kill();
      cluster.server("s5").kill();
      String loss = "{'servers': ['s4', 's5'], 'confirm': %s}";
      Await.until(
          "both boards have stalled",
          () -> acceptLoss(http, loss.formatted("false, 'unsafeVersions': true")).size() == 2);

      assertThat(acceptLoss(http, loss.formatted("true"))).containsExactly("stock");
      Http.Response refusal =
          http.insist("POST", "/v1/accept-loss", loss.formatted("true, 'board': 'stamp'"));
      assertThat(refusal.code()).isEqualTo(409);
      assertThat(refusal.field("message")).contains("--unsafe-versions");

      assertThat(acceptLoss(http, loss.formatted("true, 'unsafeVersions': true")))
          .containsExactly("stamp");
      assertThat(edit(http, "'stamp': [{}]")).isEqualTo("confirmed");
    }
  }

  private static List<String> acceptLoss(Http http, String body) throws Exception {
    JsonNode answer = http.insist("POST", "/v1/accept-loss?timeoutMs=30000", body).json();
    return answer.path("boards").valueStream().map(JsonNode::asString).toList();
  }

  private static void assertIsRefusedForNow(Http http, String app, String lacking)
      throws Exception {
    String body = "{'app': '" + app + "', 'init': {}}";
    Await.until(
        "the server has heard of the app",
        () -> !http.send("PUT", "/v1/boards/north", body).field("message").contains("no app"));
    Http.Response answer = http.send("PUT", "/v1/boards/north", body);
    assertThat(answer.code()).isEqualTo(503);
    assertThat(answer.field("reason")).isEqualTo("catching_up");
    assertThat(answer.field("message")).contains(lacking);
  }

  private static void restart(ProcessCluster.Server server, Path... jars) throws Exception {
    server.kill();
    server.flags = new ArrayList<>();
    for (Path jar : jars) {
      server.flags.add("--app=" + jar);
    }
    server.start();
    server.awaitReady();
  }

  private static Http.Response create(Http http, String board, String app, String init)
      throws Exception {
    return http.insist(
        "PUT", "/v1/boards/" + board, "{'app': '" + app + "', 'init': " + init + "}");
  }

  /** Its status if it is confirmed, or else the reason. */
  private String edit(Http http, String parts) throws Exception {
    String body =
        "{'client': 'c', 'n': %d, 'at': %d, 'boards': {%s}}"
            .formatted(++edits, System.currentTimeMillis(), parts);
    Http.Response answer = http.insist("POST", "/v1/edits", body);
    return answer.field(answer.code() == 200 ? "status" : "reason");
  }

  private static void assertEveryReplicaShows(ProcessCluster cluster, String board, String state)
      throws Exception {
    String path = "/v1/boards/" + board;
    Http.Response read = cluster.server("s1").http.insist("GET", path, "");
    assertThat(read.json().get("state")).isEqualTo(Http.json(state));
    for (ProcessCluster.Server server : cluster.servers) {
      Await.until(
          server.name + "'s own replica has " + read.text(),
          () -> server.http.get("/v1/replicas").text().contains(read.field("hash")));
    }
  }
}
