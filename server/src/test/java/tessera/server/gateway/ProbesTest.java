package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tessera.server.auth.Issuer;
import tessera.server.auth.PublicKeys;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.testing.Http;
import tessera.server.testing.Provider;
import tessera.testing.BrokenPromise;

/** Tests what {@code /healthz} and {@code /readyz} say of a server that turns clients away. */
final class ProbesTest {
  @Test
  void aServerWhoseClientsTakeAllConnectionsIsStillAlive() {
    try (var gateway = new EmbeddedGateway()) {
      gateway.resources.connections.set((int) gateway.resources.maxConnections() - 100);
      String hello = "{'type':'hello','ref':0,'token':'" + gateway.tokenOf("ines") + "'}";
      for (int client = 0; client < 200; client++) {
        gateway
            .accept()
            .map(Client::upgrade)
            .filter(Client::isOpen)
            .ifPresent(it -> it.text(hello));
      }

      String answer =
          gateway
              .accept()
              .map(it -> it.request("GET /healthz", "", "").heard.toString())
              .orElse("the connection was closed");

      BrokenPromise.require(
          answer.startsWith("HTTP/1.1 200"), "/healthz is 200 if the process lives", answer);
    }
  }

  @Test
  void aConnectionBeyondTheLimitIsRefusedAnythingElseAndDoesNotStay() {
    try (var gateway = new EmbeddedGateway()) {
      gateway.resources.connections.set((int) gateway.resources.maxConnections());

      Client asking = gateway.accept().orElseThrow().request("GET /readyz", "", "");
      Client silent = gateway.accept().orElseThrow();
      silent.advanceTimeBy(2, TimeUnit.SECONDS);
      silent.runPendingTasks();

      assertThat(asking.heard).startsWith("HTTP/1.1 503").contains("too many connections");
      assertThat(List.of(asking, silent)).noneMatch(Client::isOpen);
    }
  }

  @Test
  void aServerThatStartsWhileItsIdentityProviderIsDownIsNotReady() throws Exception {
    try (var provider = new Provider();
        var keys = new PublicKeys(provider.url(), Duration.ZERO)) {
      provider.down = true;
      var issuer = new Issuer(Provider.ISSUER, Provider.AUDIENCE, "roles");
      Tokens tokens = Tokens.trusting(Secrets.of(FakeServer.SECRET), issuer, keys);
      try (var server =
          new FakeServer(StaticFiles.NONE, new SecurityConfig(tokens, null, List.of()))) {
        var user =
            new Http(
                server.port(),
                Provider.sign(Provider.key("first"), Provider.claims("tessera:admin")));
        assertThat(user.get("/v1/cluster").code()).isEqualTo(503);

        int code = user.get("/readyz?timeoutMs=300000").code();

        BrokenPromise.require(code != 200, "a server that refuses every user is not ready", code);
        provider.down = false;
        assertThat(user.insist("GET", "/readyz", "").code()).isEqualTo(200);
      }
    }
  }
}
