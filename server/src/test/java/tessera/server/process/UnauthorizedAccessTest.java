package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import com.nimbusds.jose.jwk.JWK;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Event;
import tessera.client.TesseraClient;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Provider;
import tessera.server.testing.Socket;

/**
 * Bearers of small tokens, from an identity provider, attack real servers that log all they can.
 * The boards are on s1 to s3, so s4 must forward.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class UnauthorizedAccessTest {
  private static final String OPS = "[{'op':'add','path':'/a','value':'%s'}]";
  private static final AtomicInteger EDITS = new AtomicInteger();
  private static final List<String> TOKENS = new CopyOnWriteArrayList<>();

  private static Provider provider;
  private static JWK key;
  private static ProcessCluster cluster;
  private static Http admin;

  @BeforeAll
  static void found(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    provider = new Provider();
    key = Provider.key("first");
    provider.published = List.of(key);
    cluster = new ProcessCluster(dir, 4);
    for (ProcessCluster.Server server : cluster.servers) {
      server.javaOptions = "-Dtessera.log=trace";
      server.flags =
          List.of(
              "--jwks=" + provider.url(),
              "--token-issuer=" + Provider.ISSUER,
              "--token-audience=" + Provider.AUDIENCE);
    }
    cluster.found();
    admin = cluster.server("s1").http;
    TOKENS.add(admin.token());
    for (String board : List.of("mine", "seen", "theirs")) {
      String settings = "{'app':'json','init':{},'servers':['s1','s2','s3']}";
      assertThat(admin.insist("PUT", "/v1/boards/" + board, settings).code()).isIn(200, 201);
    }
  }

  /** Last, so that it covers all that every attack made the servers write. */
  @AfterAll
  static void noSecretOrTokenIsInAnyLogOrOnAnyDisk() throws Exception {
    cluster.close();
    provider.close();
    byte[] secret = Files.readAllBytes(cluster.secret);
    var needles = new ArrayList<String>();
    needles.add(new String(secret, ISO_8859_1));
    needles.add(Base64.getEncoder().encodeToString(secret));
    TOKENS.forEach(token -> needles.add(token.substring(token.lastIndexOf('.') + 1)));
    List.copyOf(needles)
        .forEach(it -> needles.add(HexFormat.of().formatHex(it.getBytes(ISO_8859_1))));
    for (ProcessCluster.Server server : cluster.servers) {
      assertThat(server.process().out()).contains("identity provider");
      try (Stream<Path> data = Files.walk(server.data).filter(Files::isRegularFile)) {
        for (Path file : Stream.concat(Stream.of(server.process().outFile()), data).toList()) {
          String text = Files.readString(file, ISO_8859_1);
          assertThat(needles).as("what must not be in %s", file).noneMatch(text::contains);
        }
      }
    }
  }

  @Test
  void noWayInReachesABoardThatTheTokenDoesNotName() throws Exception {
    assertThat(admin.insist("POST", "/v1/edits", edit("confidential", "mine", "theirs")).code())
        .isEqualTo(200);
    for (String name : List.of("s1", "s4")) {
      var intruder = new Http(cluster.server(name).port, token(3600));
      assertThat(intruder.insist("POST", "/v1/edits", edit("x", "mine")).code()).isEqualTo(200);
      assertThat(intruder.insist("GET", "/v1/boards/seen", "").code()).isEqualTo(200);

      assertThat(
              List.of(
                  intruder.edit(edit("x", "seen")),
                  intruder.edit(edit("x", "mine", "seen")),
                  intruder.edit(edit("x", "theirs", "mine")),
                  intruder.get("/v1/boards/theirs"),
                  intruder.get("/v1/boards/th%65irs?atLeast=0"),
                  intruder.get("/v1/boards/absent"),
                  intruder.get("/v1/boards/theirs/history"),
                  intruder.get("/v1/boards/theirs/retention"),
                  intruder.send("PUT", "/v1/boards/mine/retention", "{'retainDays': 1}"),
                  intruder.get("/v1/boards/mine/replicas"),
                  intruder.send("POST", "/v1/reads", "{'boards':['mine','theirs']}"),
                  intruder.send("DELETE", "/v1/boards/mine", "")))
          .allSatisfy(response -> assertThat(response.code()).as(response.text()).isEqualTo(403));
      assertThat(intruder.get("/v1/placement").text()).contains("mine").doesNotContain("theirs");
      try (var socket = Socket.to(intruder)) {
        for (String type : List.of("read", "history", "retention", "watch", "presence")) {
          String request = "{'type':'%s','ref':1,'board':'theirs'%s}";
          String more = type.equals("presence") ? ",'client':'c','data':1" : "";
          assertThat(socket.ask(request.formatted(type, more)).path("reason").asString())
              .isEqualTo("forbidden");
        }
        String both = "{'type':'edit','ref':2," + edit("x", "mine", "theirs").substring(1);
        assertThat(socket.ask(both).path("reason").asString()).isEqualTo("forbidden");
      }
      assertThat(intruder.insist("GET", "/v1/boards/mine/history", "").text())
          .as("the other half of an edit of two boards")
          .contains("confidential-mine")
          .doesNotContain("confidential-theirs");
    }
    assertThat(admin.insist("GET", "/v1/boards/theirs", "").field("seq")).isEqualTo("1");
    assertThat(admin.insist("GET", "/v1/boards/seen", "").field("seq")).isEqualTo("0");
  }

  @Test
  void aForwardedEditIsItsTokensSubjectsAndCannotSettleAnothers() throws Exception {
    var intruder = new Http(cluster.server("s4").port, token(3600));
    String body = edit("x", "mine");
    String posing =
        "{'x-subject':'root','settled':1000," + body.substring(1).replace("'n':1", "'n':1001");
    assertThat(intruder.edit(posing.replace("x-subject", "subject")).field("reason"))
        .isEqualTo("unknown_field");
    long seq = intruder.insist("POST", "/v1/edits", posing).json().at("/seqs/mine").asLong();

    assertThat(admin.insist("POST", "/v1/edits", body).json().at("/seqs/mine").asLong())
        .isEqualTo(seq + 1);
    assertThat(
            admin
                .insist("GET", "/v1/boards/mine/history?after=" + (seq - 1), "")
                .json()
                .findValuesAsString("subject"))
        .containsExactly("ines", "root");
  }

  /** {@code RenewalTest} shows in scripted time that the Java client renews before the expiry. */
  @Test
  void aForwardedWatchEndsWithItsTokenUnlessTheClientRenewsThat() throws Exception {
    ProcessCluster.Server s4 = cluster.server("s4");
    String brief = token(8);
    String lasting = token(3600);
    var current = new AtomicReference<>(brief);
    List<Event> events = new CopyOnWriteArrayList<>();
    try (var client =
            TesseraClient.builder(List.of(URI.create("http://" + s4.advertised)), current::get)
                .build();
        var expiring = Socket.to(new Http(s4.port, brief));
        var renewed = Socket.to(new Http(s4.port, brief))) {
      client.openSession().watch("mine", events::add);
      for (Socket each : List.of(expiring, renewed)) {
        each.send("{'type':'watch','ref':1,'board':'mine'}");
        each.next("snapshot");
      }
      renewed.send("{'type':'hello','ref':2,'token':'" + lasting + "'}");
      Await.until("the client watches", () -> !events.isEmpty());
      current.set(lasting);

      assertThat(expiring.awaitClose()).contains("expired");
      long seq =
          admin.insist("POST", "/v1/edits", edit("x", "mine")).json().at("/seqs/mine").asLong();

      Await.until(
          "the renewed watch goes on",
          () ->
              events.stream()
                  .anyMatch(it -> it instanceof Event.Applied last && last.seq() == seq));
      assertThat(events).noneMatch(Event.Ended.class::isInstance);
      assertThat(renewed.next("edit").path("seq").asLong()).isEqualTo(seq);
    }
  }

  /** The logs are searched afterwards. */
  @Test
  void aTokenInTheWrongPlaceIsTurnedDown() throws Exception {
    String token = token(3600);
    int port = cluster.server("s4").port;
    for (String request :
        List.of(
            "GET /v1/boards/mine?token=%1$s&access_token=%1$s HTTP/1.0\r\n\r\n",
            "GET /v1/boards/mine HTTP/1.0\r\nCookie: token=%s\r\n\r\n",
            "GET /v1/boards/mine HTTP/1.0\r\nAuthorization: Bearer x%s\r\n\r\n",
            "GET /v1/boards/mine HTTP/1.0\r\nAuthorization Bearer %s\r\n\r\n",
            "POST /v1/edits HTTP/1.1\r\nContent-Length: %s\r\n\r\n",
            "%1$s %1$s %1$s\r\n\r\n")) {
      try (var socket = new java.net.Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(request.formatted(token).getBytes(ISO_8859_1));
        assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
            .matches(".* 40[01]");
      }
    }
    try (var socket = new Socket(port)) {
      assertThat(socket.ask("{'type':'hello','ref':1,'token':" + token).path("status").asString())
          .isEqualTo("invalid");
    }
  }

  private static String token(long seconds) throws Exception {
    var claims = Provider.claims("tessera:write:mine", "tessera:read:seen");
    String token = Provider.sign(key, claims.expirationTime(Provider.inSeconds(seconds)));
    TOKENS.add(token);
    return token;
  }

  private static String edit(String value, String... boards) {
    List<String> parts =
        Stream.of(boards).map(it -> "'" + it + "':" + OPS.formatted(value + "-" + it)).toList();
    return "{'client':'c%d','n':1,'boards':{%s}}"
        .formatted(EDITS.incrementAndGet(), String.join(",", parts));
  }
}
