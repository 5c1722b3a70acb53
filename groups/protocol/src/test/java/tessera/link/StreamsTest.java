package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.link.Links.Channel;
import tessera.link.Links.Protocol;

/** Tests how streams share a link. A round trip takes 1 ms here. */
final class StreamsTest {
  private static final int QUIET = 1_000_000;

  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  @BeforeEach
  void openTheSession() {
    a.links.greet(b.address);
    network.runMillis(100);
    network.sent.clear();
  }

  @Test
  void manySilentPeersHoldLittleEachAndLeaveASoundOneItsLink() {
    List<TestServer> silent = IntStream.range(0, 48).mapToObj(i -> network.start("s" + i)).toList();
    silent.forEach(peer -> a.send(peer, 0, new byte[1]));
    network.runMillis(50);
    silent.forEach(network::kill);

    for (TestServer peer : silent) {
      IntStream.range(0, 40).forEach(stream -> a.flood(peer, stream, 64 << 10));
    }
    a.send(b, 1, new byte[1 << 20]);
    network.runUntil(() -> b.received.size() == 1, 500);

    assertThat(a.metric("link_unacked_bytes")).isLessThan(10 << 20);
  }

  @Test
  void aLoneMessageLeavesAtOnceAndThenTheLinkFallsSilent() {
    a.send(b, 1, new byte[200]);
    assertThat(network.runUntil(() -> b.received.size() == 1, 1)).isEqualTo(0.5);

    network.runMillis(60_000);
    assertThat(network.sent).as("the message and its ack").hasSize(2);
  }

  @Test
  void aTurnsMessagesShareDatagrams() {
    IntStream.range(0, 100).forEach(stream -> a.send(b, stream, new byte[100]));
    network.runUntil(() -> b.received.size() == 100, 1);

    assertThat(network.sent).hasSizeLessThanOrEqualTo(9);
  }

  @Test
  void acksRideOnAConversation() {
    for (int i = 0; i < 100; i++) {
      a.send(b, 1, new byte[200]);
      network.runMillis(2);
      b.send(a, 1, new byte[20]);
      network.runMillis(2);
    }
    assertThat(network.sent).hasSize(200);
  }

  @Test
  void emptyAndLargestMessagesArriveWhole() {
    byte[] largest = new byte[Links.MAX_MESSAGE_BYTES];
    network.random.nextBytes(largest);
    network.loss = 0.05;
    a.send(b, 1, largest);
    a.send(b, 1, new byte[0]);
    network.runUntil(() -> b.received.size() == 2, 1_000);

    assertThat(b.receivedOn(1)).containsExactly(largest, new byte[0]);
  }

  @Test
  void aLostDatagramDelaysOnlyItsOwnStreams() {
    network.loss = 1;
    a.send(b, 1, new byte[] {1});
    network.runMillis(0);
    network.loss = 0;
    a.send(b, 1, new byte[] {2});
    a.send(b, 2, new byte[] {3});

    assertThat(network.runUntil(() -> !b.received.isEmpty(), 1)).isEqualTo(0.5);
    assertThat(b.received).singleElement().matches(received -> received.stream() == 2);
    network.runUntil(() -> b.received.size() == 3, 2);
    assertThat(b.receivedOn(1)).containsExactly(new byte[] {1}, new byte[] {2});
  }

  @Test
  void busyStreamsGetEqualBytesWhateverTheirMessagesSize() {
    a.flood(b, 1, 500);
    a.flood(b, 2, 20_000);
    a.flood(b, 3, 100_000);
    network.runMillis(20);

    long mean = (b.bytesOn(1) + b.bytesOn(2) + b.bytesOn(3)) / 3;
    assertThat(List.of(b.bytesOn(1), b.bytesOn(2), b.bytesOn(3)))
        .allSatisfy(bytes -> assertThat(bytes).isBetween(mean * 9 / 10, mean * 11 / 10));
  }

  @Test
  void aQuietStreamDoesNotWaitForLargeMessages() {
    IntStream.range(0, 4).forEach(stream -> a.flood(b, stream, Links.MAX_MESSAGE_BYTES));
    network.runMillis(1);

    a.send(b, QUIET, new byte[200]);
    network.runUntil(() -> b.bytesOn(QUIET) > 0, 2);
    assertThat(b.received).hasSize(1);
  }

  @Test
  void anUrgentStreamGoesAheadOfThousandsThatAreBusy() {
    IntStream.range(0, 5_000).forEach(stream -> a.flood(b, stream, 1_000));
    network.runMillis(1);

    a.send(b, QUIET, new byte[200]).wakeUrgently();
    network.runUntil(() -> b.bytesOn(QUIET) > 0, 2);
    assertThat(b.received).hasSizeLessThan(500);
  }

  @Test
  void anUrgentWakeDoesNotLetABusyStreamTakeTheLink() {
    a.flood(b, 1, 1_000);
    a.flood(b, 2, 1_000).wakeUrgently();
    network.runMillis(5);

    assertThat(b.bytesOn(1)).isGreaterThan(b.bytesOn(2) * 9 / 10);
  }

  @Test
  void sourcesKeepWhatAPausedPeerCannotTake() {
    b.paused = true;
    IntStream.range(0, 1_000).forEach(stream -> a.flood(b, stream, 1_000));
    network.runMillis(10_000);

    assertThat(a.metric("link_unacked_bytes")).isBetween(1L, 50_000L);
  }

  @Test
  void halfSentMessagesAreBoundedHoweverManyStreamsHaveOne() {
    byte[] large = new byte[256 << 10];
    IntStream.range(0, 100).forEach(stream -> a.send(b, stream, large));
    network.runUntil(
        () -> {
          assertThat(a.metric("link_unacked_bytes"))
              .isLessThan(SendBuffer.MAX_SPLIT_BYTES + (1 << 20));
          return b.received.size() == 100;
        },
        1_000);
    assertThat(b.metric("datagrams_dropped_total")).isZero();
  }

  @Test
  void aSourceMayWakeOtherChannelsWhileItIsPolled() {
    TestServer c = network.start("c");
    Links.Source waker =
        (peer, out) -> {
          a.send(b, 2, new byte[1]);
          a.send(c, 3, new byte[1]);
          return false;
        };
    a.links.channel(b.id, Protocol.GROUP, 1, waker).wake();

    network.runUntil(() -> b.bytesOn(2) == 1 && c.bytesOn(3) == 1, 2);
  }

  @Test
  void protocolsHaveTheirOwnStreamsAndAMalformedMessageHarmsNoOther() {
    var numbers = new ArrayList<Long>();
    b.links.register(
        Protocol.ROUTING,
        new Links.Receiver() {
          @Override
          public void onSession(Member peer) {}

          @Override
          public void onMessage(Member from, int stream, Decoder message) {
            numbers.add(message.number());
          }
        });
    var messages = new ArrayList<>(List.of(new byte[0], new byte[] {42}));
    Channel channel =
        a.links.channel(
            b.id,
            Protocol.ROUTING,
            1,
            Links.Source.of(() -> messages.isEmpty() ? null : messages.remove(0)));
    channel.wake();
    network.runMillis(10);

    assertThat(numbers).containsExactly(42L);
    assertThat(b.received).isEmpty();
    assertThat(b.metric("messages_malformed_total")).isOne();
  }
}
