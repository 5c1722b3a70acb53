package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class TerminalTest {
  @Test
  void controlsAreEscapedAndOtherTextIsNot() {
    assertThat(printed("\033[2K\rDone\u009b2J\177\n"))
        .isEqualTo("\\u001b[2K\\u000dDone\\u009b2J\\u007f\n");
    assertThat(printed("Å £ © 港\t🚢\n")).isEqualTo("Å £ © 港\t🚢\n");
  }

  @Test
  void jsonMeansTheSame() {
    String json = JsonMapper.shared().writeValueAsString("a\033\u009b\177b");

    assertThat(JsonMapper.shared().readTree(printed(json)).asString())
        .isEqualTo("a\033\u009b\177b");
  }

  private static String printed(String text) {
    var bytes = new ByteArrayOutputStream();
    new PrintStream(new Terminal(bytes), true, UTF_8).print(text);
    return bytes.toString(UTF_8);
  }
}
