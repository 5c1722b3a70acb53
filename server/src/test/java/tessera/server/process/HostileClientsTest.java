package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.RawSocket;

/**
 * Each attack would have a server with 512 MiB of heap hold a gigabyte or more. It must live, and
 * serve an honest client while the attackers are still connected.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class HostileClientsTest {
  private static final int MIB = 1 << 20;
  private static final String POST = "POST /v1/edits HTTP/1.1\r\nHost: localhost\r\n";

  private final List<RawSocket> attackers = new ArrayList<>();
  private ProcessCluster cluster;
  private Http http;
  private int edits;

  @BeforeAll
  void foundCluster(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    http = cluster.server("s1").http;
    for (String board : List.of("small", "large")) {
      assertThat(http.insist("PUT", "/v1/boards/" + board, "{'app':'json'}").code())
          .isLessThan(300);
    }
  }

  @Test
  void deepOrHugeJsonIsTurnedDown() throws Exception {
    String deep = "[".repeat(100_000) + "]".repeat(100_000);
    assertThat(http.edit("{'client':'c','n':1,'boards':{'small':" + deep + "}}").text())
        .contains("nested too deeply");
    attacker()
        .send(POST + "Content-Length: " + 100 * MIB + "\r\n\r\n")
        .send(new byte[100 * MIB])
        .expect(" 413 ");

    String manyParts = "{'type':'edit','ref':1,'boards':{" + "'':[],".repeat(MIB) + "'':[]}}";
    String manyNames = "{'ref':1,'boards':[" + "'a',".repeat(2 * MIB - 8) + "'a']}";
    for (int i = 0; i < 4; i++) {
      attacker().upgrade().text(manyParts).expect("too_large");
      attacker().upgrade().text(manyNames).expect("too_large");
      attacker().upgrade().text("[".repeat(8 * MIB)).expect("nested too deeply");
      attacker().upgrade().text("[" + "1,".repeat(4 * MIB - 2) + "1]");
    }
  }

  @Test
  void framesThatNeverEndAreGivenUp() throws Exception {
    var most = new byte[7 * MIB];
    for (int i = 0; i < 75; i++) {
      attacker().upgrade().frame(RawSocket.TEXT, 8 * MIB, most);
      attacker().upgrade().frame(RawSocket.FIRST_FRAGMENT, most);
    }
  }

  @Test
  void requestsThatNeverEndAreGivenUp() throws Exception {
    byte[] headers = (POST + "a:\r\n".repeat(8_000)).getBytes(UTF_8);
    var most = new byte[250_000];
    for (int i = 0; i < 2_500; i++) {
      attacker().send(headers);
      attacker().send(POST + "Content-Length: 256000\r\n\r\n").send(most);
    }
  }

  @Test
  void clientsThatNeverReadGiveWayToOneThatDoes() throws Exception {
    for (int i = 0; i < 32; i++) {
      edit("large", "{'op':'add','path':'/" + i + "','value':'" + "x".repeat(250_000) + "'}");
    }
    for (int i = 0; i < 200; i++) {
      attacker().greet(http.token()).text("{'type':'watch','ref':1,'board':'large'}");
      attacker()
          .send(
              "GET /v1/boards/large HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                  + http.token()
                  + "\r\n\r\n");
    }
    assertThat(http.insist("GET", "/v1/boards/large", "").json().path("state")).hasSize(32);
  }

  @Test
  void fifteenThousandIdleWatchersAreAllKept() throws Exception {
    assumeTrue(
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount()
            > 17_000,
        "the limit on open files is too low");
    while (attackers.size() < 15_000) {
      addWatchers(100);
    }
    edit("small", "{'op':'add','path':'/news','value':'extra'}");
    for (RawSocket watcher : attackers) {
      watcher.expect("extra");
    }
  }

  /** A starved server must refuse a watch that has waited for five seconds. */
  private void addWatchers(int count) throws IOException {
    String watch = "{'type':'watch','ref':1,'board':'small'}";
    long startNanos = System.nanoTime();
    var watchers = new ArrayList<RawSocket>();
    for (int i = 0; i < count; i++) {
      watchers.add(attacker().greet(http.token()).text(watch));
    }
    for (RawSocket watcher : watchers) {
      while (!watcher.expectAny("snapshot", "too far behind to answer").equals("snapshot")) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as("the longest that a refused watch can have waited")
            .isBetween(Duration.ofSeconds(5), Await.PATIENCE);
        watcher.text(watch);
      }
    }
  }

  @AfterEach
  void theServerStillServesAndGetsAllItsMemoryBack() throws Exception {
    LaunchedProcess server = cluster.server("s1").process();
    try {
      assertThat(server.process().isAlive()).as(server.err()).isTrue();
      edit("small", "{'op':'add','path':'/honest','value':'" + "x".repeat(200_000) + "'}");
      edit("small", "{'op':'replace','path':'','value':{}}");
    } finally {
      for (RawSocket attacker : attackers) {
        attacker.close();
      }
      attackers.clear();
    }
    assertThat(server.out() + server.err()).doesNotContain("ERROR", "OutOf");
    for (String held : List.of("arriving", "unsent", "in_flight", "watch")) {
      String gauge = "tessera_gateway_" + held + "_bytes";
      Await.until(gauge + " falls", () -> http.metric(gauge) < 64 << 10);
    }
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  private RawSocket attacker() throws IOException {
    var attacker = new RawSocket(http.port());
    attackers.add(attacker);
    return attacker;
  }

  private void edit(String board, String op) throws Exception {
    String edit = "{'client':'honest','n':%d,'boards':{'%s':[%s]}}".formatted(++edits, board, op);
    assertThat(http.insist("POST", "/v1/edits", edit).field("status")).isEqualTo("confirmed");
  }
}
