package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonScannerTest {
  private static final JsonMapper JACKSON = new JsonMapper();
  private static final String SAMPLE =
      """
      { "a" : [1, -0.5e+3, 20E1, true, false, null, {}, [ ], [[0]]],
        "é\\"\\\\": {"b": "x y\\n\\u00e9\\/ 🚢", "": -0} }""";

  @Test
  void acceptsExactlyWhatJacksonDoesAndCompactsItToTheSameValue() {
    var random = new SplittableRandom(1);
    byte[] alphabet = SAMPLE.getBytes(UTF_8);
    int accepted = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] text = alphabet.clone();
      for (int changes = random.nextInt(1, 3); changes > 0; changes--) {
        text[random.nextInt(text.length)] =
            random.nextBoolean() ? alphabet[random.nextInt(text.length)] : (byte) random.nextInt();
      }

      Optional<JsonNode> ours = compact(text).map(JACKSON::readTree);

      assertThat(ours).as(() -> new String(text, UTF_8)).isEqualTo(byJackson(text));
      accepted += ours.isPresent() ? 1 : 0;
    }
    assertThat(accepted).isBetween(1_000, 49_000);
  }

  @Test
  void noValueThatIsCutShortPassesForWhole() {
    var whole = ByteBuffer.wrap(SAMPLE.getBytes(UTF_8));
    for (int length = 0; length < whole.capacity(); length++) {
      byte[] cut = new byte[length];
      whole.get(0, cut);

      assertThat(compact(cut)).isEmpty();
    }
  }

  /** What follows the text in its array may be another client's request. */
  @Test
  void nothingBeyondTheTextsLengthIsRead() {
    byte[] whole = SAMPLE.getBytes(UTF_8);
    for (int length = 0; length < whole.length; length++) {
      var scanner = new JsonScanner(whole, length);
      assertThatThrownBy(() -> scanner.skipValue(RequestJsonReader.MAX_DEPTH, () -> {}))
          .isInstanceOf(RequestDeniedException.class);
      assertThat(scanner.offset()).isLessThanOrEqualTo(length);
    }
  }

  @Test
  void undoesEveryEscape() {
    assertThat(scanner("\"é\\\"\\\\\\/\\b\\f\\n\\r\\t\\u00e9\\ud83d\\uDEA2.\"").string())
        .isEqualTo("é\"\\/\b\f\n\r\té🚢.");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "-0, 0",
    "9223372036854775807, 9223372036854775807",
    "9223372036854775808, -1",
    "18446744073709551617, -1",
    "-7, -1",
    "7.0, -1",
    "7e1, -1"
  })
  void aCountIsWholeAndFits(String number, long count) {
    assertThat(scanner(number).count()).isEqualTo(count);
  }

  private static JsonScanner scanner(String json) {
    return new JsonScanner(json.getBytes(UTF_8));
  }

  private static Optional<byte[]> compact(byte[] text) {
    var scanner = new JsonScanner(text);
    try {
      scanner.skipValue(RequestJsonReader.MAX_DEPTH, () -> {});
    } catch (RequestDeniedException broken) {
      return Optional.empty();
    }
    return Optional.of(scanner.compactSince(0)).filter(all -> scanner.peek() == JsonScanner.END);
  }

  private static Optional<JsonNode> byJackson(byte[] text) {
    try {
      return Optional.of(
          JACKSON.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString()));
    } catch (JacksonException | CharacterCodingException broken) {
      return Optional.empty();
    }
  }
}
