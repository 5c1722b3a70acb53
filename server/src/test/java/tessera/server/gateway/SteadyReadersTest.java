package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelOutboundBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.ServerHeap;
import tessera.app.StateHash;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.http.StaticFiles;
import tessera.testing.BrokenPromise;

/** A client that keeps reading should keep its connection. */
final class SteadyReadersTest {
  private static final String WATCH = "{'type':'watch','ref':1,'board':'north'}";

  /** Leaves 8 MiB for what clients have not read. */
  private final GatewayResources resources =
      new GatewayResources(1, false, new ServerHeap(32 << 20));

  @AutoClose
  private final EmbeddedGateway gateway = new EmbeddedGateway(StaticFiles.NONE, null, resources);

  private final String token = gateway.tokenOf("ines");

  @Test
  void aCrowdGetsASnapshotThatListsAPendingMove() {
    for (int watcher = 0; watcher < 200; watcher++) {
      watch(WATCH);
    }
    var hold = new Event.Held(new EditId("omar", "c", 1), "[]".getBytes(UTF_8));

    publish(new Event.Snapshot("north", 1, StateHash.ZERO, 1, jsonOf(100_000), List.of(hold)));

    requireThatNobodyWasClosed();
  }

  /**
   * Like a replica that reads its history, the test passes on a page in each turn, unless it is
   * paused.
   */
  @Test
  void aWatchThatResumesFarBackIsNotClosed() {
    Client watcher = watch("{'type':'watch','ref':1,'board':'north','after':0}");
    byte[] page = jsonOf(200_000);

    int seq = 0;
    for (int turn = 0; turn < 2_100 && seq < 200; turn++) {
      watcher.read(page.length / 10);
      gateway.turn();
      if (!gateway.service.isWatchPaused) {
        publish(FakeServer.edit(++seq, page));
      }
    }

    assertThat(seq).as("the pages passed on at the reader's pace").isEqualTo(200);
    requireThatNobodyWasClosed();
  }

  @Test
  void hundredsOfWatchesThatResumeAtOnceAreNotClosed() {
    byte[] edit = jsonOf(8_000);
    int seq = 0;

    for (int watcher = 0; watcher < 200; watcher++) {
      watch("{'type':'watch','ref':1,'board':'north','after':" + seq + "}").stopReading();
      gateway.service.isWatchPaused = false;
      while (!gateway.service.isWatchPaused) {
        gateway.service.watchers.get(watcher).accept(FakeServer.edit(++seq, edit));
      }
      gateway.turn();
      gateway.turn();
      requireThatNobodyWasClosed();
    }
  }

  @Test
  void aSteadyDownloadOfALargeAnswerIsNotCutOff() {
    gateway.service.answerWith(new Answer.Found(FakeServer.snapshot("1".repeat(6_000_000))));
    Client reader =
        gateway.connect().stopReading().request("GET /v1/boards/north?timeoutMs=300000", token, "");
    gateway.turn();
    ChannelOutboundBuffer unsent = reader.unsafe().outboundBuffer();
    assertThat(unsent.totalPendingWriteBytes()).isGreaterThan(6_000_000);

    for (int millis = 0; millis < 10_000; millis += 100) {
      unsent.removeBytes(50_000); // As a socket does that takes a part of a buffer.
      pass(reader, 100);
      BrokenPromise.require(reader.isOpen(), "only a stalled reader is closed", millis + " ms");
    }
  }

  @Test
  void theLatestPingDuringALargeMessageIsAnsweredAfterIt() {
    Client watcher = watch(WATCH).stopReading();
    publish(FakeServer.edit(1, jsonOf(2_000_000)));

    watcher.send(new byte[] {(byte) 0x89, (byte) 0x81, 0, 0, 0, 0, 'a'});
    watcher.send(new byte[] {(byte) 0x89, (byte) 0x81, 0, 0, 0, 0, 'b'});
    watcher.read(Long.MAX_VALUE);

    assertThat(watcher.heard.length()).isGreaterThan(2_000_000);
    assertThat(watcher.heard.substring(watcher.heard.length() - 4)).isEqualTo("}\u008a\u0001b");
  }

  /** By default nginx closes a connection after a minute of silence. */
  @Test
  void theWatchOfAQuietBoardIsNotSilentForAMinute() {
    Client watcher = watch(WATCH);
    watcher.heard.setLength(0);

    for (int second = 0; second < 60; second++) {
      pass(watcher, 1_000);
    }

    assertThat(watcher.isOpen()).isTrue();
    BrokenPromise.require(
        !watcher.heard.isEmpty(), "a watch outlasts a proxy's idle timeout", "nothing was sent");
  }

  private Client watch(String request) {
    int before = gateway.service.watchers.size();
    Client client = gateway.connect().greet(token).text(request);
    gateway.turn();
    assertThat(gateway.service.watchers).hasSize(before + 1);
    return client;
  }

  private void publish(Event event) {
    gateway.service.watchers.forEach(watcher -> watcher.accept(event));
    gateway.turn();
    gateway.turn();
  }

  private void pass(Client client, long millis) {
    gateway.loop.advanceTimeBy(millis, MILLISECONDS);
    gateway.turn();
    client.advanceTimeBy(millis, MILLISECONDS);
    client.runPendingTasks();
  }

  private void requireThatNobodyWasClosed() {
    long closed = resources.slowReaders.get();
    BrokenPromise.require(closed == 0, "a watcher that reads is not too slow", closed + " closed");
  }

  private static byte[] jsonOf(int bytes) {
    return ("[\"" + "x".repeat(bytes) + "\"]").getBytes(UTF_8);
  }
}
