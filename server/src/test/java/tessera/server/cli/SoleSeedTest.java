package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.Address;

final class SoleSeedTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 7400, 0.0.0.0, true",
    "127.0.0.1, 7400, 127.0.0.1, true",
    "192.0.2.1, 7400, 0.0.0.0, true",
    "127.0.0.1, 7401, 0.0.0.0, false",
    "127.0.0.2, 7400, 127.0.0.1, false",
    "203.0.113.9, 7400, 0.0.0.0, false"
  })
  void aSeedIsThisServerIfItNamesItsSocket(String host, int port, String listen, boolean isSelf) {
    var seed = new Address(host, port);
    var advertised = new Address("192.0.2.1", 7400);

    assertThat(SoleSeed.byOwnName(List.of(seed), new Address(listen, 7400), advertised))
        .containsExactly(isSelf ? advertised : seed);
  }
}
