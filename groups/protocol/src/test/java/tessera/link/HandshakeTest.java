package tessera.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.link.TestNetwork.Datagram;

final class HandshakeTest {
  private static final byte[] MESSAGE = {1, 2, 3};
  private static final byte[] SECRET = new byte[32];

  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  @Test
  void aLinkOpensOnlyWhenAChannelIsWokenAndDeliversInOneAndAHalfRoundTrips() {
    network.runMillis(1_000);
    assertThat(network.sent).isEmpty();

    assertThat(deliver(a, b)).isEqualTo(1.5);
    assertThat(a.sessions).containsExactly(b.member);
    assertThat(b.sessions).containsExactly(a.member);
    assertThat(a.metric("peers")).isOne();
  }

  @Test
  void openingFromBothEndsAtOnceMakesOneSession() {
    a.send(b, 0, MESSAGE);
    b.send(a, 0, MESSAGE);
    network.runMillis(1_000);

    assertThat(a.sessions).containsExactly(b.member);
    assertThat(b.sessions).containsExactly(a.member);
    assertThat(a.received).hasSize(1);
    assertThat(b.received).hasSize(1);
  }

  @Test
  void aChannelWaitsForItsPeersAddress() {
    TestServer c = network.start("c", new Address("c", 1), SECRET);
    a.send(c, 0, MESSAGE);
    network.runMillis(1_000);
    assertThat(a.links.addressOf(c.id)).isNull();

    a.links.learn(c.id, c.address);
    network.runUntil(() -> c.received.size() == 1, 5);
    assertThat(c.links.addressOf(a.id)).isEqualTo(a.address);
  }

  /** Covers the case in JGroups' Reincarnation.txt. */
  @Test
  void aRestartUnderTheSameAddressIsNoticedByThePeerThatSpeaksNext() {
    deliver(a, b);
    network.runMillis(100);
    TestServer reborn = network.start("b");

    a.send(reborn, 0, MESSAGE);
    network.runUntil(() -> a.sessions.contains(reborn.member), 3);

    deliver(a, reborn);
    assertThat(reborn.received).as("what was meant for the old incarnation is gone").hasSize(1);
  }

  @Test
  void aPromptFindsItsWayBackToTheLaneThatSpoke() {
    TestServer c = network.start("c", new Address("c", 1, Address.MAX_LANES - 1), SECRET);
    TestServer d = network.start("d", new Address("d", 1, 2), SECRET);
    c.links.learn(d.id, d.address);
    deliver(c, d);
    network.runMillis(100);
    TestServer reborn = network.start("d", d.address, SECRET);

    c.send(reborn, 0, MESSAGE);

    network.runUntil(() -> c.sessions.contains(reborn.member), 3);
    assertThat(network.sent)
        .allMatch(it -> LaneTag.recipientOf(it.bytes(), it.bytes().length) == it.to().lane());
  }

  @Test
  void aRestartIsNoticedBehindAProxyThatPassesNoPromptsBack() {
    deliver(a, b);
    network.blocked = datagram -> datagram.bytes()[1] == DatagramHeader.PROMPT;
    TestServer reborn = network.start("b");

    a.send(reborn, 0, MESSAGE);
    network.runUntil(() -> a.sessions.contains(reborn.member), 400);
  }

  @Test
  void aRestartAtAnotherAddressIsFoundThroughTheAddressBook() {
    deliver(a, b);
    network.kill(b);
    TestServer moved = network.start("b", new Address("elsewhere", 1), SECRET);
    a.links.learn(moved.id, moved.address);

    a.send(moved, 0, MESSAGE);
    network.runUntil(() -> a.sessions.contains(moved.member), 400);
    assertThat(a.links.addressOf(b.id)).isEqualTo(moved.address);
  }

  @Test
  void theDelayedHandshakeOfADeadIncarnationCannotDisplaceItsSuccessor() {
    // b echoes a's challenge, but its answer is delayed, so a has never seen that incarnation.
    network.blocked = datagram -> datagram.isFrom(b);
    a.send(b, 0, MESSAGE);
    network.runMillis(2);
    List<Datagram> delayed = network.sent.stream().filter(network.blocked).toList();
    assertThat(delayed).isNotEmpty();

    network.blocked = datagram -> false;
    TestServer reborn = network.start("b");
    network.runUntil(() -> reborn.received.size() == 1, 100);
    delayed.forEach(network::inject);
    network.runMillis(1_000);

    assertThat(a.sessions).containsExactly(reborn.member);
  }

  @Test
  void anIncarnationThatWasReplacedStaysOutEvenIfItStillRuns() {
    deliver(b, a);
    TestServer twin = network.start("b", new Address("twin", 1), SECRET);
    twin.links.learn(a.id, a.address);
    a.links.learn(twin.id, twin.address);
    deliver(twin, a);

    b.send(a, 0, MESSAGE);
    network.runMillis(2_000);

    assertThat(a.sessions).containsExactly(b.member, twin.member);
    assertThat(a.metric("datagrams_dropped_superseded_total")).isPositive();
  }

