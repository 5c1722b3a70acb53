package tessera.presence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Presence;
import tessera.base.ServerId;
import tessera.link.TestNetwork;
import tessera.link.TestServer;
import tessera.runtime.Clock;

/**
 * Tests presence across servers. Every board is replicated on a, b and c. The servers x and y only
 * have clients.
 */
class PresenceRelayTest {
  private final TestNetwork network = new TestNetwork(1);
  private final Map<String, TestServer> servers = new HashMap<>();
  private final Map<String, PresenceRelay> presenceRelay = new HashMap<>();
  private final Set<ServerId> down = new HashSet<>();
  private final Set<ServerId> monitored = new HashSet<>();

  PresenceRelayTest() {
    List.of("a", "b", "c", "x", "y").forEach(this::start);
  }

  @Test
  void everyOtherSeatOnTheBoardHearsEachWordOnceWhereverItIs() {
    var ines = new Planner("ines", "x", "north");
    var omar = new Planner("omar", "a", "north");
    var others = Stream.of("x", "y", "a", "c").map(at -> new Planner(at, at, "north")).toList();
    var elsewhere = new Planner("elsewhere", "y", "south");
    network.runMillis(100);

    ines.say("1");
    network.runMillis(100);
    omar.say("2");
    ines.participant.leave();
    network.runMillis(100);

    for (Planner other : others) {
      assertThat(other.heard).containsExactlyInAnyOrder("ines 1", "omar 2", "ines left");
    }
    assertThat(omar.heard).containsExactly("ines 1", "ines left");
    assertThat(ines.heard).isEmpty();
    assertThat(elsewhere.heard).isEmpty();
  }

  @Test
  void anotherRelayTakesOverAndARestartedOneLearnsItsListenersAgain() {
    var ines = new Planner("ines", "x", "north");
    var omar = new Planner("omar", "y", "north");
    network.runMillis(100);

    network.kill(server("c"));
    down.add(new ServerId("c"));
    ines.say("1");
    network.runMillis(100);
    start("c");
    down.clear();
    network.runMillis(5_000);
    ines.say("2");
    network.runMillis(100);

    assertThat(omar.heard).containsExactly("ines 1", "ines 2");
    assertThat(server("c").metric("presence_passed_total")).isEqualTo(1);
  }

  @Test
  void onlyTheRelayThatIsSentUpdatesIsMonitored() {
    var ines = new Planner("ines", "x", "north");
    network.runMillis(5_000);
    assertThat(monitored).isEmpty();

    ines.say("1");

    assertThat(monitored).containsExactly(new ServerId("c"));
  }

  @Test
  void nothingIsLeftOrSentOnceEveryoneHasGone() {
    var ines = new Planner("ines", "x", "north");
    network.runMillis(20_000);
    assertThat(server("a").metric("presence_rooms")).isEqualTo(1);

    ines.participant.leave();
    network.runMillis(10_000);

    for (TestServer server : servers.values()) {
      assertThat(server.metric("presence_rooms")).isZero();
      assertThat(server.clock.nextDueNanos()).isEqualTo(Clock.NEVER);
    }
  }

  @Test
  void aChatterboxIsCutShortButMayAlwaysLeave() {
    var ines = new Planner("ines", "a", "north");
    var omar = new Planner("omar", "a", "north");

    IntStream.range(0, 1_000).forEach(i -> ines.say("" + i));
    ines.participant.leave();

    assertThat(omar.heard)
        .hasSizeBetween(2, PresenceRelay.MAX_UPDATES_PER_PARTICIPANT_PER_SECOND + 2)
        .endsWith("ines left");
  }

  @Test
  void eachClientOfAConnectionLeavesByItself() {
    var desk = new Planner("desk", "a", "north");
    var left = new ArrayList<String>();
    requireNonNull(presenceRelay.get("a"))
        .join(
            "north",
            update -> {
              if (update.dataJson() == null) {
                left.add(update.client());
              }
            });
    for (String client : List.of("ada", "ben", "cy")) {
      desk.participant.announce(new Presence("north", "desk", client, "1".getBytes(UTF_8)));
    }

    desk.participant.announce(new Presence("north", "desk", "ada", null));
    assertThat(left).containsExactly("ada");
    desk.participant.leave();
    assertThat(left).containsExactly("ada", "ben", "cy");
  }

  @Test
  void aCrowdedBoardIsThinnedAndSilencesNoOther() {
    var crowd = IntStream.range(0, 500).mapToObj(i -> new Planner("p" + i, "a", "north")).toList();
    var ines = new Planner("ines", "a", "south");
    var omar = new Planner("omar", "a", "south");

    crowd.forEach(planner -> planner.say("1"));
    ines.say("1");

    assertThat(crowd.stream().mapToInt(planner -> planner.heard.size()).sum())
        .isBetween(
            PresenceSubscribers.MAX_COPIES_PER_SECOND,
            PresenceSubscribers.MAX_COPIES_PER_SECOND + crowd.size());
    assertThat(omar.heard).containsExactly("ines 1");
  }

  @Test
  void aLinkThatIsBehindCarriesOnlyTheLatestWord() {
    var ines = new Planner("ines", "x", "north");
    var omar = new Planner("omar", "y", "north");
    network.runMillis(100);

    List.of("1", "2", "3").forEach(ines::say);
    network.runMillis(100);

    assertThat(omar.heard).containsExactly("ines 3");
  }

  private TestServer server(String name) {
    return requireNonNull(servers.get(name));
  }

  private void start(String name) {
    TestServer server = network.start(name);
    List<ServerId> roster = Stream.of("a", "b", "c").map(ServerId::new).toList();
    servers.put(name, server);
    presenceRelay.put(
        name,
        new PresenceRelay(
            server.id,
            server.links,
            board -> roster,
            id -> {
              monitored.add(id);
              return !down.contains(id);
            },
            server.clock,
            server.metrics));
  }

  private final class Planner {
    final List<String> heard = new ArrayList<>();
    final Presence.Participant participant;
    private final String name;
    private final String board;

    Planner(String name, String server, String board) {
      this.name = name;
      this.board = board;
      this.participant = requireNonNull(presenceRelay.get(server)).join(board, this::hear);
    }

    void say(String json) {
      participant.announce(new Presence(board, name, "client", json.getBytes(UTF_8)));
    }

    private void hear(Presence presence) {
      byte[] data = presence.dataJson();
      heard.add(presence.subject() + " " + (data == null ? "left" : new String(data, UTF_8)));
    }
  }
}
