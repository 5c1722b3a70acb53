package tessera.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RightsTest {
  @ParameterizedTest
  @CsvSource({"north, false", "recovered-*, false", "*north, true"})
  void makingABoardWithARecoveredNameTakesTheRightToBothNames(String glob, boolean may) {
    var rights = new Rights("ines", false, List.of(), List.of(), List.of(glob), false, false, 0);

    assertThat(rights.mayCreate("recovered-1.north")).isEqualTo(may);
  }
}
