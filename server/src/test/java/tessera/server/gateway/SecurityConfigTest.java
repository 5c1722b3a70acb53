package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.http.HttpRoutes;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.RawSocket;
import tessera.server.testing.Socket;

/** Attacks on a gateway by pages of other sites, and by bearers of small or spent tokens. */
final class SecurityConfigTest {
  /** The routes that answer anyone with the boards that they may read, and a query for each. */
  private static final Map<String, String> SELECTING =
      Map.of("/v1/boards", "", "/v1/changes", "", "/v1/search", "?vessel=Aurora");

  private static final String WATCH = "{'type':'watch','ref':1,'board':'north'}";
  private static final String UPGRADE =
      "GET /v1/ws HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
          + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
  private static final String PREFLIGHT =
      "OPTIONS /v1/edits HTTP/1.1\r\nAccess-Control-Request-Method: POST";

  private volatile Duration clockError = Duration.ZERO;

  @AutoClose
  private final FakeServer server =
      new FakeServer(
          StaticFiles.NONE,
          new SecurityConfig(
              new Tokens(FakeServer.SECRET),
              null,
              List.of("https://*.port.example:443"),
              () -> Instant.now().plus(clockError)));

  private final Http planner = server.planner(FakeServer.DAY_MILLIS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://evil.example",
        "https://plan.port.example.evil.example",
        "https://evilport.example",
        "http://plan.port.example",
        "http://localhost.evil.example",
        "http://127.0.0.1.evil.example",
        "http://evil-tessera.example:7400",
        "http://tessera.example:7400",
        "http://localhost:5173",
        "null"
      })
  void aForeignPageGetsNothingEvenWithAGoodToken(String origin) throws IOException {
    String read = "GET /v1/boards/north HTTP/1.1\r\nAuthorization: Bearer " + planner.token();
    for (String request : List.of(read, PREFLIGHT, UPGRADE)) {
      assertThat(headOf(request, origin)).startsWith("HTTP/1.1 403").doesNotContain("allow-origin");
    }
    assertThat(server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "https://plan.port.example, tessera.example:7400",
    "https://tessera.example:7400, tessera.example:7400",
    "http://localhost:5173, localhost:7400"
  })
  void aNamedPageTheServersOwnAndALocalOneMayCall(String origin, String host) throws IOException {
    assertThat(headOf(PREFLIGHT, origin, host)).contains("204", "allow-origin: " + origin);
    assertThat(headOf(UPGRADE, origin, host)).startsWith("HTTP/1.1 101");
  }

  @ParameterizedTest
  @CsvSource({
    "rebound.example:7400, Accept-Language: en, 403",
    "10.0.0.9:7400, Accept-Language: en, 200",
    "10.0.0.9:7400, Origin: http://10.0.0.9:7400, 200",
    "[fd00::9]:7400, Origin: http://[fd00::9]:7400, 200",
    "balancer.example, User-Agent: curl, 200"
  })
  void aNameThatASitePointsAtTheServerDoesNotMakeItsPageTheServersOwn(
      String host, String header, int status) throws IOException {
    try (var socket = new RawSocket(server.port())) {
      socket.send(
          "GET /v1/cluster HTTP/1.1\r\nConnection: close\r\nHost: %s\r\n%s\r\n"
                  .formatted(host, header)
              + "Authorization: Bearer "
              + planner.token()
              + "\r\n\r\n");
      socket.expect("HTTP/1.1 " + status);
    }
  }

  /** A browser sends an origin with every POST, so this is a program, such as a phone's app. */
  @Test
  void aPostWithALanguageAndNoOriginIsNotFromAPage() throws IOException {
    try (var socket = new RawSocket(server.port())) {
      socket.send(
          "POST /v1/edits HTTP/1.1\r\nConnection: close\r\nHost: balancer.example\r\n"
              + "Accept-Language: en\r\nContent-Length: 2\r\nAuthorization: Bearer "
              + planner.token()
              + "\r\n\r\n{}");
      socket.expect("HTTP/1.1 400");
    }
  }

  @Test
  void aPageFromAnotherOfTheClustersServersMayCall() throws Exception {
    assertThat(headOf(UPGRADE, "http://10.0.0.2:7400")).startsWith("HTTP/1.1 403");

    server.host = "10.0.0.2";

    Await.until("it is let in", () -> headOf(UPGRADE, "http://10.0.0.2:7400").contains(" 101 "));
  }

  /** It goes through the table of routes, so that a new one can't be left open by mistake. */
  @Test
  void everyRouteTurnsAwayATokenWithoutRightsUnlessItIsMeantToBeOpen() throws Exception {
    Http nobody = server.as(new Rights("nobody", false, List.of(), List.of(), Long.MAX_VALUE / 2));
    var open =
        List.of(
            "/v1/cluster", "/v1/placement", "/v1/openapi.json", "/healthz", "/readyz", "/v1/ws");
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      String path = route.path().pattern().replace("([^/]*)", "north");
      if (!open.contains(path)
          && !SELECTING.containsKey(path)
          && !route.path().matcher("/").matches()) {
        String body =
            switch (path) {
              case "/v1/reads" -> "{'boards':['north']}";
              case "/v1/previews" -> "{'board':'north','to':{'state':{}}}";
              case "/v1/diffs" -> "{'from':{'board':'north'},'to':{'state':{}}}";
              default -> "{'client':'c','n':1,'boards':{'north':[]}}";
            };
        assertThat(nobody.send(route.method().name(), path, body).code()).as(path).isEqualTo(403);
      }
    }
    assertThat(server.requests).isEmpty();
  }

  @Test
  void aRouteOverAllBoardsSelectsNoneForATokenWithoutRights() throws Exception {
    Http nobody = server.as(new Rights("nobody", false, List.of(), List.of(), Long.MAX_VALUE / 2));
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      String path = route.path().pattern();
      if (SELECTING.containsKey(path)) {
        String body = path.equals("/v1/changes") ? "{'boards':'*'}" : "";
        nobody.send(route.method().name(), path + SELECTING.get(path), body);
      }
    }

    assertThat(server.requests)
        .hasSize(SELECTING.size())
        .extracting("selection.readable")
        .containsOnly(List.of());
  }

  @Test
  void withdrawingASecretEndsTheWatchesOfItsTokensAndNoOthers() throws Exception {
    var next = new Secret("n".repeat(32).getBytes(ISO_8859_1));
    try (var stale = Socket.to(planner);
        var renewed = Socket.to(planner)) {
      stale.ask(WATCH);
      renewed.ask(WATCH);
      server.tokens.use(Secrets.of(next, FakeServer.SECRET));
      renewed.ask(hello(server.planner(FakeServer.DAY_MILLIS).token()));
      assertThat(stale.ask("{'type':'ping','ref':2}").path("status").asString()).isEqualTo("ok");

      server.tokens.use(Secrets.of(next));

      assertThat(stale.awaitClose()).startsWith("unauthorized");
      server.publish(FakeServer.snapshot("{}"));
      renewed.next("snapshot");
      assertThat(stale.hasMore()).isFalse();
      assertThat(planner.get("/v1/boards/north").code()).isEqualTo(401);
    }
  }

  @Test
  void aLongTokenWithoutRightsDoesNotKeepAnExpiredOnesWatch() throws Exception {
    Http nobody = server.as(new Rights("ines", false, List.of(), List.of(), Long.MAX_VALUE / 2));
    try (var socket = Socket.to(server.planner(3_000))) {
      socket.ask(WATCH);

      assertThat(socket.ask(hello(nobody.token())).path("reason").asString())
          .isEqualTo("forbidden");

      assertThat(socket.awaitClose()).contains("expired");
      Await.until("its watch has ended", server.watchers::isEmpty);
    }
  }

  @Test
  void aSocketThatWasOpenedWhileTheClockWasBehindEndsWithItsToken() throws Exception {
    clockError = Duration.ofDays(-30);
    try (var socket = Socket.to(server.planner(3_000))) {
      socket.ask(WATCH);

      clockError = Duration.ZERO;

      assertThat(socket.awaitClose()).contains("expired");
      Await.until("its watch has ended", server.watchers::isEmpty);
    }
  }

  @Test
  void aClockThatIsPutBackDoesNotProlongASocket() throws Exception {
    try (var socket = Socket.to(server.planner(8_000))) {
      clockError = Duration.ofDays(-30);

      assertThat(socket.awaitClose()).contains("expired");
    }
  }

  @Test
  void aSlowClockDoesNotProlongASocket() throws Exception {
    var planner = server.planner(FakeServer.DAY_MILLIS);
    server.tokens.onFleetTime(System.currentTimeMillis() + FakeServer.DAY_MILLIS - 8_000);
    try (var socket = Socket.to(planner)) {
      socket.ask(WATCH);

      // Only the deadline that was set at the hello can close it now, and no periodic check.
      server.tokens.onFleetTime(0);

      assertThat(socket.awaitClose()).contains("expired");
    }
  }

  @Test
  void aFrameFullOfGuessesEndsTheConnection() throws Exception {
    try (var socket = new Socket(server.port())) {
      socket.send("[" + (hello("a.b.c") + ",").repeat(1000) + hello(planner.token()) + "]");

      assertThat(socket.awaitClose()).contains("too many bad tokens");
    }
  }

  private static String hello(String token) {
    return "{'type':'hello','ref':3,'token':'" + token + "'}";
  }

  private String headOf(String request, String origin) throws IOException {
    return headOf(request, origin, "tessera.example:7400");
  }

  private String headOf(String request, String origin, String host) throws IOException {
    String text = request + "\r\nHost: " + host + "\r\nOrigin: " + origin + "\r\n\r\n";
    try (var socket = new java.net.Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
          .lines()
          .takeWhile(line -> !line.isEmpty())
          .collect(Collectors.joining("\n"));
    }
  }
}
