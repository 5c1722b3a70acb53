package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ThreadPlacementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "5     | 1 | 5 5 5 5 5",
        "5,2   | 1 | 5 2 2 2 5,2",
        "4-6   | 2 | 4 5 6 6 6 4,5,6",
        "0-3,9 | 3 | 0 1 2 3,9 3,9 3,9 0,1,2,3,9",
        "5,2   | 2 | 5,2 5,2 5,2 5,2 5,2 5,2"
      })
  void lanesGetCoresOfTheirOwnWhileAThirdRemainsForTheRest(
      String cpus, int lanes, String expected) {
    var placement = new ThreadPlacement(CpuList.parse(cpus), lanes);

    assertThat(
            Stream.concat(
                    Stream.of("protocol", "protocol-1", "protocol-2").limit(lanes),
                    Stream.of("gateway-2-1", "log-writer", "C2 CompilerThre", "GC Thread#0"))
                .map(thread -> placement.coresOf(thread).toString())
                .collect(Collectors.joining(" ")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "3-1", "-1", "one", "0-99999999999"})
  void aMalformedListIsRefused(String cpus) {
    assertThatThrownBy(() -> CpuList.parse(cpus)).isInstanceOf(StartupException.class);
  }
}
