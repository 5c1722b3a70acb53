package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/**
 * Two servers return after the directory was recovered without them, and an operator adopts them.
 */
class ServerAdoptionTest {
  private static final String EDIT =
      """
      {"client": "c", "n": %d, "at": %d, "boards": {"north": [{"op": "equip", "addBerths": ["B%1$d"]}]}}""";

  @TempDir Path dir;
  private ProcessCluster cluster;
  private Http survivor;
  private OpenApiValidator openApi;

  @Test
  void returningServersAreFencedAndReadableUntilTheyAreAdopted() throws Exception {
    try (var started = new ProcessCluster(dir, 3)) {
      cluster = started;
      cluster.found();
      survivor = cluster.server("s3").http;
      openApi = new OpenApiValidator(survivor.get("/v1/openapi.json").json());
      goOnWithoutTheOthers();

      cluster.server("s1").start();
      cluster.server("s2").start();
      Await.until("s1 and s2 are fenced", () -> run("s1", "status", 0).contains("FENCED: s1,s2"));

      observeFence(cluster.server("s1").http);
      assertThat(run("s3", "status", 0)).contains("tessera server adopt s1 s2");
      assertThat(run("s3", "server adopt s1 s2", 1))
          .containsPattern("s1 +north +frozen")
          .contains("Nothing was done");
      checkRoute();

      assertThat(run("s3", "server adopt s1 s2 --yes", 0)).contains("Adopted s1,s2");

      cluster.server("s1").awaitReady();
      cluster.server("s2").awaitReady();
      assertThat(cluster.server("s1").http.insist("GET", "/v1/boards/north", "").text())
          .contains("B1", "B3")
          .doesNotContain("B2");
      Await.until("a copy is kept", () -> run("s1", "status", 0).contains("KEPT COPY"));
      assertThat(run("s1", "status", 0)).doesNotContain("FENCED", "UNADOPTED");
      assertThat(run("s3", "audit", 0)).containsPattern("adopt .* servers=s1,s2");
    }
  }

  private void goOnWithoutTheOthers() throws Exception {
    run("s1", "board create north", 0);
    assertThat(edit("s3", 1).code()).isEqualTo(200);
    cluster.server("s3").stop();
    assertThat(edit("s1", 2).code()).isEqualTo(200);
    cluster.server("s1").kill();
    cluster.server("s2").kill();
    cluster.server("s3").start();
    Await.until("s3 is back", () -> run("s3", "status", 0).contains("1 of 3 servers answer"));
    run("s3", "board accept-loss --lost s1,s2 --yes", 0);
    assertThat(edit("s3", 3).code()).isEqualTo(200);
  }

  private void observeFence(Http fenced) throws Exception {
    Http.Response refused =
        fenced.send("POST", "/v1/edits", EDIT.formatted(4, System.currentTimeMillis()));
    assertThat(refused.code()).isEqualTo(503);
    assertThat(refused.field("message")).contains("s1 is fenced", "tessera server adopt");
    assertThat(fenced.get("/v1/boards/north").code()).isEqualTo(503);
    assertThat(fenced.get("/readyz").code()).isEqualTo(503);
    assertThat(fenced.get("/v1/boards").text()).contains("north");
    assertThat(fenced.get("/metrics").text()).containsPattern("(?m)^tessera_fenced 1");
    openApi.check("GET", "/v1/status", "", fenced.get("/v1/status"));
  }

  private void checkRoute() throws Exception {
    String body = "{\"servers\": [\"s1\"]}";
    openApi.check("POST", "/v1/adopt", body, survivor.insist("POST", "/v1/adopt", body));
    var planner = new Http(survivor.port(), cluster.token("--subject=ines", "--write=*"));
    assertThat(planner.send("POST", "/v1/adopt", body).code()).isEqualTo(403);
    assertThat(survivor.send("POST", "/v1/adopt", "{\"servers\": []}").code()).isEqualTo(400);
    assertThat(survivor.insist("POST", "/v1/adopt", "{\"servers\": [\"s9\"]}").code())
        .isEqualTo(404);
  }

  private Http.Response edit(String via, int n) throws Exception {
    return cluster
        .server(via)
        .http
        .insist("POST", "/v1/edits", EDIT.formatted(n, System.currentTimeMillis()));
  }

  private String run(String via, String command, int exitCode) throws Exception {
    var args = new ArrayList<>(List.of(command.split(" ", -1)));
    args.add("--url=http://127.0.0.1:" + cluster.server(via).http.port());
    args.add("--secret-file=" + cluster.secret);
    LaunchedProcess launch = LaunchedProcess.in(dir, args.toArray(String[]::new));
    assertThat(launch.exitCode()).as(launch.err()).isEqualTo(exitCode);
    return launch.out();
  }
}
