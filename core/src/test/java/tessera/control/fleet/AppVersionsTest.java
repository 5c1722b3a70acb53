package tessera.control.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AppVersionsTest {
  private static final List<String> LOADED = List.of("tower@1a", "tower@2b", "tower@2br");

  @Test
  void aNewBoardFindsItsResourcesOnlyOnceTheWayBackIsClosed() {
    assertThat(AppVersions.newest("tower", LOADED, 11)).isEqualTo("tower@2b");
    assertThat(AppVersions.newest("tower", LOADED, 12)).isEqualTo("tower@2br");
  }
}
