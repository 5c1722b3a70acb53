package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import tessera.server.gateway.http.HttpRoutes;
import tessera.server.gateway.http.OpenApi;
import tools.jackson.databind.json.JsonMapper;

/** If this fails, mend {@code openapi.json}, and call the route in {@code OpenApiTest}. */
class OpenApiRoutesTest {
  private record Operation(String method, String path) {
    boolean isServedBy(HttpRoutes.Route route) {
      return route.method().name().equals(method) && route.path().matcher(path).matches();
    }
  }

  private final List<Operation> described = new ArrayList<>();

  OpenApiRoutesTest() {
    for (var path : JsonMapper.shared().readTree(OpenApi.TEXT).get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        described.add(new Operation(method.toUpperCase(Locale.ROOT), path.getKey()));
      }
    }
  }

  @Test
  void everyRouteIsDescribed() {
    assertThat(HttpRoutes.ROUTES)
        .filteredOn(route -> described.stream().noneMatch(each -> each.isServedBy(route)))
        .as("routes that openapi.json lacks")
        .isEmpty();
  }

  /** A generated client would otherwise use 32 bits, which hold neither a time nor every seq. */
  @Test
  void everyIntegerHas64Bits() {
    assertThat(OpenApi.TEXT)
        .doesNotContainPattern("\"integer\"(?!(, \"null\"])?,\\s+\"format\": \"int64\")");
  }

  @Test
  void allThatIsDescribedIsARoute() {
    assertThat(described)
        .filteredOn(each -> HttpRoutes.ROUTES.stream().noneMatch(each::isServedBy))
        .as("operations that no route serves")
        .isEmpty();
  }
}
