package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.jsondoc.Forgery;
import tessera.server.testing.Http;

/** A writer can give two states one running hash, and nobody takes the one for the other. */
final class ForgedHashTest {
  private static final String GENUINE = new String(Forgery.FOUND.genuine(), UTF_8);
  private static final String FORGED = new String(Forgery.FOUND.forged(), UTF_8);

  @Test
  void anEditThatKeepsTheHashIsShownAndOutlivesACrashAndAWipe(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      http.insist("PUT", "/v1/boards/doc", "{'app': 'json', 'init': {}}");
      Http.Response before = write(http, 1, GENUINE);
      cluster.server("s3").kill();

      Http.Response after = write(http, 2, FORGED);

      assertThat(after.field("hash")).isEqualTo(before.field("hash"));
      assertThat(after.field("sha256")).isNotEqualTo(before.field("sha256"));
      cluster.server("s3").start();
      cluster.server("s3").awaitReady();
      cluster.server("s2").kill();
      cluster.server("s2").wipe();
      cluster.server("s2").start();
      for (ProcessCluster.Server server : cluster.servers) {
        server.awaitReady();
        Http.Response read = server.http.insist("GET", "/v1/boards/doc?atLeast=2", "");
        assertThat(read.json().get("state")).isEqualTo(Http.json(FORGED));
      }
      assertThat(http.insist("GET", "/v1/boards/doc/history?after=0", "").json().get("events"))
          .hasSize(2);
    }
  }

  /** Replaces the document, and reads it. */
  private static Http.Response write(Http http, int n, String document) throws Exception {
    String edit =
        "{'client': 'c', 'n': %d, 'boards': {'doc': [{'op': 'replace', 'path': '', 'value': %s}]}}";
    assertThat(http.insist("POST", "/v1/edits", edit.formatted(n, document)).code()).isEqualTo(200);
    return http.insist("GET", "/v1/boards/doc?sha256=true", "");
  }
}
