package tessera.server.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** The steps of SECURITY.md, one server at a time, while planners edit as fast as they can. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class SecretRotationTest {
  private static final int PLANNERS = 16;
  private static final Edit EDIT = Edit.on("doc", "[{\"op\":\"add\",\"path\":\"/a\",\"value\":1}]");

  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger planning = new AtomicInteger(PLANNERS);
  @AutoClose private ProcessCluster cluster;
  @AutoClose private TesseraClient client;
  private Path fresh;
  private volatile String token;
  private volatile boolean stopping;

  @BeforeEach
  void startPlanning(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    fresh = Files.writeString(dir.resolve("fresh"), UUID.randomUUID().toString());
    for (ProcessCluster.Server server : cluster.servers) {
      server.secretFile = Files.copy(cluster.secret, dir.resolve(server.name + ".secret"));
    }
    cluster.found();
    token = tokenOf(cluster.secret);
    var seeds = cluster.servers.stream().map(it -> URI.create("http://" + it.advertised)).toList();
    client = TesseraClient.builder(seeds, () -> token).patience(Await.PATIENCE).build();
    client.openSession().createBoard("doc", new BoardSpec("json", 3, "{}")).get();
    for (int i = 0; i < PLANNERS; i++) {
      plan(client.openSession());
    }
    awaitProgress();
  }

  @Test
  void failsNoEditAndDropsNoDatagram() throws Exception {
    List<Long> before = linkTroubles();

    for (ProcessCluster.Server server : cluster.servers) {
      accept(server);
    }
    assertThat(secrets().exitCode()).isZero();
    token = tokenOf(fresh);
    for (ProcessCluster.Server server : cluster.servers) {
      sign(server);
    }
    for (ProcessCluster.Server server : cluster.servers) {
      retire(server);
    }

    assertThat(linkTroubles()).isEqualTo(before);
    stopAndVerify();
    for (ProcessCluster.Server server : cluster.servers) {
      assertThat(server.http.get("/v1/cluster").code()).as("an old token").isEqualTo(401);
    }
  }

  @Test
  void serversMayDieAtEveryStep() throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      accept(server);
    }
    token = tokenOf(fresh);
    sign(cluster.server("s1"));
    assertThat(secrets().exitCode()).as("the verdict, while servers differ").isOne();
    restart(cluster.server("s2"));
    restart(cluster.server("s1"));

    // It takes the second step while it is down.
    cluster.server("s3").kill();
    promote(cluster.server("s3"));
    restart(cluster.server("s3"));
    sign(cluster.server("s2"));
    for (ProcessCluster.Server server : cluster.servers) {
      retire(server);
      restart(server);
    }

    stopAndVerify();
  }

  private void accept(ProcessCluster.Server server) throws Exception {
    Files.copy(fresh, Path.of(server.secretFile + ".next"));
    awaitHolding(server, cluster.secret, fresh);
  }

  private void sign(ProcessCluster.Server server) throws Exception {
    promote(server);
    awaitHolding(server, fresh, cluster.secret);
  }

  private static void promote(ProcessCluster.Server server) throws Exception {
    Files.copy(server.secretFile, Path.of(server.secretFile + ".previous"));
    Files.move(Path.of(server.secretFile + ".next"), server.secretFile, ATOMIC_MOVE);
  }

  private void retire(ProcessCluster.Server server) throws Exception {
    Files.delete(Path.of(server.secretFile + ".previous"));
    awaitHolding(server, fresh);
  }

  private void restart(ProcessCluster.Server server) throws Exception {
    server.kill();
    server.start();
    assertThat(new Http(server.port, "").insist("GET", "/readyz", "").code()).isEqualTo(200);
    awaitProgress();
  }

  private void awaitHolding(ProcessCluster.Server server, Path... secrets) throws Exception {
    var expected = new ArrayList<String>();
    for (Path secret : secrets) {
      expected.add("'" + new Secret(Files.readAllBytes(secret)).fingerprint() + "'");
    }
    Await.until(
        server.name + " holds " + expected,
        () ->
            admin(server)
                .get("/v1/secrets")
                .json()
                .path("accepts")
                .equals(Http.json("" + expected)));
    awaitProgress();
  }

  private LaunchedProcess secrets() throws Exception {
    String url = "--url=http://" + cluster.server("s1").advertised;
    return LaunchedProcess.in(cluster.dir, "secrets", url, "--secret-file=" + cluster.secret);
  }

  private List<Long> linkTroubles() throws Exception {
    var counts = new ArrayList<Long>();
    for (ProcessCluster.Server server : cluster.servers) {
      for (String reason : List.of("unauthentic", "unknown_session")) {
        counts.add(admin(server).metric("tessera_datagrams_dropped_" + reason + "_total"));
      }
      counts.add(admin(server).metric("tessera_sessions_total"));
    }
    return counts;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An edit's future never fails.
  private void plan(Session session) {
    if (stopping) {
      planning.decrementAndGet();
    } else {
      session.edit(EDIT).thenAccept(outcomes::add).thenRun(() -> plan(session));
    }
  }

  private void awaitProgress() throws Exception {
    int target = outcomes.size() + 10 * PLANNERS;
    Await.until("edits go on", () -> outcomes.size() >= target);
  }

  /**
   * Every edit was confirmed, each at a {@code seq} of its own, and every server has just those.
   */
  private void stopAndVerify() throws Exception {
    stopping = true;
    Await.until("every edit has an outcome", () -> planning.get() == 0);
    assertThat(outcomes).filteredOn(it -> !(it instanceof Outcome.Confirmed)).isEmpty();
    assertThat(
            outcomes.stream()
                .map(it -> ((Outcome.Confirmed) it).seqs().get("doc"))
                .sorted()
                .toList())
        .isEqualTo(LongStream.rangeClosed(1, outcomes.size()).boxed().toList());
    for (ProcessCluster.Server server : cluster.servers) {
      assertThat(admin(server).insist("GET", "/v1/boards/doc", "").json().path("seq").asInt())
          .isEqualTo(outcomes.size());
    }
  }

  private Http admin(ProcessCluster.Server server) {
    return new Http(server.port, token);
  }

  static String tokenOf(Path secret) throws Exception {
    long untilMillis = System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1);
    return new Tokens(new Secret(Files.readAllBytes(secret)))
        .issue(new Rights("root", true, List.of(), List.of(), untilMillis));
  }
}