  /** A second session would have the same keys, and would use each nonce again. */
  @Test
  void anIncarnationThatWasReplacedStaysOutHoweverOftenItsSuccessorRestarts() {
    deliver(b, a);
    var elsewhere = new Address("twin", 1);
    a.links.learn(b.id, elsewhere);
    network.blocked = datagram -> datagram.isFrom(b);
    for (int start = 0; start < 70; start++) {
      TestServer twin = network.start("b", elsewhere, SECRET);
      twin.links.learn(a.id, a.address);
      deliver(twin, a);
      network.kill(twin);
    }

    network.blocked = datagram -> false;
    b.send(a, 0, MESSAGE);
    network.runMillis(10_000);

    assertThat(a.sessions).containsOnlyOnce(b.member);
  }

  @Test
  void anIncarnationThatWasReplacedStaysOutAfterItsSuccessorHasDied() {
    deliver(b, a);
    TestServer twin = network.start("b", new Address("twin", 1), SECRET);
    twin.links.learn(a.id, a.address);
    a.links.learn(twin.id, twin.address);
    deliver(twin, a);

    // No incumbent can contest the name now, so only the list of retired incarnations keeps it
    // out.
    network.kill(twin);
    long turnedAway = a.metric("datagrams_dropped_superseded_total");
    b.send(a, 0, MESSAGE);
    network.runMillis(10_000);

    assertThat(a.sessions).containsExactly(b.member, twin.member);
    assertThat(a.received).hasSize(2);
    assertThat(a.metric("datagrams_dropped_superseded_total")).isGreaterThan(turnedAway);
  }

  @Test
  void twoServersThatHaveRetiredEachOtherMeetAgainOnceTheirNamesakesHaveDied() {
    deliver(b, a);
    displace(b, a);
    displace(a, b);
    a.links.useRegistry(name -> NameRegistry.Holder.UNKNOWN);
    b.links.useRegistry(name -> NameRegistry.Holder.UNKNOWN);

    a.send(b, 0, MESSAGE);
    network.runMillis(2_000);

    assertThat(a.sessions).last().isEqualTo(b.member);
    deliver(a, b);
    deliver(b, a);
  }

  /** Has a namesake take the server's session with its peer, and die. */
  private void displace(TestServer server, TestServer peer) {
    TestServer twin = network.start(server.id.name(), new Address("twin", 1), SECRET);
    twin.links.learn(peer.id, peer.address);
    peer.links.learn(twin.id, twin.address);
    deliver(twin, peer);
    network.kill(twin);
    peer.links.learn(server.id, server.address);
  }

  @Test
  void anIncarnationWhoseAddressWentToItsSuccessorIsRefusedWhereItsHelloCameFrom() {
    deliver(b, a);
    Datagram hello =
        network.sent.stream()
            .filter(sent -> sent.isFrom(b) && sent.bytes()[1] == DatagramHeader.HELLO)
            .findFirst()
            .orElseThrow();
    deliver(network.start("b"), a);
    var oldMachine = new Address("old-machine", 7400);

    network.inject(new Datagram(oldMachine, a.address, hello.bytes()));
    network.runMillis(10);

    assertThat(network.sent)
        .filteredOn(sent -> sent.to().equals(oldMachine))
        .singleElement()
        .returns(Hello.Refusal.RETIRED, sent -> Hello.read(sent.bytes()).refusal());
  }

  @Test
  void aSecondServerWithTheNameOfOneThatRunsIsTurnedAway() {
    deliver(b, a);
    TestServer twin = network.start("b", new Address("twin", 1), SECRET);
    twin.links.greet(a.address);
    network.runMillis(5_000);

    assertThat(twin.links.isNameTaken()).isTrue();
    assertThat(b.links.isNameTaken()).isFalse();
    assertThat(a.sessions).containsExactly(b.member);
  }

  @Test
  void replayedHellosCannotTurnAwayAServerThatHasMoved() {
    deliver(b, a);
    List<Datagram> recording = network.sent.stream().filter(sent -> sent.isFrom(b)).toList();
    network.kill(b);
    TestServer moved = network.start("b", new Address("elsewhere", 1), SECRET);
    moved.links.greet(a.address);
    network.runMillis(100);
    recording.forEach(network::inject);

    network.runUntil(() -> a.sessions.contains(moved.member), 1_200);
    assertThat(moved.links.isNameTaken()).isFalse();
  }

