package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;

/** An operator finds, reads and deletes the copy of a server that returns after its loss. */
class KeptCopyTest {
  private static final String EDIT =
      """
      {"client": "c", "n": %d, "at": %d, "boards": {"%s": [{"op": "equip", "addBerths": ["B%1$d"]}]}}""";

  @TempDir Path dir;
  private ProcessCluster cluster;
  private Http admin;
  private OpenApiValidator openApi;

  @Test
  void aLostEditIsReportedAndReadOnlineUntilItsCopyIsDeleted() throws Exception {
    try (var started = new ProcessCluster(dir, 6)) {
      cluster = started;
      cluster.found();
      admin = cluster.server("s1").http;
      openApi = new OpenApiValidator(admin.get("/v1/openapi.json").json());
      String copy = loseAnEdit();

      // History begins at the last checkpoint, and an edit that was slow to apply causes one.
      long after = call("GET", "/v1/status", "").json().at("/keptCopies/0/historyAfter").asLong();
      assertThat(run("status")).containsPattern(copy + " +north +s5 +2 +" + after + "\n");
      assertThat(run("board list")).containsPattern(copy + " +berth-plan +kept +[1-3] +s5");
      read(copy, after);
      checkRights(copy, after);
      tryToChange(copy);
      assertThat(run("verify")).contains("All replicas of all");
      run("backup " + dir.resolve("all.backup"));
      assertThat(run("verify --backup " + dir.resolve("all.backup"))).contains("its 2 boards");
      assertThat(call("GET", "/v1/placement", "").text()).doesNotContain(copy);
      assertThat(run("server drain s5")).contains("may be stopped");
      cluster.server("s5").kill();
      read(copy, after);

      run("board delete " + copy + " --yes");

      assertThat(call("GET", "/v1/boards/" + copy, "").code()).isEqualTo(404);
      assertThat(run("audit")).containsPattern("delete +" + copy);
    }
  }

  private void acceptLossOfAnEdit() throws Exception {
    run("board create north --servers s4,s5,s6");
    assertThat(edit("s4", 1).code()).isEqualTo(200);
    cluster.server("s4").stop();
    assertThat(edit("s5", 2).code()).isEqualTo(200);
    cluster.server("s5").kill();
    cluster.server("s6").kill();
    cluster.server("s4").start();
    Await.until("s4 is back", () -> run("status").contains("4 of 6 servers answer"));
    run("board accept-loss north --lost s5,s6 --yes");
  }

  /** Returns the name of the copy that has the edit. */
  private String loseAnEdit() throws Exception {
    acceptLossOfAnEdit();
    assertThat(edit("s4", 9).code()).isEqualTo(200);
    cluster.server("s5").start();
    Await.until(
        "the copy has been set aside, which renames it, and read through",
        () -> {
          var copy = call("GET", "/v1/status", "").json().at("/keptCopies/0");
          return copy.path("setAsideAt").isNumber() && copy.path("seq").isNumber();
        });
    assertThat(call("GET", "/v1/boards/north", "").text()).doesNotContain("B2");
    return call("GET", "/v1/boards", "").json().at("/boards/1/kept/board").asString();
  }

  private void read(String copy, long after) throws Exception {
    for (String query : List.of("", "?atLeast=2")) {
      assertThat(call("GET", "/v1/boards/" + copy + query, "").text()).contains("B1", "B2");
    }
    assertThat(call("GET", "/v1/boards/" + copy + "?atLeast=3", "").code()).isEqualTo(409);
    // A page ends at the copy's checkpoint, and only an empty one marks the end.
    var berths = new ArrayList<String>();
    for (int before = -1; before < berths.size(); ) {
      before = berths.size();
      call("GET", "/v1/boards/" + copy + "/history?after=" + (after + before), "")
          .json()
          .path("events")
          .forEach(it -> berths.add(it.at("/ops/0/addBerths/0").asString()));
    }
    assertThat(berths).containsExactlyElementsOf(List.of("B1", "B2").subList((int) after, 2));
    assertThat(call("GET", "/v1/boards/" + copy + "/history?after=0", "").code())
        .isEqualTo(after == 0 ? 200 : 410);
  }

  private void checkRights(String copy, long after) throws Exception {
    var owner = new Http(admin.port(), cluster.token("--subject=ines", "--write=north"));
    var stranger = new Http(admin.port(), cluster.token("--subject=eve", "--write=rec*"));
    for (String path :
        List.of("/v1/boards/" + copy, "/v1/boards/" + copy + "/history?after=" + after)) {
      assertThat(owner.get(path).code()).isEqualTo(200);
      assertThat(stranger.get(path).code()).isEqualTo(403);
    }
    assertThat(owner.send("DELETE", "/v1/boards/" + copy, "").code()).isEqualTo(403);
  }

  private void tryToChange(String copy) throws Exception {
    Http.Response edited =
        call("POST", "/v1/edits", EDIT.formatted(3, System.currentTimeMillis(), copy));
    assertThat(edited.code()).isEqualTo(400);
    assertThat(edited.field("reason")).isEqualTo("read_only");
    try (Socket socket = Socket.to(admin)) {
      String watch = "{\"type\": \"watch\", \"ref\": 2, \"board\": \"" + copy + "\"}";
      assertThat(socket.ask(watch).path("reason").asString()).isEqualTo("read_only");
    }
  }

  private Http.Response edit(String via, int n) throws Exception {
    return cluster
        .server(via)
        .http
        .insist("POST", "/v1/edits", EDIT.formatted(n, System.currentTimeMillis(), "north"));
  }

  private Http.Response call(String method, String path, String body) throws Exception {
    Http.Response response = admin.insist(method, path, body);
    openApi.check(method, path, body, response);
    return response;
  }

  private String run(String command) throws Exception {
    return run(command, 0);
  }

  private String run(String command, int exitCode) throws Exception {
    var args = new ArrayList<>(List.of(command.split(" ", -1)));
    args.add("--url=http://127.0.0.1:" + admin.port());
    args.add("--secret-file=" + cluster.secret);
    LaunchedProcess launch = LaunchedProcess.in(dir, args.toArray(String[]::new));
    assertThat(launch.exitCode()).as(launch.err()).isEqualTo(exitCode);
    return launch.out();
  }
}
