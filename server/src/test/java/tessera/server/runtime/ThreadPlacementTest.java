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
        "5     | 5 5 5 5 5 5",
        "5,2   | 5 2 2 2 2 5,2",
        "4-6   | 4 5 6 5 6 4,5,6",
        "0-3,9 | 0 1 2 1 3,9 0,1,2,3,9"
      })
  void theBusiestThreadsGetCoresOfTheirOwnWhileOneRemainsForTheRest(String cpus, String expected) {
    var placement = new ThreadPlacement(CpuList.parse(cpus), 1, 2);

    assertThat(
            Stream.of(
                    "protocol",
                    "gateway-2-1",
                    "gateway-2-2",
                    "log-writer",
                    "C2 CompilerThre",
                    "GC Thread#0")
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
