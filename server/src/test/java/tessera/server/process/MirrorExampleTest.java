package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/** The example that mirrors a fleet into SQLite, through kills, a wipe, deletions and a restore. */
class MirrorExampleTest {
  private static final Path EXAMPLE =
      LaunchedProcess.LAUNCHER.resolveSibling("client/examples/mirror.py");
  private static final String PLAN = "{'app':'berth-plan','init':{'berths':['B1'],'cranes':[]}}";
  private static final String QUERY =
      "import sqlite3, sys; [print(*row) for row in sqlite3.connect(sys.argv[1]).execute(sys.argv[2])]";

  private final List<String> confirmed = new ArrayList<>();
  private @Nullable Process mirror;
  private int n;

  @SuppressWarnings("NullAway.Init") // JUnit sets it.
  @TempDir
  Path dir;

  @AfterEach
  void killTheMirror() throws InterruptedException {
    if (mirror != null) {
      mirror.destroyForcibly().waitFor();
    }
  }

  @Test
  void itHasEveryEditOnceAndEndsWithTheBoardsAsTheyAre() throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "python3 -c 'import sqlite3'").start().waitFor() == 0,
        "it needs Python");
    String file = dir.resolve("fleet.backup").toString();
    try (var cluster = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 3)) {
      cluster.found();
      Http http = cluster.server("s3").http;
      for (String board : List.of("north", "south", "brief")) {
        http.insist("PUT", "/v1/boards/" + board, PLAN);
      }
      for (int round = 0; round < 4; round++) {
        restartTheMirror(cluster);
        for (int i = 0; i < 25; i++) {
          book(http, List.of("north", "south", "brief").get(i % 3));
        }
        if (round == 1) {
          cluster.server("s1").kill();
          cluster.server("s1").wipe();
        } else if (round == 2) {
          cluster.server("s1").start();
          cluster.server("s1").awaitReady();
        }
      }
      killTheMirror();
      book(http, "brief");
      http.insist("DELETE", "/v1/boards/brief", "");
      restartTheMirror(cluster);
      Await.until(
          "it knows of the deletion",
          () -> rows("select board from boards where deleted").equals(List.of("brief")));
      awaitCalls(http, "north", "south");
      assertThat(rows("select board, seq from edits"))
          .containsExactlyInAnyOrderElementsOf(confirmed);

      http.insist("DELETE", "/v1/boards/brief?purge=true", "");
      cluster.command("backup", file);
      book(http, "north");
      http.insist("PUT", "/v1/boards/late", PLAN);
      book(http, "late");
      awaitCalls(http, "late", "north", "south");
      assertThat(rows("select board from gaps")).isEmpty();
    }
    try (var fresh = new ProcessCluster(Files.createDirectory(dir.resolve("new")), 3)) {
      for (ProcessCluster.Server server : fresh.servers) {
        server.start();
      }
      fresh.command("restore", file, "--servers=3");
      Http http = fresh.server("s2").http;
      http.insist("PUT", "/v1/boards/late", PLAN);
      book(http, "north");
      restartTheMirror(fresh);

      awaitCalls(http, "late", "north", "south");
      Await.until(
          "the restored boards have jumped, and the one that was made again has not",
          () ->
              rows("select board, reason from gaps order by 1")
                  .equals(List.of("north jump", "south jump")));
      assertThat(rows("select board from boards order by 1"))
          .containsExactly("late", "north", "south");
      assertThat(rows("select seq from boards where board = 'late'"))
          .containsExactly(http.insist("GET", "/v1/boards/late", "").json().path("seq").asString());
      assertThat(rows("select board, seq from edits"))
          .containsExactlyInAnyOrderElementsOf(confirmed);
    }
  }

  private void book(Http http, String board) throws Exception {
    String edit =
        "{'client':'c','n':%d,'at':%d,'boards':{'%s':[{'op':'book','call':{'id':'c%1$d','berth':'B1','start':%1$d,'end':%d}}]}}"
            .formatted(++n, System.currentTimeMillis(), board, n + 1);
    JsonNode outcome = http.insist("POST", "/v1/edits", edit).json();
    assertThat(outcome.path("status").asString()).isEqualTo("confirmed");
    confirmed.add(board + " " + outcome.path("seqs").path(board).asLong());
  }

  private void restartTheMirror(ProcessCluster cluster) throws Exception {
    killTheMirror();
    var command =
        new ArrayList<>(List.of("python3", EXAMPLE.toString(), dir.resolve("fleet.db").toString()));
    cluster.servers.forEach(server -> command.add("http://127.0.0.1:" + server.port));
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("mirror.log").toFile());
    builder.environment().put("TESSERA_TOKEN", cluster.token("--subject=mirror", "--read=*"));
    builder.environment().put("no_proxy", "*");
    mirror = builder.start();
  }

  private void awaitCalls(Http http, String... boards) throws Exception {
    var calls = new TreeSet<String>();
    for (String board : boards) {
      JsonNode plan = http.insist("GET", "/v1/boards/" + board, "").json().path("state");
      plan.path("calls").propertyNames().forEach(id -> calls.add(board + " " + id));
    }
    String query = "select board, id from calls join boards using(board) where not deleted";
    Await.until("the mirror has the boards' calls", () -> new TreeSet<>(rows(query)).equals(calls));
  }

  private List<String> rows(String query) throws Exception {
    Process python =
        new ProcessBuilder("python3", "-c", QUERY, dir.resolve("fleet.db").toString(), query)
            .start();
    return new String(python.getInputStream().readAllBytes(), UTF_8).lines().toList();
  }
}
