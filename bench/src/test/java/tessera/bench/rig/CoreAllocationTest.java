package tessera.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CoreAllocationTest {
  @ParameterizedTest
  @CsvSource({
    "32, 9, 2, 8",
    "32, 3, 8, 0",
    "12, 3, 3, 0",
    "16, 9, 0, 0",
    "32, 36, 0, 0",
    "1, 3, 0, 0",
    "32, 12, 0, 0"
  })
  void serversGetCoresOfTheirOwnOnlyIfThereAreEnough(int cores, int servers, int each, int shared) {
    assertThat(CoreAllocation.automaticSharedCores(cores, servers)).isEqualTo(shared);
    assertThat(CoreAllocation.automaticCoresEach(cores, servers)).isEqualTo(each);
  }
}
