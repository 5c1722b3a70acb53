package tessera.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiUrlsTest {
  @ParameterizedTest
  @CsvSource({
    "http://port:7400, http://port:7400/v1/status",
    "http://port:7400/#north, http://port:7400/v1/status",
    "https://port/tessera, https://port/tessera/v1/status",
    "https://[::1]/a%20b/, https://[::1]/a%20b/v1/status"
  })
  void aRouteStaysBelowTheServersPath(URI server, URI expected) {
    assertThat(ApiUrls.of(server, "/v1/status")).isEqualTo(expected);
  }
}
