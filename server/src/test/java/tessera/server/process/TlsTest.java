package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.testing.Await;
import tessera.server.testing.Certificate;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class TlsTest {
  private static final Edit EDIT =
      Edit.on(
          "doc", "[{\"op\":\"add\",\"path\":\"/a\",\"value\":\"" + "x".repeat(100_000) + "\"}]");

  @AutoClose private ProcessCluster cluster;
  private ProcessCluster.Server s1;
  private Certificate genuine;
  private Path chain;
  private Path key;

  @BeforeEach
  void prepare(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    s1 = cluster.server("s1");
    genuine = Certificate.make(dir, "ip:127.0.0.1", "EC");
    chain = Files.writeString(dir.resolve("chain.pem"), genuine.chain());
    key = Files.writeString(dir.resolve("key.pem"), genuine.key());
    cluster.servers.forEach(it -> it.flags = List.of("--tls-cert=" + chain, "--tls-key=" + key));
  }

  @Test
  void commandsAndTheJavaClientWorkThroughAFailover() throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      server.start();
    }
    assertThat(command("init", "--ca-file=" + chain).exitCode()).isZero();
    try (TesseraClient client = client(genuine, Await.PATIENCE)) {
      Session session = client.openSession();
      session.createBoard("doc", new BoardSpec("json", 3, "{}")).get();
      List<Event> events = new CopyOnWriteArrayList<>();
      session.watch("doc", events::add);
      assertThat(session.edit(EDIT).get()).isInstanceOf(Outcome.Confirmed.class);
      assertThat(session.placement().get().servers().values())
          .allMatch(url -> url.getScheme().equals("https"));
      try (LaunchedProcess watch = command("board", "watch", "doc", "--ca-file=" + chain)) {
        Await.until("the command watches", () -> watch.out().contains("snapshot"));
      }

      for (String verb : List.of("secrets", "verify")) {
        LaunchedProcess asksEveryServer = command(verb, "--ca-file=" + chain);
        assertThat(asksEveryServer.exitCode()).as(asksEveryServer.err()).isZero();
      }

      s1.kill();

      assertThat(session.edit(EDIT).get()).isInstanceOf(Outcome.Confirmed.class);
      Await.until(
          "the watch has gone on",
          () ->
              events.stream().anyMatch(it -> it instanceof Event.Applied last && last.seq() == 2));
    }
  }

  @Test
  void clientsTellNothingToAnImpostor() throws Exception {
    Certificate elsewhere = Certificate.make(cluster.dir, "dns:elsewhere.example", "EC");
    Files.writeString(chain, elsewhere.chain());
    Files.writeString(key, elsewhere.key());
    s1.start();
    Await.until("s1 listens", () -> shakesHands(elsewhere));

    // Neither an authority that did not sign, nor one that signed for another name.
    for (Certificate trusted : List.of(genuine, elsewhere)) {
      try (TesseraClient client = client(trusted, Duration.ofSeconds(2))) {
        assertThat(client.openSession().edit(EDIT).get())
            .isInstanceOfSatisfying(
                Outcome.Failed.class,
                failed -> assertThat(failed.reason()).isEqualTo("unreachable"));
      }
      Path authority = Files.writeString(cluster.dir.resolve("ca.pem"), trusted.chain());
      LaunchedProcess init = command("init", "--ca-file=" + authority);
      assertThat(init.exitCode()).isNotZero();
      assertThat(init.err()).contains("cannot trust");
    }
  }

  @Test
  void plainTextAndCiphersWithoutForwardSecrecyAreTurnedAway() throws Exception {
    Certificate rsa = Certificate.make(cluster.dir, "ip:127.0.0.1", "RSA");
    Files.writeString(chain, rsa.chain());
    Files.writeString(key, rsa.key());
    s1.start();
    Await.until("s1 listens", () -> shakesHands(rsa));

    assertThatThrownBy(() -> s1.http.get("/v1/cluster")).isInstanceOf(IOException.class);
    try (SSLSocket socket = connect(rsa)) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      socket.setEnabledCipherSuites(new String[] {"TLS_RSA_WITH_AES_128_GCM_SHA256"});
      assertThatThrownBy(socket::startHandshake).isInstanceOf(IOException.class);
    }
    assertThat(s1.process().out()).doesNotContain("ERROR", "WARN");
  }

  @Test
  void aCertificateIsRenewedUnderOpenConnectionsButNotByHalves() throws Exception {
    Certificate renewed = Certificate.make(cluster.dir, "ip:127.0.0.1", "EC");
    s1.start();
    Await.until("s1 listens", () -> shakesHands(genuine));
    try (SSLSocket open = connect(genuine)) {
      open.startHandshake();

      Files.writeString(chain, renewed.chain());
      Await.until("s1 objects", () -> s1.process().out().contains("not the certificate's"));
      assertThat(shakesHands(genuine)).isTrue();
      Files.writeString(key, renewed.key());
      Await.until("s1 has the new certificate", () -> shakesHands(renewed));

      open.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
      assertThat(new String(open.getInputStream().readNBytes(12), ISO_8859_1)).endsWith("200");
    }
  }

  @Test
  void aClientCannotRenegotiate() throws Exception {
    s1.start();
    Await.until("s1 listens", () -> shakesHands(genuine));
    try (SSLSocket socket = connect(genuine)) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      socket.startHandshake();

      assertThatThrownBy(
              () -> {
                socket.startHandshake();
                socket
                    .getOutputStream()
                    .write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
                socket.getInputStream().read();
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void anExpiredCertificateIsLoggedAndItsRenewalShowsInTheMetrics() throws Exception {
    Certificate expired = Certificate.make(cluster.dir, "ip:127.0.0.1", "EC", "-91d");
    Files.writeString(chain, expired.chain());
    Files.writeString(key, expired.key());
    s1.start();
    Await.until("s1 says so", () -> s1.process().out().contains("TLS certificate expired at"));

    Files.writeString(chain, genuine.chain());
    Files.writeString(key, genuine.key());
    Await.until("s1 has renewed it", () -> s1.process().out().contains("renewed certificate"));

    try (SSLSocket socket = connect(genuine)) {
      String request =
          "GET /metrics HTTP/1.0\r\nAuthorization: Bearer " + s1.http.token() + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      var served = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .contains(
              "\ntessera_certificate_expiry_time_seconds "
                  + served.getNotAfter().toInstant().getEpochSecond()
                  + "\n");
    }
  }

  private boolean shakesHands(Certificate trusted) {
    try (SSLSocket socket = connect(trusted)) {
      socket.startHandshake();
      socket.getSession().invalidate();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private SSLSocket connect(Certificate trusted) throws IOException {
    return (SSLSocket)
        trusted.trust().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), s1.port);
  }

  private TesseraClient client(Certificate trusted, Duration patience) {
    return TesseraClient.builder(List.of(URI.create("https://" + s1.advertised)), s1.http::token)
        .tls(trusted.trust())
        .patience(patience)
        .build();
  }

  private LaunchedProcess command(String... words) throws IOException {
    Stream<String> usual =
        Stream.of("--url=https://" + s1.advertised, "--secret-file=" + cluster.secret);
    return LaunchedProcess.in(
        cluster.dir, Stream.concat(Stream.of(words), usual).toArray(String[]::new));
  }
}
