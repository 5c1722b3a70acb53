package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.StateHash;

class JsonWriterTest {
  private final JsonWriter writer = new JsonWriter();

  @ParameterizedTest
  @ValueSource(longs = {0, 9, 10, 1_800_000_000, Long.MAX_VALUE, -1, Long.MIN_VALUE})
  void numbersAndHashesAreWrittenAsTheirStringsAre(long number) {
    var hash = new StateHash(number, ~number);

    byte[] json = writer.begin().field("n", number).field("hash", hash).finish();

    assertThat(new String(json, UTF_8)).isEqualTo("{\"n\":%d,\"hash\":\"%s\"}", number, hash);
  }

  @Test
  void aNumberOrAHashMayBeWhatOutgrowsTheBuffer() {
    for (int length = 400; length < 600; length++) {
      String text = "x".repeat(length);

      JsonWriter json = new JsonWriter().begin().field("t", text);
      byte[] object = json.field("n", Long.MAX_VALUE).field("h", StateHash.ZERO).finish();

      assertThat(new String(object, UTF_8))
          .isEqualTo("{\"t\":\"%s\",\"n\":%d,\"h\":\"%s\"}", text, Long.MAX_VALUE, StateHash.ZERO);
    }
  }
}
