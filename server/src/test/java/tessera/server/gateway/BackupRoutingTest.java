package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.base.ServerId;
import tessera.server.auth.Rights;
import tessera.server.backup.HttpCluster;
import tessera.server.testing.Await;
import tessera.testing.FreePorts;

/** Tests which servers a backup asks, and which it believes. */
final class BackupRoutingTest {
  @AutoClose private final FakeServer server = new FakeServer();

  @Test
  void aServerOfAnotherClusterServesNoRequest() throws Exception {
    assertThat(ask("c2", Map.of(), new BackupRequest.Copy("north")))
        .isInstanceOf(Answer.Refused.class);
    assertThat(server.requests).isEmpty();

    ask("c1", Map.of(), new BackupRequest.Copy("north"));
    assertThat(server.requests).hasSize(1);
  }

  @Test
  void aRestoreOnAClockThatIsBehindFoundsNothing() throws Exception {
    assertThat(server.admin().send("POST", "/v1/init?restore=1&clock=1000", "").code())
        .isEqualTo(400);
    assertThat(server.requests).isEmpty();
  }

  @Test
  void aCommandThatWouldMisreadAMarkGetsNone() throws Exception {
    assertThat(server.admin().send("POST", "/v1/archival", "\2\5north").toString())
        .contains("too old");
    assertThat(server.requests).isEmpty();

    ask("c1", Map.of(), new BackupRequest.Mark("north"));
    assertThat(server.requests).hasSize(1);
  }

  /** Every backup marks its boards. That of 4ee577bd names its cluster, and no {@code copies}. */
  @Test
  void norDoesOneThatWouldSaveAnUnreadKeptCopyWithoutItsApp() throws Exception {
    assertThat(server.admin().send("POST", "/v1/archival?cluster=c1", "\2\5north").toString())
        .contains("too old");
    assertThat(server.requests).isEmpty();
  }

  @Test
  void norOneThatIsOlderThanTheClustersFormat() throws Exception {
    for (String query : List.of("copies=true", "copies=true&bases=true")) {
      assertThat(server.admin().send("POST", "/v1/archival?" + query, "\2\5north").toString())
          .contains("too old");
    }
    assertThat(server.requests).isEmpty();
  }

  @Test
  void aServerOfAnotherClusterShowsNeitherItsReplicasNorItsAuditLog() throws Exception {
    for (String route : List.of("/v1/replicas", "/v1/audit")) {
      assertThat(server.admin().get(route + "?cluster=c2").code()).isEqualTo(503);
      assertThat(server.admin().get(route + "?cluster=c1").code()).isEqualTo(200);
    }
  }

  @Test
  void aServerDoesNotAnswerForAnotherWhoseAddressItHasTaken() throws Exception {
    for (String route : List.of("/v1/replicas", "/v1/audit")) {
      assertThat(server.admin().get(route + "?cluster=c1&server=s2").code()).isEqualTo(503);
      assertThat(server.admin().get(route + "?server=s2").code()).isEqualTo(503);
      assertThat(server.admin().get(route + "?server=s1").code()).isEqualTo(200);
      assertThat(server.admin().get(route + "?cluster=c1&server=s1").code()).isEqualTo(200);
    }
  }

  @Test
  void theEntranceIsAskedHoweverManyServersAreOutOfReach() throws Exception {
    var dead = new TreeMap<ServerId, URI>();
    for (int i = 0; i < 20; i++) {
      dead.put(new ServerId("a" + i), closedPort());
    }

    ask("c1", dead, new BackupRequest.ListBoards(""));
    ask("c1", dead, new BackupRequest.Copy("north"));

    assertThat(server.requests).hasSize(2);
  }

  @Test
  void aListedAddressThatRefusesTheTokenIsPassedOver() throws Exception {
    var stranger = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    stranger.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(401, -1);
          exchange.close();
        });
    stranger.start();
    try {
      var url = URI.create("http://127.0.0.1:" + stranger.getAddress().getPort());
      ask("c1", Map.of(new ServerId("a"), url), new BackupRequest.Copy("north"));
    } finally {
      stranger.stop(0);
    }

    assertThat(server.requests).hasSize(1);
  }

  @Test
  void anAnsweredRequestIsNoLongerChargedToTheGateway() throws Exception {
    ask("c1", Map.of(), new BackupRequest.ListBoards(""));
    ask("c1", Map.of(), new BackupRequest.Copy("north"));
    ask("c2", Map.of(), new BackupRequest.Copy("north"));

    Await.until(
        "nothing is in flight",
        () -> server.admin().metric("tessera_gateway_in_flight_bytes") == 0);
  }

  private Answer ask(String id, Map<ServerId, URI> urls, BackupRequest request) throws Exception {
    var entrance = URI.create("http://127.0.0.1:" + server.port());
    String token =
        server.tokens.issue(new Rights("root", true, List.of(), List.of(), Long.MAX_VALUE / 2));
    try (var cluster = new HttpCluster(entrance, id, urls, token, 1, Duration.ZERO)) {
      return cluster.await(done -> cluster.ask(request, done));
    }
  }

  private static URI closedPort() {
    return URI.create("http://127.0.0.1:" + FreePorts.one());
  }
}
