package tessera.server.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** Labels and deletion over HTTP, with the rights that they take, and through a backup. */
class LabelsAndDeletionTest {
  private static final String PLAN = "{'app':'berth-plan','init':{'berths':['B1'],'cranes':[]}}";
  private static final String NORTH = "/v1/boards/rtm-north";
  private static final String EDIT =
      "{'client':'c','n':%d,'boards':{'rtm-north':[{'op':'equip','addBerths':['B%<d']}]}}";

  @Test
  void aBoardIsLabelledDeletedBackedUpRestoredAndBroughtBack(@TempDir Path dir) throws Exception {
    String file = dir.resolve("fleet.backup").toString();
    try (var cluster = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 4)) {
      cluster.found();
      Http admin = cluster.server("s4").http;
      Http writer = new Http(admin.port(), cluster.token("--subject=w", "--write=rtm-*"));
      Http manager = new Http(admin.port(), cluster.token("--subject=m", "--manage=rtm-*"));
      admin.insist("PUT", NORTH, PLAN);
      assertThat(writer.insist("POST", "/v1/edits", EDIT.formatted(2)).code()).isEqualTo(200);

      label(writer, manager);
      delete(admin, writer, manager);

      String url = "--url=http://" + cluster.server("s1").advertised;
      for (String word : List.of("delete", "purge")) {
        String token = "--token=" + manager.token();
        try (var sent =
            LaunchedProcess.in(cluster.dir, "board", word, "rtm-north", "--yes", url, token)) {
          assertThat(sent.exitCode()).isEqualTo(word.equals("delete") ? 0 : 1);
        }
      }

      assertThat(cluster.command("audit"))
          .containsPattern("m +purge +rtm-north +forbidden")
          .doesNotContainPattern("operator:\\S+ +(delete|purge)")
          .containsPattern("w +label +rtm-north +done")
          .containsPattern("m +delete +rtm-north +done");
      cluster.command("backup", file);
      assertThat(cluster.command("verify")).contains("agree");
    }
    try (var fresh = new ProcessCluster(Files.createDirectory(dir.resolve("new")), 3)) {
      for (ProcessCluster.Server server : fresh.servers) {
        server.start();
      }
      fresh.command("restore", file, "--servers=3");
      Http admin = fresh.server("s2").http;
      assertSaysDeleted(admin.insist("GET", NORTH, ""));
      Await.until("it is not placed", () -> !admin.get("/v1/placement").text().contains("north"));

      assertThat(admin.insist("POST", NORTH + "/undelete", "").code()).isEqualTo(200);

      assertThat(admin.get("/v1/placement").text()).contains("rtm-north");
      JsonNode back = admin.insist("GET", NORTH, "").json();
      assertThat(back.path("labels")).isEqualTo(Http.json("{'port':'rtm'}"));
      assertThat(back.at("/state/berths")).hasSize(2);
      assertThat(admin.insist("DELETE", NORTH + "?purge=true", "").code()).isEqualTo(200);
      assertThat(admin.insist("DELETE", NORTH, "").code()).isEqualTo(200);
      assertThat(admin.insist("POST", NORTH + "/undelete", "").code()).isEqualTo(404);
      assertThat(admin.insist("GET", NORTH + "/history", "").json().has("deleted")).isFalse();
      assertThat(admin.insist("DELETE", "/v1/boards/never", "").code()).isEqualTo(404);
    }
  }

  private static void label(Http writer, Http manager) throws Exception {
    String labels = NORTH + "/labels";
    assertThat(manager.send("PATCH", labels, "{'port':'rtm'}").code()).isEqualTo(403);
    writer.insist("PATCH", labels, "{'port':'ams','old':'%s'}".formatted("é".repeat(127)));
    assertThat(writer.insist("PATCH", labels, "{'port':'rtm','old':null}").json().path("labels"))
        .isEqualTo(Http.json("{'port':'rtm'}"));
    String sixteenMore =
        IntStream.range(0, 16).mapToObj("'l%d':''"::formatted).collect(joining(",", "{", "}"));
    for (String bad :
        List.of(
            "",
            "[]",
            "{'a':1}",
            "{'':'x'}",
            "{'a':'x','a':'y'}",
            "{'a':'\\ud800'}",
            "{'%s':''}".formatted("n".repeat(65)),
            "{'a':'%s'}".formatted("é".repeat(128)),
            sixteenMore)) {
      assertThat(writer.insist("PATCH", labels, bad).field("reason"))
          .as(bad)
          .isEqualTo("malformed");
    }
    JsonNode read = writer.insist("GET", NORTH, "").json();
    assertThat(read.path("app").asString()).isEqualTo("berth-plan");
    assertThat(read.path("labels")).isEqualTo(Http.json("{'port':'rtm'}"));
    assertThat(read.path("seq").asLong()).isOne();
  }

  private static void delete(Http admin, Http writer, Http manager) throws Exception {
    assertThat(writer.send("DELETE", NORTH, "").code()).isEqualTo(403);
    assertThat(manager.send("DELETE", NORTH + "?purge=true", "").code()).isEqualTo(403);
    assertThat(manager.send("DELETE", "/v1/boards/ams", "").code()).isEqualTo(403);
    try (Socket socket = Socket.to(writer)) {
      socket.ask("{'type':'watch','ref':2,'board':'rtm-north'}");
      socket.next("snapshot");
      for (int times = 0; times < 2; times++) {
        assertThat(manager.insist("DELETE", NORTH, "").code()).isEqualTo(200);
      }
      socket.next("ended");
    }
    Await.until("no replica takes a watch", () -> refusesWatch(writer));
    assertThat(admin.get("/v1/placement").text()).doesNotContain("rtm-north");
    assertSaysDeleted(writer.insist("GET", NORTH + "?atLeast=1", ""));
    assertSaysDeleted(writer.insist("POST", "/v1/edits", EDIT.formatted(3)));
    assertSaysDeleted(writer.insist("PATCH", NORTH + "/labels", "{'a':'b'}"));
    assertThat(writer.insist("POST", "/v1/edits", EDIT.formatted(2)).code()).isEqualTo(200);
    assertThat(writer.insist("GET", NORTH + "/history", "").json().path("events")).hasSize(1);
    assertThat(admin.insist("PUT", NORTH, PLAN).code()).isEqualTo(409);
    assertThat(writer.send("POST", NORTH + "/undelete", "").code()).isEqualTo(403);
  }

  private static boolean refusesWatch(Http writer) throws Exception {
    try (Socket socket = Socket.to(writer)) {
      return socket.ask("{'type':'watch','ref':2,'board':'rtm-north'}").has("deleted");
    }
  }

  private static void assertSaysDeleted(Http.Response answer) {
    assertThat(answer.code()).isEqualTo(404);
    assertThat(answer.field("reason")).isEqualTo("no_such_board");
    assertThat(answer.json().path("deleted").asBoolean()).isTrue();
  }
}
