package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** Calls every operation that a real server describes, and holds it to its own description. */
@SuppressWarnings("NullAway.Init")
class OpenApiTest {
  private static final String BOARD = "{'app': 'json', 'replicas': 3, 'init': {'a': 1}}";
  private static final String EDIT =
      "{'client': 'c', 'n': %d, 'timeoutMs': 2000, 'boards': {'%s': [{'op': '%s', 'path': '/a'}]}}";

  private OpenApiValidator description;
  private Http admin;
  private Http stranger;

  @Test
  void realAnswersAreAsDescribed(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      for (ProcessCluster.Server server : cluster.servers.subList(0, 3)) {
        server.start();
      }
      admin = cluster.server("s1").http;
      stranger = new Http(admin.port(), "");
      description = new OpenApiValidator(stranger.insist("GET", "/v1/openapi.json", "").json());

      expect(503, "GET", "/readyz", "");
      expect(2, "POST", "/v1/init", "");
      useBoards();
      lookInside();
      makeMistakes(new Http(admin.port(), cluster.token("--subject=guest")));
      manageTheFleet(cluster.server("s4"));
      loseTheMajority(cluster);

      // A WebSocket has no answer to judge.
      assertThat(description.neverSucceeded()).containsExactly("connect");
      theJudgeCanSayNo();
    }
  }

  private void useBoards() throws Exception {
    expect(200, "GET", "/readyz", "");
    expect(2, "PUT", "/v1/boards/doc?timeoutMs=60000", BOARD);
    expect(200, "PUT", "/v1/boards/doc", BOARD);
    expect(200, "POST", "/v1/edits", EDIT.formatted(1, "doc", "remove"));
    expect(409, "POST", "/v1/edits", EDIT.formatted(2, "doc", "remove"));
    expect(200, "GET", "/v1/boards/doc?atLeast=1", "");
    expect(200, "GET", "/v1/boards/doc?sha256=true", "");
    expect(200, "GET", "/v1/replicas/doc", "");
    expect(200, "GET", "/v1/replicas/doc?at=99", "");
    expect(200, "GET", "/v1/boards/doc/history?after=0&limit=5", "");
    expect(200, "PUT", "/v1/boards/doc/retention", "{'retainDays': 30}");
    expect(200, "GET", "/v1/boards/doc/retention", "");
    expect(200, "GET", "/v1/boards/doc/revision", "");
    expect(200, "GET", "/v1/revision", "");
    expect(400, "PUT", "/v1/boards/doc/retention?revision=0", "{'retainDays': 1}");
    expect(200, "POST", "/v1/reads", "{'boards': ['doc']}");
    expect(200, "GET", "/v1/boards/doc?seq=0", "");
    expect(409, "GET", "/v1/boards/doc?seq=99", "");
    expect(200, "GET", "/v1/boards/doc/history?since=0&item=/a", "");
    expect(200, "POST", "/v1/diffs", "{'from': {'board': 'doc'}, 'to': {'state': [1]}}");
    expect(200, "POST", "/v1/previews", "{'undo': {'board': 'doc', 'seq': 1}}");
    String revert = "{'client': 'r', 'n': %d, 'toSeq': 0, 'ifSeq': 1}";
    expect(200, "POST", "/v1/boards/doc/revert", revert.formatted(1));
    expect(409, "POST", "/v1/boards/doc/revert", revert.formatted(2));
    expect(200, "POST", "/v1/changes", "{'boards': 'd*', 'part': [0, 1], 'waitMs': 10}");
    expect(400, "POST", "/v1/changes", "{'cursor': 'none'}");
    expect(200, "GET", "/v1/boards?match=d*&deleted=true&limit=5", "");
    expect(200, "GET", "/v1/search?vessel=Aurora", "");
  }

  private void lookInside() throws Exception {
    expect(200, "POST", "/v1/archival", "\0\0"); // Lists the boards.
    expect(400, "POST", "/v1/archival", "{}");
    expect(200, "GET", "/v1/servers/s2/relay?path=%2Fv1%2Freplicas%3Fserver%3Ds2", "");
    String paths =
        "/v1 /v1/openapi.json /v1/cluster /v1/placement /v1/replicas /v1/secrets /v1/policy /v1/edit-times /v1/audit /metrics /healthz";
    for (String path : paths.split(" ", -1)) {
      expect(200, "GET", path, "");
    }
  }

  private void manageTheFleet(ProcessCluster.Server spare) throws Exception {
    expect(409, "POST", "/v1/servers/s1/drain", "");
    expect(404, "POST", "/v1/servers/s4/drain", "");
    expect(200, "POST", "/v1/boards/doc/resize", "{'replicas': 3}");
    expect(2, "PUT", "/v1/boards/brief?timeoutMs=60000", BOARD);
    expect(200, "PATCH", "/v1/boards/brief/labels", "{'port': 'rtm', 'old': null}");
    expect(200, "DELETE", "/v1/boards/brief", "");
    expect(404, "GET", "/v1/boards/brief", "");
    expect(200, "POST", "/v1/boards/brief/undelete", "");
    assertThat(call(admin, "DELETE", "/v1/boards/brief?purge=true&timeoutMs=60000", ""))
        .isEqualTo(200);
    spare.start();
    spare.awaitReady();
    for (String verb : List.of("drain", "undrain", "remove")) {
      expect(200, "POST", "/v1/servers/s4/" + verb, "");
    }
    expect(200, "POST", "/v1/ok-to-stop", "{'servers': ['s1', 's2']}");
    expect(404, "POST", "/v1/ok-to-stop", "{'servers': ['s9']}");
    expect(400, "POST", "/v1/ok-to-stop", "{}");
    for (String path : List.of("replacement/pause", "replacement/resume", "upgrade/finalize")) {
      expect(200, "POST", "/v1/" + path, "");
    }
    expect(200, "POST", "/v1/adopt", "{'servers': ['s2']}");
    for (String path : List.of("/v1/status", "/v1/boards", "/v1/boards/doc/replicas")) {
      expect(200, "GET", path, "");
    }
  }

  private void makeMistakes(Http guest) throws Exception {
    expect(409, "PUT", "/v1/boards/doc", "{'app': 'berth-plan'}");
    expect(400, "PUT", "/v1/boards/other", "{'app': 'none'}");
    expect(400, "POST", "/v1/edits", EDIT.formatted(3, "doc", "shred"));
    expect(404, "POST", "/v1/edits", EDIT.formatted(4, "absent", "remove"));
    expect(413, "POST", "/v1/edits", " ".repeat(300_000));
    expect(404, "GET", "/v1/boards/absent", "");
    expect(400, "GET", "/v1/ws", "");
    assertThat(call(guest, "GET", "/v1/boards/doc", "")).isEqualTo(403);
    assertThat(call(guest, "GET", "/v1/replicas", "")).isEqualTo(403);
  }

  /** Edits that come before the loss is noticed end as 504, which is judged on the way. */
  private void loseTheMajority(ProcessCluster cluster) throws Exception {
    cluster.server("s2").kill();
    cluster.server("s3").kill();
    expect(503, "POST", "/v1/edits", EDIT.formatted(5, "doc", "remove"));
    expect(503, "GET", "/v1/boards/doc", "");
    expect(200, "GET", "/v1/replicas", "");
    expect(200, "GET", "/v1/status", "");
    expect(200, "POST", "/v1/vouch", "{'servers': ['s1']}");
    expect(200, "POST", "/v1/accept-loss", "{'servers': ['s2', 's3'], 'board': 'doc'}");
  }

  private void theJudgeCanSayNo() {
    var wrongType = new Http.Response(200, "{\"status\": \"confirmed\", \"seqs\": {\"a\": \"1\"}}");
    String edit = EDIT.formatted(1, "a", "remove");
    assertThatThrownBy(() -> description.check("POST", "/v1/edits", edit, wrongType))
        .hasMessageContaining("/seqs/a");
    assertThatThrownBy(() -> description.check("GET", "/healthz", "", new Http.Response(418, "{}")))
        .hasMessageContaining("the status is described");
  }

  /** Insists until the code, or with 2 any success, comes. It also tries without a token. */
  private void expect(int code, String method, String url, String body) throws Exception {
    Await.until(
        method + " " + url + " gives " + code,
        () -> {
          int given = call(admin, method, url, body);
          boolean isExpected = given == code || given / 100 == code;
          assertThat(isExpected || given == 503 || given == 504).as("%s: %d", url, given).isTrue();
          return isExpected;
        });
    if (code != 413) {
      assertThat(call(stranger, method, url, body) == 401)
          .as("%s needs a token", url)
          .isEqualTo(description.needsToken(method, url));
    }
  }

  private int call(Http http, String method, String url, String body) throws Exception {
    Http.Response answer = http.send(method, url, body);
    description.check(method, url, body, answer);
    return answer.code();
  }
}
