package tessera.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checks the parser against Jackson, which serves as the reference for validity and for string
 * values.
 */
final class JsonReaderTest {
  private static final String SAMPLE =
      "[{\"op\": \"book\", \"call\":{\"note\":\"a long note, with \\\"quotes\\\", \\u00e5 and ö\\n\","
          + "\"start\":-10.5e+3,\"cranes\":[[],{},0]}},\ttrue,false,null]";
  private static final String ALPHABET = "[]{}\",:\\ue.-+01 \n\u0001tfnå";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void acceptsExactlyWhatJacksonAccepts() {
    int accepted = 0;
    for (int i = 0; i < 20_000; i++) {
      var text = new StringBuilder(SAMPLE);
      int at = random.nextInt(1, text.length());
      text.replace(at, at + random.nextInt(3), randomText(random.nextInt(3)));
      String json = text.toString();

      assertThat(isAccepted(json)).as(json).isEqualTo(jacksonAccepts(json));
      accepted += isAccepted(json) ? 1 : 0;
    }
    assertThat(accepted).isBetween(2_000, 18_000);
  }

  @Test
  void stringsSurviveTheirEscapes() {
    for (int i = 0; i < 2_000; i++) {
      String text = randomText(random.nextInt(30));
      byte[] theirs = JsonMapper.shared().writeValueAsBytes(text);

      assertThat(new JsonReader(theirs, 0, theirs.length).string()).isEqualTo(text);
      assertThat(new JsonReader(theirs, 0, theirs.length).word()).isEqualTo(text);
    }
  }

  private String randomText(int length) {
    var text = new StringBuilder();
    random.ints(length, 0, ALPHABET.length()).forEach(i -> text.append(ALPHABET.charAt(i)));
    return text.toString();
  }

  private static boolean isAccepted(String json) {
    try {
      byte[] bytes = json.getBytes(UTF_8);
      var in = new JsonReader(bytes, 0, bytes.length);
      in.skip();
      in.expectEnd();
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static boolean jacksonAccepts(String json) {
    try {
      return JsonMapper.shared().readTree(json).isArray();
    } catch (JacksonException e) {
      return false;
    }
  }
}