  @Test
  void aServerThatStillListensAtItsFormerAddressCausesNoStormOfHellos() {
    deliver(b, a);
    network.kill(b);
    TestServer moved = network.start("b", new Address("elsewhere", 1), SECRET);
    network.blocked =
        sent -> {
          if (sent.to().equals(b.address)) {
            network.inject(new Datagram(sent.from(), moved.address, sent.bytes()));
          }
          return false;
        };
    network.sent.clear();

    moved.links.greet(a.address);
    network.runUntil(() -> a.sessions.contains(moved.member), 5_000);

    assertThat(network.sent.size()).isLessThan(500);
  }

  @Test
  void aSessionOutlastsAnHourLongPartition() {
    deliver(a, b);
    network.loss = 1;
    a.send(b, 0, MESSAGE);
    network.runMillis(3_600_000);
    network.loss = 0;

    network.runUntil(() -> b.received.size() == 2, 210);
    assertThat(b.sessions).containsExactly(a.member);
  }

  /** Galera #37. */
  @Test
  void nineServersThatStartAtOnceAllMeetThroughTheirSeeds() {
    network.loss = 0.1;
    var servers = new ArrayList<TestServer>();
    for (int i = 0; i < 9; i++) {
      servers.add(network.start("s" + i, new Address("s" + i, 1), SECRET));
    }
    servers.forEach(server -> servers.forEach(seed -> server.links.greet(seed.address)));
    network.runMillis(1_000);

    for (TestServer server : servers) {
      assertThat(server.sessions).hasSize(8).doesNotHaveDuplicates();
      assertThat(servers).allMatch(seed -> seed.id.equals(server.links.serverAt(seed.address)));
      assertThat(server.clock.nextDueNanos()).as("greeting is over").isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void aSeedMayBeAnotherNameForAServersAddress() {
    var aliasOfA = new Address("a.example", 1);
    var aliasOfB = new Address("b.example", 1);
    a.links.greet(aliasOfA);
    a.links.greet(aliasOfB);
    network.runMillis(1);
    for (Datagram sent : List.copyOf(network.sent)) {
      Address to = sent.to().equals(aliasOfA) ? a.address : b.address;
      network.inject(new Datagram(new Address("proxy", 1), to, sent.bytes()));
    }
    network.runMillis(5);

    assertThat(a.links.serverAt(aliasOfA)).isEqualTo(a.id);
    assertThat(a.links.serverAt(aliasOfB)).isEqualTo(b.id);
    assertThat(a.sessions).containsExactly(b.member);
  }

  @Test
  void serversOfDifferentClustersLearnSoAndHaveNoSession() {
    a.links.setCluster(1);
    b.links.setCluster(2);
    a.links.greet(b.address);
    network.runMillis(1_000);

    assertThat(a.links.isForeign(b.address)).isTrue();
    assertThat(a.sessions).isEmpty();
    assertThat(b.sessions).isEmpty();
  }

  @Test
  void aSessionEndsIfItsEndsTurnOutToBeOfDifferentClusters() {
    deliver(a, b);
    a.links.setCluster(1);
    deliver(a, b);
    b.links.setCluster(2);
    a.send(b, 0, MESSAGE);
    network.runMillis(1_000);

    assertThat(b.received).hasSize(2);
    assertThat(a.links.sessionWith(b.id)).isNull();
    assertThat(b.links.sessionWith(a.id)).isNull();
    assertThat(a.links.isForeign(b.address)).isTrue();
  }

  @Test
  void aServerWithAnotherSecretGetsNoAnswer() {
    byte[] otherSecret = new byte[32];
    otherSecret[31] = 1;
    network.start("intruder", new Address("intruder", 1), otherSecret).links.greet(a.address);
    network.runMillis(1_000);

    assertThat(network.sent).noneMatch(datagram -> datagram.isFrom(a));
    assertThat(a.metric("datagrams_dropped_unauthentic_total")).isEqualTo(network.sent.size());
  }

  @Test
  void messagesAreNotReadableOnTheWire() {
    byte[] message = new byte[64];
    Arrays.fill(message, (byte) 'x');
    a.send(b, 0, message);
    network.runUntil(() -> b.received.size() == 1, 5);

    for (Datagram datagram : network.sent) {
      assertThat(datagram.bytes()).asString(ISO_8859_1).doesNotContain("xxxx");
    }
  }

  @Test
  void everyGarbledOrCutDatagramIsCountedAndGetsNoLargerAnswer() {
    deliver(a, b);
    network.runMillis(100);
    for (Datagram original : network.sent.stream().filter(sent -> sent.isTo(b)).toList()) {
      for (int i = 0; i < original.bytes().length; i++) {
        byte[] garbled = original.bytes().clone();
        garbled[i] ^= 0x10;
        assertDropped(garbled);
        assertDropped(Arrays.copyOf(original.bytes(), i));
      }
    }

    assertThat(b.metric("datagrams_dropped_unknown_version_total")).isPositive();
    deliver(a, b);
    assertThat(b.received).hasSize(2);
  }

  @Test
  void aReplayOfEverythingDeliversNothingAndGetsNoLargerAnswer() {
    deliver(a, b);
    network.runMillis(100);
    List<Datagram> recording = network.sent.stream().filter(sent -> sent.isTo(b)).toList();
    for (Datagram datagram : recording) {
      assertThat(answerBytes(b, datagram.bytes())).isLessThanOrEqualTo(datagram.bytes().length);
    }
    assertThat(b.received).hasSize(1);
    assertThat(b.metric("datagrams_dropped_replayed_total")).isOne();

    network.kill(a);
    TestServer reborn = network.start("b");
    for (Datagram datagram : recording) {
      assertThat(answerBytes(reborn, datagram.bytes()))
          .isLessThanOrEqualTo(datagram.bytes().length);
    }
    assertThat(reborn.sessions).isEmpty();
  }

  @Test
  void promptsAreRateLimited() {
    for (int i = 0; i < 10_000; i++) {
      byte[] bytes =
          DatagramHeader.allocate(DatagramHeader.SEALED, network.random.nextLong(), 1, 100);
      network.inject(new Datagram(new Address("attacker", 1), b.address, bytes));
    }
    network.runMillis(100);

    assertThat(b.metric("datagrams_dropped_total")).isEqualTo(10_000);
    assertThat(network.sent).hasSizeLessThan(50);
  }

  private void assertDropped(byte[] datagram) {
    long droppedBefore = b.metric("datagrams_dropped_total");
    assertThat(answerBytes(b, datagram)).isLessThanOrEqualTo(datagram.length);
    assertThat(b.metric("datagrams_dropped_total")).isEqualTo(droppedBefore + 1);
  }

  private long answerBytes(TestServer server, byte[] datagram) {
    long before = server.metric("sent_bytes_total");
    network.inject(new Datagram(new Address("attacker", 1), server.address, datagram));
    network.runMillis(20);
    return server.metric("sent_bytes_total") - before;
  }

  private double deliver(TestServer from, TestServer to) {
    int before = to.received.size();
    from.send(to, 0, MESSAGE);
    return network.runUntil(() -> to.received.size() > before, 100);
  }

  @Test
  void aLaterReleaseThatStillSpeaksOurVersionIsMetInIt() {
    Hello answer = greetAs(new Formats.Range(Formats.WIRE.oldest(), Formats.WIRE.newest() + 1));

    assertThat(answer.inSession()).isTrue();
    assertThat(b.sessions).containsExactly(a.member);
    assertThat(b.metric("wire_version")).isEqualTo(Formats.WIRE.newest());
  }

  @Test
  void oneThatNoLongerDoesIsToldOursAndGetsNoSession() {
    Hello answer = greetAs(new Formats.Range(Formats.WIRE.newest() + 1, Formats.WIRE.newest() + 2));

    assertThat(answer.versions()).isEqualTo(Formats.WIRE);
    assertThat(network.sent).as("an answer is not answered").hasSize(1);
    assertThat(b.sessions).isEmpty();
    assertThat(b.metric("datagrams_dropped_incompatible_total")).isEqualTo(2);
  }

  @Test
  void anEmptyServerStopsInsteadOfJoiningAClusterOfFormat11() {
    b.useFormat(Formats.OLDEST_WRITTEN);
    Formats.Range unfinalized = Formats.wireOf(11, 12);
    var echo = new Hello.Echo(b.member.incarnation(), 0, 0);
    a.paused = true;

    b.links.onDatagram(a.address, helloOfA(unfinalized, 99, echo));
    assertThat(b.stops).isEmpty();
    network.runMillis(5_001);
    b.links.onDatagram(a.address, helloOfA(unfinalized, 99, echo));

    assertThat(b.stops).singleElement().asString().contains("has format 11", "finalize");
    assertThat(b.sessions).isEmpty();
  }

  private byte[] helloOfA(Formats.Range versions, long cluster, Hello.Echo echo) {
    var hello =
        new Hello(
            versions,
            a.member,
            a.address,
            cluster,
            7,
            0,
            echo,
            false,
            Hello.Refusal.NONE,
            0,
            NameRegistry.Holder.UNKNOWN,
            Claim.NONE,
            ClusterFacts.NONE);
    return new KeyDerivation(SECRET).sign(hello.toDatagram());
  }

  /** Performs both steps of a's side of a handshake, and returns b's last hello. */
  private Hello greetAs(Formats.Range versions) {
    a.paused = true;
    Hello.Echo echo = Hello.Echo.NONE;
    for (int step = 0; ; step++) {
      b.links.onDatagram(a.address, helloOfA(versions, 0, echo));
      Hello answer = Hello.read(network.sent.get(network.sent.size() - 1).bytes());
      if (step == 1) {
        return answer;
      }
      echo = answer.toEcho();
    }
  }
}
