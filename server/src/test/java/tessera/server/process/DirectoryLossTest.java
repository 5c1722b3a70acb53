package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** The directory goes on from a server that never heard of a board. */
@SuppressWarnings("NullAway.Init")
class DirectoryLossTest {
  private static final String EDIT =
      """
      {"client": "c", "n": 1, "at": %d, "boards": {"%s": [{"op": "equip", "addBerths": ["%s"]}]}}""";

  private ProcessCluster cluster;

  @Test
  void theForgottenBoardIsAdoptedAndANewOneIsNew(@TempDir Path dir) throws Exception {
    try (var started = new ProcessCluster(dir, 6)) {
      cluster = started;
      cluster.found();
      Http admin = cluster.server("s4").http;
      var planner =
          new Http(cluster.server("s3").port, cluster.token("--subject=hans", "--write=hamburg"));
      cluster.server("s3").stop();
      run("s4", "board create rotterdam --servers s4,s5,s6");
      assertThat(edit(admin, "rotterdam", "Maasvlakte").code()).isEqualTo(200);

      for (String lost : List.of("s1", "s2")) {
        cluster.server(lost).kill();
        cluster.server(lost).wipe();
      }
      cluster.server("s3").start();
      Await.until(
          "s3 goes on", () -> exitCodeOf("board accept-loss .directory --lost s1,s2 --yes") == 0);
      run("s3", "server remove unlisted-servers");
      String pinned = "{\"app\": \"berth-plan\", \"servers\": [\"s4\", \"s5\", \"s6\"]}";
      assertThat(admin.insist("PUT", "/v1/boards/hamburg", pinned).code()).isIn(200, 201);

      assertThat(edit(planner, "hamburg", "Altenwerder").code()).isEqualTo(200);
      assertThat(planner.insist("GET", "/v1/boards/hamburg", "").text())
          .contains("Altenwerder")
          .doesNotContain("Maasvlakte");
      assertThat(planner.get("/v1/boards/rotterdam").code()).isEqualTo(403);
      assertThat(cluster.server("s3").http.insist("GET", "/v1/boards/rotterdam", "").text())
          .contains("Maasvlakte")
          .doesNotContain("Altenwerder");
    }
  }

  private static Http.Response edit(Http http, String board, String berth) throws Exception {
    return http.insist(
        "POST", "/v1/edits", EDIT.formatted(System.currentTimeMillis(), board, berth));
  }

  private void run(String server, String command) throws Exception {
    LaunchedProcess launch = start(server, command);
    assertThat(launch.exitCode()).as(launch.err()).isZero();
  }

  private int exitCodeOf(String command) throws Exception {
    return start("s3", command).exitCode();
  }

  private LaunchedProcess start(String server, String command) throws Exception {
    var args = new ArrayList<>(List.of(command.split(" ", -1)));
    args.add("--url=http://127.0.0.1:" + cluster.server(server).port);
    args.add("--secret-file=" + cluster.secret);
    return LaunchedProcess.in(cluster.dir, args.toArray(String[]::new));
  }
}
