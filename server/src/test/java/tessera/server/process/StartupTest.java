package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.runtime.CpuList;
import tessera.server.testing.Await;
import tessera.testing.FreePorts;

/** An operator's mistakes each end in one line that says what is wrong. */
final class StartupTest {
  @AutoClose private ProcessCluster cluster;
  private ProcessCluster.Server s1;

  @BeforeEach
  void prepare(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    s1 = cluster.server("s1");
  }

  @Test
  void aDataFolderServesOneProcessOneNameAndOneSecret() throws Exception {
    Path otherSecret = Files.writeString(cluster.dir.resolve("other"), "x".repeat(32));
    s1.start();
    Await.until("s1 has started", () -> s1.process().out().contains("s1 serves"));

    assertFails("in use by another process", "--listen=127.0.0.1:" + FreePorts.one());
    assertOneLine(
        LaunchedProcess.in(
            cluster.dir, "init", "--url=http://" + s1.advertised, "--secret-file=" + otherSecret),
        "not signed with this cluster's secret");
    s1.kill();
    assertFails("belongs to the server named s1", "--name=s9");
    assertFails("belongs to a cluster with another secret", "--secret-file=" + otherSecret);
  }

  @Test
  void aFolderOfAnotherClusterIsToldEvenIfTheSecretIsTheSame() throws Exception {
    cluster.found();
    cluster.servers.forEach(ProcessCluster.Server::kill);
    Path foreign = Files.move(s1.data, cluster.dir.resolve("foreign"));
    cluster.server("s2").wipe();
    cluster.server("s3").wipe();
    cluster.found();
    s1.kill();

    LaunchedProcess stranger = launchWith("--data=" + foreign);

    assertThat(stranger.exitCode()).isNotZero();
    assertThat(stranger.err()).hasLineCount(1).contains("cluster");
    assertThat(cluster.server("s2").http.insist("GET", "/v1/boards/none", "").code())
        .isEqualTo(404);
  }

  @Test
  void aWrongSecretIsLoggedOnceAtBothEnds() throws Exception {
    ProcessCluster.Server s2 = cluster.server("s2");
    s2.secretFile = Files.writeString(cluster.dir.resolve("other"), "x".repeat(32));
    s1.start();
    s2.start();

    Await.until("s2 suspects its secret", () -> s2.process().out().contains("No seed of"));
    s1.http.insist("GET", "/metrics", "");
    Await.until(
        "s1 has dropped several hellos",
        () -> s1.http.metric("tessera_datagrams_dropped_unauthentic_total") > 1);
    Await.until("s1 has logged one", () -> s1.process().out().contains("A hello from"));

    assertThat(s1.process().out()).containsOnlyOnce("A hello from " + s2.advertised);
  }

  @Test
  void aTakenPort() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), s1.port);
    try (var tcp = new ServerSocket()) {
      tcp.bind(address);
      assertFails(s1.port + " (TCP): Address already in use");
    }
    try (var udp = new DatagramSocket(address)) {
      assertFails(udp.getLocalPort() + " (UDP): Address already in use");
    }
  }

  @Test
  void badFlags() throws Exception {
    Path brief = Files.writeString(cluster.dir.resolve("brief"), "x".repeat(31));

    assertFails("has 31 bytes, and needs at least 32", "--secret-file=" + brief);
    assertFails("there is no secret file", "--secret-file=nowhere");
    assertFails("is not HOST:PORT", "--seeds=127.0.0.1");
    assertFails("--name must match", "--name=s/1");
    assertFails("as a data folder", "--data=" + brief);
    assertFails("Unknown option", "--colour=red");
    assertOneLine(LaunchedProcess.in(cluster.dir, "token", "--subject=x"), "--secret-file");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadsArePinnedToTheGivenCoresIfTheyExist() throws Exception {
    List<Integer> allowed = coresOf(Path.of("/proc/self"));
    assumeTrue(allowed.size() >= 3);
    List<Integer> own = allowed.subList(allowed.size() - 3, allowed.size());
    assertFails("may use only " + own.get(0), "--cpus=" + own.get(0) + ",9999");

    try (LaunchedProcess server = launchWith("--cpus=" + new CpuList(own))) {
      Await.until("s1 has started", () -> server.out().contains("s1 serves"));
      Await.until(
          "each thread is on its core",
          () ->
              coresOf(server, "protocol\n").equals(own.subList(0, 1))
                  && coresOf(server, "protocol-1").equals(own.subList(1, 2))
                  && coresOf(server, "gateway").equals(own)
                  && coresOf(server, "log-writer").equals(own)
                  && coresOf(server, "udp-sender").equals(own)
                  && coresOf(server, "VM Thread").equals(own));
    }
  }

  private static List<Integer> coresOf(LaunchedProcess server, String name) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + server.process().pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        if (Files.readString(thread.resolve("comm")).startsWith(name)) {
          return coresOf(thread);
        }
      }
    } catch (IOException threadHasEnded) {
      return List.of();
    }
    return List.of();
  }

  private static List<Integer> coresOf(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("status"));
    return CpuList.parse(status.replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1")).cores();
  }

  /** The address is one for documentation, which no machine has, so nothing ever listens there. */
  @Test
  void beyondLoopbackAServerNeedsTlsOrTheOperatorsWord() throws Exception {
    assertFails("--allow-plaintext", "--listen=192.0.2.1:7400");
    assertFails("--tls-cert FILE --tls-key FILE", "--listen=0.0.0.0:" + s1.port);
    assertFails("cannot listen on 192.0.2.1", "--listen=192.0.2.1:7400", "--allow-plaintext");
  }

  @Test
  void securityIsNeverHalfOn() throws Exception {
    assertFails("go together", "--tls-cert=" + cluster.secret);
    assertFails("both are PEM", "--tls-cert=" + cluster.secret, "--tls-key=" + cluster.secret);
    assertFails("go together", "--jwks=https://id.example.com/keys", "--token-issuer=i");
    assertFails(
        "--jwks takes an https:",
        "--jwks=http://127.0.0.1.example.com/keys",
        "--token-issuer=i",
        "--token-audience=a");
    assertFails("needs a --token-issuer", "--sign-in-client=page");
    assertFails("with no path", "--allow-origin=https://example.com/");
  }

  private void assertFails(String advice, String... changes) throws Exception {
    assertOneLine(launchWith(changes), advice);
  }

  /** s1's own command, with some flags changed. */
  private LaunchedProcess launchWith(String... changes) throws Exception {
    Stream<String> kept =
        Arrays.stream(s1.command())
            .filter(flag -> Arrays.stream(changes).noneMatch(it -> name(it).equals(name(flag))));
    return LaunchedProcess.in(
        cluster.dir, Stream.concat(kept, Stream.of(changes)).toArray(String[]::new));
  }

  private static String name(String flag) {
    return flag.split("=", 2)[0];
  }

  private static void assertOneLine(LaunchedProcess launch, String advice) throws Exception {
    assertThat(launch.exitCode()).isNotZero();
    assertThat(launch.out() + launch.err())
        .hasLineCount(1)
        .startsWith("tessera: ")
        .contains(advice);
  }
}
