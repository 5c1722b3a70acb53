package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.io.FrontFolder;
import tessera.io.ThreadPriority;

final class ThreadPlacementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "5     | 1 | 5 5 5 5 5",
        "5,2   | 1 | 5 5,2 5,2 5,2 5,2",
        "4-6   | 2 | 4 5 4,5,6 4,5,6 4,5,6 4,5,6",
        "0-3,9 | 3 | 0 1 2 0,1,2,3,9 0,1,2,3,9 0,1,2,3,9 0,1,2,3,9",
        "5,2   | 2 | 5,2 5,2 5,2 5,2 5,2 5,2"
      })
  void onlyLanesStayOnACoreAndOnlyWhileAThirdRemainsForTheRest(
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

  @Test
  void theFrontLogIsWrittenOnTheLanesCores() {
    var placement = new ThreadPlacement(CpuList.parse("4-6"), 2);

    assertThat(placement.coresOf(FrontFolder.WRITER)).hasToString("4,5");
    assertThat(placement.priorityOf(FrontFolder.WRITER)).contains(ThreadPriority.URGENT);
  }

  @Test
  void threadsThatNoEditWaitsForGiveWay() {
    var placement = new ThreadPlacement(CpuList.parse("0-2"), 2);

    assertThat(List.of("protocol-1", "gateway-2-1", "GC Thread#0"))
        .allSatisfy(it -> assertThat(placement.priorityOf(it)).contains(ThreadPriority.URGENT));
    assertThat(List.of("archive", "C2 CompilerThre"))
        .allSatisfy(it -> assertThat(placement.priorityOf(it)).contains(ThreadPriority.BACKGROUND));
    assertThat(placement.priorityOf("C1 CompilerThre")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "3-1", "-1", "one", "0-99999999999"})
  void aMalformedListIsRefused(String cpus) {
    assertThatThrownBy(() -> CpuList.parse(cpus)).isInstanceOf(StartupException.class);
  }
}
