package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.app.StateHash;
import tessera.server.auth.Rights;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.gateway.connection.ConnectionLimiter;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.Tls;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.testing.Await;
import tessera.server.testing.Certificate;
import tessera.testing.BrokenPromise;

/** Whatever a client can make the gateway hold is charged, for as long as it is held. */
final class GatewayMemoryTest {
  private static final String LONG_REF = "1".repeat(1_000);
  private static final String LONG_PING = "{'type':'ping','ref':" + LONG_REF + "}";
  private static final String TEXT = "x".repeat(50_000);
  private static final String EDIT = "'client':'c','n':1,'boards':{'north':['" + TEXT + "']}}";

  @AutoClose private final EmbeddedGateway gateway = new EmbeddedGateway();
  private final GatewayResources resources = gateway.resources;
  private final String ines = gateway.tokenOf("ines");
  private final List<Consumer<Reply>> unanswered = new ArrayList<>();

  GatewayMemoryTest() {
    gateway.service.behaviour = (request, reply) -> unanswered.add(reply);
  }

  @Test
  void anUnreadAnswerIsChargedAtItsSize() {
    gateway.connect().greet(ines).stopReading().text(times(1_000, LONG_PING));

    assertThat(resources.unsent.usedBytes()).isGreaterThan(1_000 * 1_000);
  }

  @Test
  void httpAnswersThatNobodyReadsStayChargedSoThatLaterOnesAreRefused() {
    var found = new Answer.Found(FakeServer.snapshot("0".repeat(1 << 20)));
    gateway.service.behaviour = (request, reply) -> reply.accept(new Reply(found, null));
    ConnectionMemoryBudget.Account others = resources.unsent.newAccount();
    while (resources.overloads.sum() == 0) {
      others.charge(16 << 20);
      gateway.connect().request("GET /v1/boards/north?timeoutMs=300000", ines, "");
      gateway.turn();
    }
    others.release(16 << 20);
    long before = resources.unsent.usedBytes();

    List<Client> idlers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      idlers.add(gateway.connect().stopReading());
      idlers.get(i).request("GET /v1/boards/north?timeoutMs=300000", ines, "");
      gateway.turn();
    }

