package tessera.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class EncodedStringTest {
  @Test
  void aStringIsWrittenAsItsUtf8WhereverItStopsBeingAscii() {
    for (String text : List.of("", "quay", "Göteborg", "x".repeat(127) + "⚓", "half \ud800")) {
      assertThat(new Encoder(0).number(7).string(text).toBytes())
          .isEqualTo(new Encoder().number(7).bytes(text.getBytes(UTF_8)).toBytes());
    }
  }
}
