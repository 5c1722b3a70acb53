package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

final class JsonInputTest {
  /** The parser reads a long text in pieces, so each value is tried across their borders. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "true",
        "0",
        "-1.50e+3",
        "\"å \\u00e5 \\\" 😀\"",
        "[ 1.0 ,{} ]",
        "{\"a\" : [\"}\"]}"
      })
  void aStateIsPassedOnAsItWasWritten(String state) {
    for (int padding : List.of(0, 40_000)) {
      for (int shift = 0; shift < (padding == 0 ? 1 : 4_100); shift++) {
        String head = "{\"x\":\"" + "ö".repeat(padding + shift) + "\",\"state\": " + state;

        assertThat(parse(head + "}").state).isEqualTo(state);
        assertThat(parse(head + " ,\"seq\":7}").state).isEqualTo(state);
      }
    }
  }

  @Test
  void whatAServerAcceptsIsRead() {
    String state = "{\"" + "n".repeat(100_000) + "\":" + "1".repeat(5_000) + "}";
    String deep = "[".repeat(500) + "]".repeat(500);

    assertThat(parse("{\"state\":" + Json.checked(state) + "}").state).isEqualTo(state);
    assertThat(parse("[{\"ops\":" + Json.checked(deep) + "}]").ops).isEqualTo(deep);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "[",
        "[1,]",
        "[] []",
        "[]]",
        "[01]",
        "['a']",
        "[\"\\x\"]",
        "[\"\n\"]",
        "[tru]",
        "[NaN]",
        "[/**/]"
      })
  void anythingButOneValueIsRefused(String json) {
    assertThatIllegalArgumentException().isThrownBy(() -> Json.checked(json));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "[7]", "{\"seq\":1.5}", "{\"seq\":\"1\"}", "{\"board\":{}}", "[{}"})
  void aMessageOfAnotherShapeIsRefused(String json) {
    assertThatIllegalArgumentException().isThrownBy(() -> parse(json));
  }

  @Test
  void aQuotedTextComesBackWhole() {
    String text = "a\"b\\c\n\u0001å😀";

    assertThat(JsonMapper.shared().readValue(Json.quoted(text), String.class)).isEqualTo(text);
  }

  private static ServerMessage parse(String json) {
    var messages = new ArrayList<ServerMessage>();
    ServerMessage.parse(json, messages::add);
    return messages.get(0);
  }
}