    assertThat(resources.overloads.sum()).isGreaterThan(1);
    assertThat(resources.unsent.usedBytes()).isBetween(before + (1 << 20), before + (18 << 20));
    idlers.forEach(Client::hangUp);
    assertThat(resources.unsent.usedBytes()).isEqualTo(before);
  }

  @Test
  void withoutATokenASocketMayLeaveLittleUnread() {
    Client reader = gateway.connect().upgrade().text(times(1_000, LONG_PING));
    assertThat(reader.heard.length()).isGreaterThan(1_000 * 1_000);
    assertThat(resources.slowReaders).hasValue(0);

    gateway.connect().upgrade().stopReading().text(times(1_000, LONG_PING));

    assertThat(resources.slowReaders).hasValue(1);
    assertThat(resources.unsent.usedBytes()).isLessThanOrEqualTo(64 << 10);
  }

  @Test
  void aWatcherThatAlwaysLagsIsNotChargedForWhatItHasRead() {
    Client watcher = gateway.connect().greet(ines).text("{'type':'watch','ref':1,'board':'north'}");
    gateway.turn();
    watcher.stopReading();

    for (int seq = 0; seq < 100; seq++) {
      gateway.service.watchers.get(0).accept(FakeServer.edit(seq, new byte[40_000]));
      gateway.turn();
      watcher.read(seq < 3 ? 0 : 40_000);
    }

    assertThat(watcher.heard.length()).isGreaterThan(90 * 40_000);
    assertThat(resources.unsent.usedBytes()).isLessThan(5 * 40_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/assets/app.js", "/v1/openapi.json"})
  void downloadsAreRefusedWhileTooManyAreUnread(String path, @TempDir Path page) throws Exception {
    Files.writeString(page.resolve("index.html"), "");
    Files.writeString(Files.createDirectory(page.resolve("assets")).resolve("app.js"), TEXT);
    try (var server = new EmbeddedGateway(StaticFiles.read(page, List.of(), null, null), null)) {
      server.resources.connections.addAndGet(1 << 20);
      Runnable makeRoom = fill(server.resources.unsent);

      assertThat(server.connect().request("GET " + path, "", "").heard).startsWith("HTTP/1.1 503");
      assertThat(server.connect().request("GET /healthz", "", "").heard).startsWith("HTTP/1.1 200");
      makeRoom.run();
      assertThat(server.connect().request("GET " + path, "", "").heard).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void downloadsWithoutATokenLeaveRoomForReads() {
    resources.connections.addAndGet(1 << 20);
    var stranger = resources.unsent.newAccount();
    for (; stranger.isHalfEmpty(1 << 20); stranger = resources.unsent.newAccount()) {
      stranger.charge(1 << 20);
    }
    byte[] state = ('"' + TEXT + '"').getBytes(UTF_8);
    var found =
        new Answer.Found(new Event.Snapshot("north", 1, StateHash.ZERO, 1, state, List.of()));
    gateway.service.behaviour = (request, reply) -> reply.accept(new Reply(found, null));

    Client reader = gateway.connect().request("GET /v1/boards/north", ines, "");
    gateway.turn();

    assertThat(reader.heard).startsWith("HTTP/1.1 200");
  }

  @Test
  void unfinishedTlsHandshakesAreChargedAndTheOldestIsClosed(@TempDir Path dir) throws Exception {
    var certificate = Certificate.make(dir, "ip:127.0.0.1", "EC");
    var tls = new Tls(certificate.chain(), certificate.key());
    // This is the first record of a ClientHello of 32,000 bytes.
    var record = ByteBuffer.allocate(5 + 16_000).put(new byte[] {0x16, 3, 1});
    record.putShort((short) 16_000).putInt(0x01_000000 + 32_000).putShort((short) 0x0303);
    try (var server = new EmbeddedGateway(StaticFiles.NONE, tls)) {
      Client oldest = server.connect().send(record.array());
      assertThat(server.resources.arrivingBytes.sum()).isGreaterThan(32_000);

      // The memory that others' requests are said to take leaves room for only one handshake.
      long room = server.resources.maxArrivingBytesPerLoop - server.resources.arrivingBytes.sum();
      server.slowSenders().intakeOf(new EmbeddedChannel()).hold(room, false);
      Client newest = server.connect().send(record.array());

      assertThat(oldest.isOpen()).isFalse();
      assertThat(newest.isOpen()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /v1/edits", "PUT /v1/boards/north", "DELETE /v1/boards/north"})
  void anHttpRequestIsChargedUntilTheServiceAnswersThoughItsClientHasGone(String line) {
    String body =
        line.startsWith("POST")
            ? "{" + EDIT
            : "{" + (line.startsWith("PUT") ? "'app':'json'," : "") + "'x-note':'" + TEXT + "'}";
    gateway.connect().request(line, ines, body).hangUp();
    gateway.turn();
    assertThat(resources.inFlight.usedBytes()).isGreaterThan(TEXT.length());

    answerAll();

    assertThat(resources.inFlight.usedBytes()).isZero();
  }

  @Test
  void aRequestThatExpiredInTheQueueIsChargedUntilItLeavesThat() throws Exception {
    Client client = gateway.connect().request("POST /v1/edits?timeoutMs=1", ines, "{" + EDIT);
    awaitTimeout(client);
    assertThat(resources.inFlight.usedBytes()).isGreaterThan(TEXT.length());

    gateway.turn();

    assertThat(resources.inFlight.usedBytes()).isZero();
  }

  @Test
  void aSubjectThatAbandonsRequestsGetsNoFreshAllowanceAndLeavesRoomForOthers() {
    gateway.connect().request("POST /v1/edits", ines, "{" + EDIT).hangUp();
    var unused = fill(resources.inFlight);

    String edit = "{'type':'edit','ref':1," + EDIT;
    assertThat(gateway.connect().greet(ines).text(edit).heard).contains("overloaded");
    assertThat(gateway.connect().greet(gateway.tokenOf("omar")).text(edit).heard)
        .doesNotContain("overloaded");
    gateway.turn();
    answerAll();
    assertThat(gateway.connect().greet(ines).text(edit).heard).doesNotContain("overloaded");
  }

  @Test
  void scrapesWhoseClientsHaveGoneDoNotPileUp() {
    for (int i = 0; i < 200; i++) {
      gateway.connect().request("GET /metrics", ines, "").hangUp();
    }

    assertThat(gateway.waitingCalls()).isEqualTo(64);
  }

  @Test
  void aListOfServersIsChargedOnItsWayToTheEventLoop() {
    gateway.connect().request("GET /v1/cluster", ines, "");

    gateway.serve();
    assertThat(resources.unsent.usedBytes()).isPositive();

    gateway.turn();
    assertThat(resources.unsent.usedBytes()).isZero();
  }

  @Test
  void allowancesNeverAddUpToMoreThanTheBudget() {
    var unused = fill(resources.unsent);
    long budget = resources.unsent.usedBytes();

    for (int i = 0; i < 65_536; i++) {
      resources.connections.incrementAndGet();
      ConnectionMemoryBudget.Account account = resources.unsent.newAccount();
      for (int bytes = 32 << 10; bytes > 0; bytes /= 2) {
        account.charge(account.hasRoomFor(bytes) ? bytes : 0);
      }
    }

    assertThat(resources.unsent.usedBytes()).isLessThanOrEqualTo(2 * budget);
  }

  @Test
  void aLongTokenIsChargedToItsSocket() {
    String token =
        gateway.service.tokens.issue(
            new Rights("ines", false, List.of("x".repeat(20_000)), List.of(), Long.MAX_VALUE / 2));

    Client client = gateway.connect().greet(token);
    assertThat(resources.watches.usedBytes()).isGreaterThan(token.length());
    client.hangUp();

    assertThat(resources.watches.usedBytes()).isZero();
  }

  @Test
  void cancelledWatchesAndPresenceAreChargedUntilTheServiceHasLetGo() {
    Client client = gateway.connect().greet(ines);
    client.text(times(100, "{'type':'watch','board':'north','ref':" + LONG_REF + "}"));
    String presence = "{'type':'presence','ref':1,'board':'north','client':'c','data':%s}";
    client.text(times(100, presence.formatted(LONG_REF)));
    client.hangUp();
    assertThat(resources.watches.usedBytes()).isGreaterThan(100 * 1_000);
    assertThat(resources.inFlight.usedBytes()).isGreaterThan(100 * 1_000);

    gateway.turn();

    assertThat(gateway.service.watchers).isEmpty();
    assertThat(resources.watches.usedBytes()).isZero();
    assertThat(resources.inFlight.usedBytes()).isZero();
  }

  @Test
  void fewPlacementsAreGatheredAtOnceAndEachHasOneDeadline() throws Exception {
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      clients.add(gateway.connect().request("GET /v1/placement?timeoutMs=300000", ines, ""));
    }
    assertThat(gateway.waitingCalls()).isLessThan(10);
    awaitTimeout(gateway.connect().request("GET /v1/placement?timeoutMs=1", ines, ""));

    while (gateway.waitingCalls() > 0) {
      gateway.turn();
    }

    assertThat(clients).allSatisfy(client -> assertThat(client.heard).contains("north"));
    assertThat(resources.inFlight.usedBytes()).isZero();
  }

  @Test
  void aConnectionBeyondTheLimitIsClosedBeforeItWaitsForAnEventLoop() {
    var listener = new EmbeddedChannel(new ConnectionLimiter(resources));
    int limit = (int) resources.maxConnections() + ConnectionLimiter.SPARE_CONNECTIONS;
    resources.connections.set(limit - 1);
    var last = new EmbeddedChannel();
    var excess = new EmbeddedChannel();

    listener.writeInbound(last, excess);

    assertThat(listener.inboundMessages()).containsExactly(last);
    assertThat(excess.isOpen()).isFalse();
    last.finish();
    assertThat(resources.connections).hasValue(limit - 1);
  }

  @Test
  @ExpectedToFail(
      value = "a probe looks like any other connection until it is read",
      withExceptions = BrokenPromise.class)
  void aProbeIsAnsweredDuringAFloodOfConnections() {
    resources.connections.set((int) resources.maxConnections());
    for (int i = 0; i < ConnectionLimiter.SPARE_CONNECTIONS; i++) {
      assertThat(gateway.accept()).isPresent();
    }

    var probe = gateway.accept().map(client -> client.request("GET /healthz", "", ""));
    gateway.turn();

    String heard = probe.map(client -> client.heard.toString()).orElse("it was closed");
    BrokenPromise.require(heard.startsWith("HTTP/1.1 200"), "a live server says so", heard);
  }

  private void awaitTimeout(Client client) throws Exception {
    Await.until(
        "it has timed out",
        () -> {
          gateway.loop.advanceTimeBy(20, TimeUnit.MILLISECONDS);
          gateway.loop.runPendingTasks();
          return client.heard.toString().startsWith("HTTP/1.1 503");
        });
  }

  private void answerAll() {
    unanswered.forEach(reply -> reply.accept(new Reply(new Answer.Unknown("late"), null)));
    unanswered.clear();
    gateway.turn();
  }

  /** Spends a budget, whatever the size of the heap, and returns the means to undo that. */
  private static Runnable fill(ConnectionMemoryBudget budget) {
    ConnectionMemoryBudget.Account account = budget.newAccount();
    long before = budget.usedBytes();
    while (budget.newAccount().hasRoomFor(1 << 20)) {
      account.charge(1 << 20);
    }
    long bytes = budget.usedBytes() - before;
    return () -> account.release(bytes);
  }

  private static String times(int count, String request) {
    return "[" + String.join(",", Collections.nCopies(count, request)) + "]";
  }
}
