package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class ExactJsonTest {
  @Test
  void noNumberChangesItsValue() {
    String json = "{\"b\":[1e400,1e-400,0.12345678901234567890123,1e99999999999]}";

    assertThat(ExactJson.read(json).toString()).isEqualTo(json);
  }

  /** A repeated creation must have the digest that an earlier release's command gave it. */
  @Test
  void otherDocumentsAreWrittenAsBefore() {
    String json = "{ \"a\": [1.50, 1e3, -0.0, -0, 7, true, null, \"\\u00e9\"], \"b\": {} }";

    assertThat(ExactJson.read(json).toString())
        .isEqualTo(JsonMapper.shared().readTree(json).toString());
  }
}
