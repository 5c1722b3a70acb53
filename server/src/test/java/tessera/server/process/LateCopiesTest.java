package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;

/** Tests the fields and the setting that guard against late copies, as a client sees them. */
class LateCopiesTest {
  @TempDir Path dir;

  @Test
  void aBoardCanRequireATimeAndTellsItsEraAndTheAppliedTry() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      http.insist("PUT", "/v1/boards/log", "{\"app\": \"json\", \"replicas\": 3}");
      String at = "\"at\": " + System.currentTimeMillis() + ", ";

      Http.Response set = http.insist("PUT", "/v1/boards/log/retention", "{\"requireAt\": true}");

      assertThat(set.json().path("requireAt").asBoolean()).isTrue();
      assertThat(edit(http, 1, "").field("message")).contains("requires \"at\"");
      Http.Response stale = edit(http, 1, at + "\"sentIn\": \"0.7-0123456789abcdef\", ");
      assertThat(stale.json().path("beforeLoss").asBoolean()).isTrue();
      assertThat(stale.field("era")).isEqualTo("0");
      assertThat(edit(http, 1, at + "\"sentIn\": \"x\", ").field("reason")).isEqualTo("malformed");
      assertThat(edit(http, 1, at + "\"sentIn\": \"0\", ").field("status")).isEqualTo("confirmed");
      Http.Response retry = edit(http, 2, at + "\"retries\": [{\"client\": \"c\", \"n\": 1}], ");
      assertThat(retry.json().at("/appliedAs/n").asLong()).isEqualTo(1);
    }
  }

  private static Http.Response edit(Http http, long n, String fields) throws Exception {
    String edit = "{\"client\": \"c\", \"n\": %d, %s\"boards\": {\"log\": []}}";
    return http.insist("POST", "/v1/edits", edit.formatted(n, fields));
  }
}
