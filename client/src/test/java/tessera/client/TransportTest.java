package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TransportTest {
  private static final URI PLAIN = URI.create("http://s2:7400");
  private static final URI SECURE = URI.create("https://s2:7400");

  @Test
  void aProxysPathIsKept() {
    try (var client =
        TesseraClient.builder(List.of(URI.create("http://proxy:80/tessera/")), () -> "token")
            .build()) {
      assertThat(client.route("north")).hasToString("http://proxy:80/tessera");
    }
  }

  @Test
  void aTokenFromAFileIsStrippedAndABrokenOneIsNotQuoted() {
    Transport fromFile = Transport.of(NioSocketChannel.class, () -> "secret\n", false, null);
    Transport broken = Transport.of(NioSocketChannel.class, () -> "secret\nmore", false, null);

    assertThat(fromFile.currentToken()).isEqualTo("secret");
    assertThatIllegalArgumentException()
        .isThrownBy(broken::currentToken)
        .withMessageNotContaining("secret");
  }

  @Test
  void aTokenNeverLeavesTls() {
    Transport transport = Transport.of(NioSocketChannel.class, () -> "token", true, null);

    assertThat(transport.urlOf(PLAIN)).isEqualTo(SECURE);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TesseraClient.builder(List.of(SECURE, PLAIN), () -> "token"));
  }
}
