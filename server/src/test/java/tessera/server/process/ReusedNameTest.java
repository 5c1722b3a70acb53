package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;

/** A script with a fixed {@code client} is run again, with the same edit and with another. */
class ReusedNameTest {
  private static final String FIRST =
      """
      {"client": "job", "n": 1, "boards": {
        "east": [{"op": "add", "path": "/a", "value": {"x": 1, "y": "é"}}],
        "west": [{"op": "add", "path": "/a", "value": 2}]}}""";

  private static final String RESEND =
      """
      {"boards":{"west":[{"value":2.0,"path":"\\/a","op":"add"}],
      "east":[{"op":"add","value":{"y":"\\u00e9","x":1},"path":"/a"}]},
      "timeoutMs":4000,"settled":0,"n":1,"client":"job"}""";

  private static final String OTHER =
      """
      {"client": "job", "n": 1, "boards": {"%s": [{"op": "add", "path": "/other", "value": 1}]}}""";

  @TempDir Path dir;

  @Test
  void onlyTheSameEditGetsTheFirstOutcomeEvenAfterARestart() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      for (String board : List.of("east", "west")) {
        http.insist("PUT", "/v1/boards/" + board, "{\"app\": \"json\", \"replicas\": 3}");
      }
      Http.Response first = http.insist("POST", "/v1/edits", FIRST);
      assertThat(first.field("status")).isEqualTo("confirmed");
      check(http, first);

      List.of("s1", "s2", "s3").forEach(name -> cluster.server(name).kill());
      for (String name : List.of("s1", "s2", "s3")) {
        cluster.server(name).start();
      }

      check(cluster.server("s2").http, first);
    }
  }

  private static void check(Http http, Http.Response first) throws Exception {
    assertThat(http.insist("POST", "/v1/edits", RESEND).json().path("seqs"))
        .isEqualTo(first.json().path("seqs"));
    for (String board : List.of("east", "west")) {
      String other = OTHER.formatted(board);
      Http.Response refused = http.insist("POST", "/v1/edits", other);
      assertThat(refused.code()).isEqualTo(400);
      assertThat(refused.field("status")).isEqualTo("invalid");
      assertThat(refused.field("reason")).isEqualTo("reused");
      assertThat(refused.field("message")).contains("a different edit");
      try (Socket socket = Socket.to(http)) {
        String request = "{\"type\": \"edit\", \"ref\": 2, " + other.substring(1);
        assertThat(socket.ask(request).path("reason").asString()).isEqualTo("reused");
      }
      assertThat(http.insist("GET", "/v1/boards/" + board, "").text()).doesNotContain("other");
    }
  }
}
