package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class ExactJsonTest {
  @Test
  void noNumberChangesItsValue() {
    String json = "{\"b\":[1e400,1e-400,0.12345678901234567890123,1e99999999999]}";

    assertThat(ExactJson.read(json).toString()).isEqualTo(json);
  }

  @Test
  void namesMayBeLongAndMayCollide() {
    var json = new StringJoiner(",", "{", "}").add('"' + "k".repeat(60_000) + "\":1");
    for (int name = 1_024; name < 2_048; name++) {
      json.add('"' + Integer.toBinaryString(name).replace("0", "BA").replace("1", "Ab") + "\":1");
    }

    assertThat(ExactJson.read(json.toString()).toString()).isEqualTo(json.toString());
    assertThat(ExactJson.MAPPER.readTree(json.toString().getBytes(UTF_8)).size()).isEqualTo(1_025);
  }

  /** A repeated creation must have the digest that an earlier release's command gave it. */
  @Test
  void otherDocumentsAreWrittenAsBefore() {
    String json = "{ \"a\": [1.50, 1e3, -0.0, -0, 7, true, null, \"\\u00e9\"], \"b\": {} }";

    assertThat(ExactJson.read(json).toString())
        .isEqualTo(JsonMapper.shared().readTree(json).toString());
  }
}
