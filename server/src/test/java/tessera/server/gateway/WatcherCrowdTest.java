package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.ServerHeap;
import tessera.app.StateHash;
import tessera.server.gateway.EmbeddedGateway.Client;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.http.StaticFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Many watchers of a board share its events, and skip to a snapshot if they are too many. */
final class WatcherCrowdTest {
  private static final String WATCH = "{'type':'watch','ref':1,'board':'north','local':%s}";

  /** Leaves 8 MiB for what clients have not read. */
  private final GatewayResources resources =
      new GatewayResources(1, false, new ServerHeap(32 << 20));

  @AutoClose
  private final EmbeddedGateway gateway = new EmbeddedGateway(StaticFiles.NONE, null, resources);

  private final String token = gateway.tokenOf("wall");
  private final List<Screen> screens = new ArrayList<>();
  private final List<Consumer<Reply>> reads = new ArrayList<>();
  private long seq;

  WatcherCrowdTest() {
    gateway.service.behaviour = (request, reply) -> reads.add(reply);
  }

  @AfterEach
  void nothingIsHeldOnceAllHaveLeft() {
    screens.forEach(screen -> screen.client.hangUp());
    gateway.turn();
    assertThat(gateway.service.watchers).isEmpty();
    assertThat(resources.unsent.usedBytes()).isZero();
    assertThat(resources.watches.usedBytes()).isZero();
  }

  @Test
  void aCrowdHasOneWatchAtTheServiceWhichOutlivesItsFirstWatcher() {
    open(100, false);
    edits(1, 10);
    assertThat(gateway.service.watchers).hasSize(1);

    screens.remove(0).client.hangUp();
    edits(3, 10);

    assertThat(screens).allSatisfy(it -> assertThat(it.readAll()).isEqualTo("edit ".repeat(4)));
  }

  @Test
  void localWatchesAndStalledOnesKeepTheirOwnFeeds() {
    open(2, false);
    open(2, true);
    open(1, false);
    gateway.service.watchers.get(4).accept(new Event.Stalled("north", "cut off"));

    edits(1, 10);

    assertThat(gateway.service.watchers).hasSize(3);
  }

  @Test
  void unreadEventsAreChargedOnceEvenIfTheFirstIsLarge() {
    open(100, false).forEach(Screen::stop);

    edits(2, 250_000);

    assertThat(resources.slowReaders).hasValue(0);
    assertThat(screens).allSatisfy(it -> assertThat(it.readAll()).isEqualTo("edit edit "));
  }

  @Test
  void anAnswerPassesItsConnectionsBacklog() {
    Screen screen = open(1, false).get(0).stop();
    edits(1_000, 1_000);

    screen.client.text("{'type':'ping','ref':2}");

    assertThat(List.of(screen.readAll().split(" ")).indexOf("answer")).isBetween(0, 100);
  }

  @Test
  void aLargeAnswerIsSentWholeWhileACrowdStillWaitsForAnEvent() {
    open(100, false);
    edits(1, 10);
    gateway.microsPerWrite = 100;
    edits(1, 10);

    Client reader = gateway.connect().greet(token).text("{'type':'read','ref':2,'board':'south'}");
    gateway.turn();
    var large = FakeServer.snapshot("1".repeat(1 << 20));
    reads.remove(0).accept(new Reply(new Answer.Found(large), null));
    gateway.turn();

    assertThat(reader.heard.length()).isGreaterThan(1 << 20);
    assertThat(screens)
        .filteredOn(it -> it.client.heard.indexOf("\"seq\":2") < 0)
        .hasSizeGreaterThan(50);
    for (int slice = 0; slice < 100; slice++) {
      gateway.loop.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      gateway.turn();
    }
    assertThat(screens).allSatisfy(it -> assertThat(it.readAll()).isEqualTo("edit edit "));
  }

  @Test
  void oneLaggardInACrowdThatKeepsUpGetsEveryEdit() {
    Screen laggard = open(40, false).get(7).stop();

    edits(500, 2_000);

    assertThat(reads).isEmpty();
    assertThat(laggard.readAll()).isEqualTo("edit ".repeat(500));
  }

  @Test
  void aLaggardThatFillsTheMemoryIsClosedAlone() {
    Screen laggard = open(3, false).get(0).stop();

    edits(50, 200_000);

    assertThat(laggard.readAll()).endsWith("too_slow ");
    assertThat(screens.subList(1, 3))
        .allSatisfy(it -> assertThat(it.readAll()).isEqualTo("edit ".repeat(50)));
  }

  @ParameterizedTest
  @ValueSource(ints = {-3, 0, 3})
  void beyondCapacityLaggardsSkipToASnapshotWhetherTheReadIsBehindOrAhead(int lead) {
    Screen quick = overwhelm();

    answerRead(seq + lead, hashAt(seq + lead), List.of());
    edits(5, 10);

    assertThat(quick.readAll()).doesNotContain("snapshot");
    for (Screen laggard : screens.subList(1, screens.size())) {
      assertThat(laggard.readAll()).endsWith("snapshot " + "edit ".repeat(5 - lead));
      assertThat(laggard.seen).isEqualTo(seq);
    }
  }

  @Test
  void aLaggardThatHasYetToReadItsSnapshotGetsOnlyTheNext() {
    overwhelm();
    answerRead(seq, hashAt(seq), List.of());
    edits(150, 2_000);
    assertThat(reads).as("reads within a second").isEmpty();

    gateway.loop.advanceTimeBy(1, TimeUnit.SECONDS);
    edits(1, 10);
    answerRead(seq, hashAt(seq), List.of());

    assertThat(screens.get(1).readAll()).containsOnlyOnce("snapshot").endsWith("snapshot ");
  }

