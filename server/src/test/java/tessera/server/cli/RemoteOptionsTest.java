package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class RemoteOptionsTest {
  private final RemoteOptions options = new RemoteOptions();

  @Test
  void aTokenThatIsGivenBeatsASecretInTheEnvironment() {
    options.token = "narrow";

    assertThat(options.tokenWith(Map.of("TESSERA_SECRET_FILE", "secret"))).isEqualTo("narrow");
  }

  @Test
  void soDoesATokenInTheEnvironment() {
    assertThat(
            options.tokenWith(Map.of("TESSERA_SECRET_FILE", "secret", "TESSERA_TOKEN", "narrow")))
        .isEqualTo("narrow");
  }

  @Test
  void aTokenMayEndAsALineOfAFileDoes() {
    assertThat(options.tokenWith(Map.of("TESSERA_TOKEN", "a.b.c\r\n"))).isEqualTo("a.b.c");
  }

  @Test
  void aBrokenTokenIsRefusedWithoutBeingQuoted() {
    assertThatThrownBy(() -> options.tokenWith(Map.of("TESSERA_TOKEN", "hunter2\nhunter2")))
        .hasMessageContaining("a character that no token has")
        .hasMessageNotContaining("hunter2");
  }
}
