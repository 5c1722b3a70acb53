package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the cost of packet loss, counted in datagrams and in round trips of 1 ms. */
final class RetransmissionTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");
  private int largeSent;

  @BeforeEach
  void openTheSessionAndLearnTheRoundTrip() {
    for (int i = 0; i < 10; i++) {
      a.send(b, 0, new byte[1]);
      network.runMillis(10);
    }
    network.sent.clear();
    b.received.clear();
  }

  /** A new link counts as lossy, so it asks for prompt acks and can probe early. */
  @Test
  void aLostTailIsProbedFor() {
    network.loss = 1;
    a.send(b, 1, new byte[200]);
    network.runMillis(0);
    network.loss = 0;

    network.runUntil(() -> b.received.size() == 1, 7);
    assertThat(a.metric("resent_bytes_total")).isEqualTo(200);
  }

  @Test
  void theFirstLostTailOnACleanLinkWaitsForALazyAckAndTheNextDoesNot() {
    for (int i = 0; i < 100; i++) {
      a.send(b, 0, new byte[1]);
      network.runMillis(100);
    }

    assertThat(millisToRepairALostTail()).isBetween(50.0, 53.0);
    network.runMillis(100);
    assertThat(millisToRepairALostTail()).isLessThanOrEqualTo(7);
  }

  private double millisToRepairALostTail() {
    b.received.clear();
    network.loss = 1;
    a.send(b, 1, new byte[200]);
    network.runMillis(0);
    network.loss = 0;
    return network.runUntil(() -> b.received.size() == 1, 1_000);
  }

  /** A link that stays behind makes its peer count as slow, and refuse its clients' edits. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.7})
  void aHealedLinkIsNotSlowedByWhatWasLostBeforeOrDuringTheOutage(double lossBefore) {
    network.loss = lossBefore;
    trickle(3_000);
    network.loss = 1;
    trickle(5_000);

    network.loss = 0;
    int receivedBefore = b.received.size();
    network.runUntil(() -> b.received.size() > receivedBefore, 1_000);
    for (int i = 0; i < 300; i++) {
      a.send(b, 1, new byte[1_000]);
    }

    network.runUntil(() -> b.received.size() == 800 + 300, 30);
  }

  private void trickle(int millis) {
    for (int i = 0; i < millis / 10; i++) {
      a.send(b, 0, new byte[100]);
      network.runMillis(10);
    }
  }

  @Test
  void nothingIsResentWithoutLoss() {
    a.flood(b, 1, 5_000);
    b.flood(a, 1, 300);
    network.runMillis(20);

    assertThat(a.metric("resent_bytes_total") + b.metric("resent_bytes_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.05})
  void steadyLossNeitherStarvesAStreamNorBreedsRepairs(double loss) {
    network.loss = loss;
    a.flood(b, 1, 1_000);
    network.runMillis(500);

    assertThat(b.bytesOn(1) / 500).as("bytes a round trip").isGreaterThan(20_000);
    assertThat(a.metric("resent_bytes_total")).isLessThan((long) (2 * loss * b.bytesOn(1)));
  }

  @Test
  void aBurstOfHeavyLossAtMostDoublesTheBytesSent() {
    long calmBytes = sendSteadilyForASecond();
    network.loss = 0.3;
    assertThat(sendSteadilyForASecond()).isLessThan(2 * calmBytes);
    assertThat(sendSteadilyForASecond()).isLessThan(2 * calmBytes);
    network.loss = 0;
    assertThat(sendSteadilyForASecond()).isLessThan(2 * calmBytes);

    assertThat(b.received).hasSize(4 * 5_000);
  }

  @Test
  void theWindowShrinksToFitANarrowPath() {
    // One datagram a millisecond gets through, and ten may queue.
    long[] freeNanos = {0};
    network.blocked =
        datagram -> datagram.isFrom(a) && freeNanos[0] - network.nanos() > MILLISECONDS.toNanos(10);
    network.delayNanos =
        datagram -> {
          if (!datagram.isFrom(a)) {
            return TestNetwork.ONE_WAY_NANOS;
          }
          freeNanos[0] = Math.max(freeNanos[0], network.nanos()) + MILLISECONDS.toNanos(1);
          return freeNanos[0] - network.nanos();
        };
    a.flood(b, 1, 1_000);
    network.runMillis(5_000);

    assertThat(b.bytesOn(1)).isGreaterThan(5_000 * 1_000);
    assertThat(a.metric("resent_bytes_total")).isLessThan(b.bytesOn(1) / 4);
  }

  /** A policer lets small datagrams through where it drops full ones. */
  @Test
  void smallDatagramsThatPassAPolicerDoNotSpeedUpTheFullOnes() {
    police(40_000);
    sendSmallAndLargeForSeconds(4);
    long resentBefore = a.metric("resent_bytes_total");
    long deliveredBefore = b.bytesOn(1);

    sendSmallAndLargeForSeconds(10);

    long delivered = b.bytesOn(1) - deliveredBefore;
    assertThat(delivered).isGreaterThan(10 * 30_000);
    assertThat(a.metric("resent_bytes_total") - resentBefore).isLessThan(delivered * 6 / 10);
  }

  @Test
  void aShortMessageDoesNotWaitForTheLostWindowOfALongOne() {
    police(20_000);
    a.send(b, 1, new byte[200_000]);
    network.runMillis(200);

    a.send(b, 2, new byte[100]);

    network.runUntil(() -> b.bytesOn(2) > 0, 500);
    network.runUntil(() -> b.bytesOn(1) > 0, 30_000);
  }

  @Test
  void lightTrafficIsSoonPromptAgainWhenANarrowPathWidens() {
    police(5_000);
    a.send(b, 1, new byte[40_000]);
    network.runUntil(() -> b.received.size() == 1, 30_000);
    network.blocked = datagram -> false;

    // The first message still waits out the gap after a full datagram.
    for (int sent = 1; sent <= 200; sent++) {
      int before = b.received.size();
      a.send(b, 1, new byte[100]);
      network.runUntil(() -> b.received.size() > before, sent == 1 ? 101 : sent < 200 ? 15 : 1);
      network.runMillis(2);
    }
  }

  @Test
  void aDeadPeerCostsAFewSmallDatagramsASecond() {
    network.kill(b);
    a.flood(b, 1, 1_000);
    network.runMillis(1_000);
    network.sent.clear();
    long bytesBefore = a.metric("sent_bytes_total");
    network.runMillis(10_000);

    assertThat(network.sent).hasSizeLessThanOrEqualTo(100);
    assertThat(a.metric("sent_bytes_total") - bytesBefore).isLessThan(30_000);
  }

  /** Corosync #622, where this used up a retry limit and got a node fenced. */
  @Test
  void dataThatArrives900MillisecondsBehindControlPacketsStillGetsThrough() {
    network.delayNanos =
        datagram ->
            datagram.bytes().length > 500 ? MILLISECONDS.toNanos(900) : TestNetwork.ONE_WAY_NANOS;
    IntStream.range(0, 100).forEach(i -> a.send(b, 1, new byte[1_000]));
    network.runUntil(() -> b.received.size() == 100 && a.metric("link_unacked_bytes") == 0, 10_000);

    assertThat(a.sessions).containsExactly(b.member);
    assertThat(a.metric("resent_bytes_total")).isLessThan(10 * 100_000);
  }

  /** Corosync #736, where retransmission went on for 33 minutes. */
  @Test
  void repairEndsSoonAfterARejoin() {
    network.loss = 1;
    IntStream.range(0, 2_000).forEach(i -> a.send(b, i % 50, new byte[1_000]));
    network.runMillis(60_000);
    network.loss = 0;

    network.runUntil(() -> b.received.size() == 2_000, 300);
    assertThat(a.metric("resent_bytes_total")).as("one window").isLessThan(60_000);
    network.runMillis(10);
    network.sent.clear();
    network.runMillis(60_000);
    assertThat(network.sent).isEmpty();
  }

  private long sendSteadilyForASecond() {
    long before = a.metric("sent_bytes_total");
    for (int millis = 0; millis < 1_000; millis++) {
      IntStream.range(0, 5).forEach(stream -> a.send(b, stream, new byte[250]));
      network.runMillis(1);
    }
    return a.metric("sent_bytes_total") - before;
  }

  /** Drops what {@code a} sends beyond this rate, after a burst of half a second. */
  private void police(long bytesPerSecond) {
    long[] spentUntilNanos = {0};
    network.blocked =
        datagram -> {
          if (!datagram.isFrom(a)) {
            return false;
          }
          long untilNanos =
              Math.max(spentUntilNanos[0], network.nanos() - MILLISECONDS.toNanos(500))
                  + datagram.bytes().length * MILLISECONDS.toNanos(1_000) / bytesPerSecond;
          if (untilNanos > network.nanos()) {
            return true;
          }
          spentUntilNanos[0] = untilNanos;
          return false;
        };
  }

  /** Sends 20 bytes every 5 ms, and 4,000 more whenever the last such message has arrived. */
  private void sendSmallAndLargeForSeconds(int seconds) {
    for (int i = 0; i < seconds * 200; i++) {
      a.send(b, 2, new byte[20]);
      if (b.receivedOn(1).size() == largeSent && i % 10 == 0) {
        a.send(b, 1, new byte[4_000]);
        largeSent++;
      }
      network.runMillis(5);
    }
  }
}
