package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MachineTest {
  @ParameterizedTest
  @CsvSource({
    " 1,  4096, 100000, false,  1",
    " 2,  4096, 100000, false,  1",
    " 3,  4096, 100000, false,  2",
    " 8,  4096, 100000, false,  5",
    "64, 65536, 100000, false, 16",
    " 8,   990, 100000, false,  2",
    " 8,   256, 100000, false,  1",
    " 8,  4096,     96, false,  1",
    "32,  4096, 100000, true,   2"
  })
  void theScarcestResourceDecidesTheLanes(
      int cores, long heapMib, long diskMib, boolean isShared, int lanes) {
    assertThat(new Machine(cores, heapMib << 20, diskMib << 20, isShared).lanes()).isEqualTo(lanes);
  }
}
