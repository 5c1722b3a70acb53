package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.server.auth.Issuer;
import tessera.server.auth.PublicKeys;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.gateway.connection.ConnectionLimiter;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.testing.Http;
import tessera.server.testing.Provider;
import tessera.testing.BrokenPromise;

/** Tests what {@code /healthz} and {@code /readyz} say of a server that turns clients away. */
final class ProbesTest {
  @Test
  @ExpectedToFail(
      value = "a connection beyond the limit is closed unread, even that of a probe",
      withExceptions = BrokenPromise.class)
  void aServerWhoseClientsTakeAllConnectionsIsStillAlive() {
    try (var gateway = new EmbeddedGateway()) {
      gateway.resources.connections.set((int) gateway.resources.maxConnections() - 100);
      String token = gateway.tokenOf("ines");
      for (int client = 0; client < 200; client++) {
        accept(gateway).ifPresent(it -> it.greet(token));
      }

      String answer =
          accept(gateway)
              .map(it -> it.request("GET /healthz", "", "").heard.toString())
              .orElse("the connection was closed");

      BrokenPromise.require(
          answer.startsWith("HTTP/1.1 200"), "/healthz is 200 if the process lives", answer);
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

  /** Connects a client, unless the listener closes its socket. */
  private static Optional<Client> accept(EmbeddedGateway gateway) {
    var socket = new EmbeddedChannel();
    new EmbeddedChannel(new ConnectionLimiter(gateway.resources)).writeInbound(socket);
    if (!socket.isOpen()) {
      return Optional.empty();
    }
    socket.finish(); // The gateway's own connection takes its place.
    return Optional.of(gateway.connect());
  }
}
