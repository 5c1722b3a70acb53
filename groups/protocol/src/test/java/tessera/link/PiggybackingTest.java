package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests when acks and lazy messages get a datagram of their own. The round trip is 1 ms. */
final class PiggybackingTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  @BeforeEach
  void showThatTheLinkLosesNothing() {
    sendEvery10Millis(100);
    network.runMillis(100);
    network.sent.clear();
    b.received.clear();
  }

  @Test
  void aLazyMessageGoesWithTheNextDatagram() {
    a.queue(b, 1, new byte[100]).wakeLazily();
    network.runMillis(20);
    assertThat(network.sent).isEmpty();

    a.send(b, 2, new byte[100]);
    network.runMillis(1);

    assertThat(b.received).hasSize(2);
    assertThat(network.sent).hasSize(1);
  }

  @Test
  void laterLazyMessagesDoNotPostponeTheFirst() {
    for (int i = 0; i < 5; i++) {
      a.queue(b, 1, new byte[100]).wakeLazily();
      network.runMillis(10);
    }
    network.runMillis(1);

    assertThat(b.received).hasSize(5);
    assertThat(network.sent).hasSize(1);
  }

  @Test
  void oneAckCoversManyDatagramsAndNoneIsResentMeanwhile() {
    long acks = b.metric("ack_datagrams_sent_total");

    sendEvery10Millis(100);

    assertThat(b.metric("ack_datagrams_sent_total") - acks).isLessThanOrEqualTo(20);
    assertThat(a.metric("probe_datagrams_sent_total")).isZero();
  }

  @Test
  void theFirstLostTailWaitsForALazyAckButTheNextIsRepairedQuickly() {
    loseOneMessage();
    network.runUntil(() -> b.received.size() == 1, 53);
    sendEvery10Millis(100);
    network.runMillis(100);
    b.received.clear();

    loseOneMessage();

    network.runUntil(() -> b.received.size() == 1, 7);
  }

  private void loseOneMessage() {
    network.loss = 1;
    a.send(b, 1, new byte[200]);
    network.runMillis(0);
    network.loss = 0;
  }

  private void sendEvery10Millis(int messages) {
    for (int i = 0; i < messages; i++) {
      a.send(b, 0, new byte[1]);
      network.runMillis(10);
    }
  }
}
