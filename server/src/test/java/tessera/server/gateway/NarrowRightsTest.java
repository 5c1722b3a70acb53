package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.BackupRequest;
import tessera.api.BoardSpec;
import tessera.base.Encoder;
import tessera.server.auth.Rights;
import tessera.server.gateway.http.HttpRoutes;
import tessera.server.testing.Http;

/** The rights to read metrics, to take backups and to make boards each open one route. */
final class NarrowRightsTest {
  private static final List<String> OPEN_TO_ANY_TOKEN =
      List.of(
          "/v1/cluster",
          "/v1/placement",
          "/v1/openapi.json",
          "/healthz",
          "/readyz",
          "/v1/ws",
          // These show only what the token may read.
          "/v1/boards",
          "/v1/changes",
          "/v1/search");

  @AutoClose private final FakeServer server = new FakeServer();

  @Test
  void eachRightOpensItsOwnRouteAndNoOther() throws Exception {
    assertThat(routesOpenTo(bearer(List.of(), true, false))).containsExactly("GET /metrics");
    assertThat(routesOpenTo(bearer(List.of(), false, true))).containsExactly("POST /v1/archival");
    assertThat(routesOpenTo(bearer(List.of("*"), false, false)))
        .containsExactly("PUT /v1/boards/north");
  }

  @Test
  void onlyBoardsThatMatchThePatternMayBeMade() throws Exception {
    Http maker = bearer(List.of("rotterdam-*"), false, false);

    assertThat(maker.send("PUT", "/v1/boards/antwerp-1", "{'app':'json'}").code()).isEqualTo(403);
    assertThat(server.requests).isEmpty();
    assertThat(maker.send("PUT", "/v1/boards/rotterdam-1", "{'app':'json'}").code()).isEqualTo(200);
  }

  @Test
  void theBackupRightCannotRestore() throws Exception {
    Http archivist = bearer(List.of(), false, true);
    var spec = new BoardSpec("b", "json", 3, "", List.of(), "");

    assertThat(archive(archivist, new BackupRequest.Enter(spec, 0))).isEqualTo(403);
    assertThat(archive(archivist, new BackupRequest.Load("b", 0, 0, new byte[1]))).isEqualTo(403);
    assertThat(archive(archivist, new BackupRequest.Open("b", 0))).isEqualTo(403);
    assertThat(archive(archivist, new BackupRequest.Retain("b", 1))).isEqualTo(403);
    assertThat(server.requests).isEmpty();
    assertThat(archive(archivist, new BackupRequest.Copy("b"))).isEqualTo(200);
  }

  private Http bearer(List<String> create, boolean metrics, boolean backup) {
    return server.as(
        new Rights(
            "job", false, List.of(), List.of(), create, metrics, backup, Long.MAX_VALUE / 2));
  }

  private static int archive(Http http, BackupRequest request) throws Exception {
    var body = new Encoder();
    request.write(body);
    return http.send("POST", "/v1/archival", new String(body.toBytes(), US_ASCII)).code();
  }

  private static List<String> routesOpenTo(Http http) throws Exception {
    var open = new ArrayList<String>();
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      String path = route.path().pattern().replace("([^/]*)", "north");
      String body =
          switch (path) {
            case "/v1/reads" -> "{'boards':['north']}";
            case "/v1/previews" -> "{'undo':{'board':'north','seq':1}}";
            case "/v1/diffs" -> "{'from':{'board':'north'},'to':{'board':'north'}}";
            default -> "{'client':'c','n':1,'boards':{'north':[]}}";
          };
      if (!OPEN_TO_ANY_TOKEN.contains(path)
          && !route.path().matcher("/").matches()
          && http.send(route.method().name(), path, body).code() != 403) {
        open.add(route.method() + " " + path);
      }
    }
    return open;
  }
}