  @Test
  void aReadOfAnotherBoardOfThatNameIsNotShown() {
    overwhelm();

    answerRead(seq, hashAt(-1), List.of());

    assertThat(screens.get(1).readAll()).doesNotContain("snapshot");
  }

  @Test
  void aStallIsNeverSkipped() {
    overwhelm();
    publish(new Event.Stalled("north", "cut off"));

    answerRead(seq, hashAt(seq), List.of());

    assertThat(screens.get(1).readAll()).endsWith("stalled ");
  }

  @Test
  void aBriefHoldInTheSnapshotDoesNotStayOnTheScreen() {
    overwhelm();

    var hold = new Event.Held(new EditId("ines", "c", 1), "[]".getBytes(UTF_8));
    answerRead(seq, hashAt(seq), List.of(hold));

    assertThat(screens.get(1).readAll()).endsWith("snapshot pending ");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void watchersThatComeGoAndPauseAtRandomSeeNoGapAndEndUpCurrent(long seed) {
    var random = new Random(seed);
    open(40, false).forEach(Screen::stop);
    boolean isStalled = false;
    for (int step = 0; step < 1_500; step++) {
      Screen screen = screens.get(random.nextInt(screens.size()));
      int choice = random.nextInt(100);
      if (choice < 2) {
        open(1, random.nextInt(4) == 0).get(0).stop();
        if (isStalled) {
          gateway
              .service
              .watchers
              .get(gateway.service.watchers.size() - 1)
              .accept(new Event.Stalled("north", ""));
        }
      } else if (choice < 3) {
        screens.remove(screen);
        screen.client.hangUp();
      } else if (choice < (isStalled ? 10 : 4)) {
        isStalled = !isStalled;
        publish(isStalled ? new Event.Stalled("north", "") : new Event.Live("north"));
      } else if (choice < 20 && !reads.isEmpty()) {
        long at = seq + random.nextInt(5) - 2;
        answerRead(at, hashAt(at), List.of());
      } else if (choice < 60) {
        edits(1, random.nextInt(30) == 0 ? 100_000 : random.nextInt(5_000));
      } else {
        screen.client.read(random.nextInt(200_000));
      }
      gateway.loop.advanceTimeBy(50, TimeUnit.MILLISECONDS);
    }
    gateway.turn();

    assertThat(resources.laggardSnapshots.sum()).isPositive();
    for (Screen screen : screens) {
      assertThat(screen.readAll()).doesNotContain("too_slow");
      assertThat(screen.seen).isEqualTo(seq);
      assertThat(screen.isStalled).isEqualTo(isStalled);
    }
  }

  /** Leaves a crowd so far behind that the gateway reads the board. Returns the one that is not. */
  private Screen overwhelm() {
    Screen quick = open(1, false).get(0);
    open(50, false).forEach(Screen::stop);
    edits(150, 2_000);
    assertThat(reads).hasSize(1);
    return quick;
  }

  private List<Screen> open(int count, boolean local) {
    List<Screen> opened = Stream.generate(() -> new Screen(local)).limit(count).toList();
    screens.addAll(opened);
    return opened;
  }

  private void edits(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      byte[] ops = ("[\"" + "x".repeat(bytes) + "\"]").getBytes(UTF_8);
      seq++;
      publish(new Event.Edit("north", seq, hashAt(seq), 1, "ines", "c", seq, ops, List.of(), 0));
    }
  }

  private void publish(Event event) {
    gateway.service.watchers.forEach(watcher -> watcher.accept(event));
    gateway.turn();
    gateway.turn();
  }

  private void answerRead(long at, StateHash hash, List<Event.Held> holds) {
    var snapshot = new Event.Snapshot("north", at, hash, 1, "{}".getBytes(UTF_8), holds);
    reads.remove(0).accept(new Reply(new Answer.Found(snapshot), null));
    gateway.turn();
  }

  private static StateHash hashAt(long seq) {
    return new StateHash(7, seq);
  }

  /** A watcher, which checks that it sees no gap and never goes back. */
  private final class Screen {
    final Client client;
    long seen = seq;
    boolean isStalled;

    Screen(boolean local) {
      client = gateway.connect().greet(token).text(WATCH.formatted(local));
      gateway.turn();
      client.heard.setLength(0);
    }

    Screen stop() {
      client.stopReading();
      return this;
    }

    /** Returns the types of all messages, and the reason of a close. */
    String readAll() {
      client.read(Long.MAX_VALUE);
      var types = new StringBuilder();
      var in = ByteBuffer.wrap(client.heard.toString().getBytes(ISO_8859_1));
      while (in.hasRemaining()) {
        boolean isText = in.get() == (byte) 0x81;
        int length = in.get();
        var text =
            new byte[length < 126 ? length : length == 126 ? in.getChar() : (int) in.getLong()];
        in.get(text);
        if (isText) {
          JsonNode frame = JsonMapper.shared().readTree(text);
          for (JsonNode message : frame.isArray() ? frame : List.of(frame)) {
            types.append(check(message)).append(' ');
          }
        } else {
          String reason = new String(text, ISO_8859_1);
          types.append(reason, 2, reason.indexOf(':')).append(' ');
        }
      }
      return types.toString();
    }

    private String check(JsonNode message) {
      String type = message.path("type").asString();
      switch (type) {
        case "edit" -> assertThat(message.path("seq").asLong()).isEqualTo(++seen);
        case "snapshot" -> {
          assertThat(message.path("seq").asLong()).isGreaterThan(seen);
          seen = message.path("seq").asLong();
        }
        case "stalled", "live" -> {
          isStalled = !isStalled;
          assertThat(type).isEqualTo(isStalled ? "stalled" : "live");
        }
        default -> {}
      }
      return type;
    }
  }
}
