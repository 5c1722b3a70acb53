package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests that an idle session becomes dormant and later resumes where it left off. */
class IdleSessionTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  private void exchange(int word) {
    a.send(b, 1, new byte[] {(byte) word});
    b.send(a, 1, new byte[] {(byte) word});
    network.runUntil(() -> a.received.size() == word && b.received.size() == word, 1_000);
  }

  private void idle() {
    network.runUntil(() -> a.metric("peers_dormant") + b.metric("peers_dormant") == 2, 1_100);
  }

  @Test
  void itsChannelsGoOnWithoutAHandshakeAndNoNumberIsUsedTwice() {
    exchange(1);
    idle();
    assertThat(a.metric("peers")).isZero();
    assertThat(a.links.sessionWith(b.id)).isEqualTo(b.member);
    int before = network.sent.size();

    exchange(2);

    assertThat(network.sent.subList(before, network.sent.size()))
        .allMatch(datagram -> datagram.bytes()[1] == DatagramHeader.SEALED);
    assertThat(network.sent)
        .filteredOn(datagram -> datagram.isFrom(a) && datagram.bytes()[1] == DatagramHeader.SEALED)
        .map(datagram -> DatagramHeader.number(datagram.bytes()))
        .doesNotHaveDuplicates();
    assertThat(a.sessions).containsExactly(b.member);
  }

  @Test
  void halfAMessageFromAPeerThatDiedKeepsNoTimerRunning() {
    exchange(1);
    a.send(b, 2, new byte[400_000]);
    network.runMillis(1);
    network.kill(a);

    network.runMillis(2_000);

    assertThat(b.metric("peers_dormant")).isZero();
    assertThat(b.clock.nextDueNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void allThatWasEverSentCanBeReplayedToNoEffect() {
    exchange(1);
    idle();

    List.copyOf(network.sent).forEach(network::inject);
    network.runMillis(100);

    assertThat(b.received).hasSize(1);
    assertThat(b.sessions).hasSize(1);
    assertThat(b.links.sessionWith(a.id)).isEqualTo(a.member);
    exchange(2);
  }

  @Test
  void oneEndMayLieDormantWhileTheOtherStillWaitsForAnAck() {
    exchange(1);
    network.runMillis(20);
    network.blocked = datagram -> datagram.isFrom(b);
    a.send(b, 2, new byte[] {7});
    network.runMillis(1);
    network.blocked = datagram -> true;
    a.send(b, 2, new byte[] {8});
    network.runMillis(3_000);
    assertThat(a.metric("peers_dormant")).isZero();
    assertThat(b.metric("peers_dormant")).isOne();

    network.blocked = datagram -> false;
    network.runMillis(1_000);

    assertThat(b.receivedOn(2)).containsExactly(new byte[] {7}, new byte[] {8});
  }

  @Test
  void aPeerThatRestartedMeanwhileIsFound() {
    exchange(1);
    idle();
    TestServer reborn = network.start("b");

    a.send(reborn, 1, new byte[] {2});

    network.runUntil(() -> reborn.member.equals(a.links.sessionWith(b.id)), 100);
  }
}
