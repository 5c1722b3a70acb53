package tessera.control.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AppVersionsTest {
  private static final List<String> LOADED = List.of("tower@1a", "tower@2b", "tower@2br");

  @Test
  void aNewBoardGetsTheVersionThatFindsItsResources() {

    assertThat(AppVersions.newest("tower", LOADED)).isEqualTo("tower@2br");
  }
}
