package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Tests one server that sets a gap against eight peers that set none. Each link carries one small
 * message per millisecond in each direction.
 */
class LinkGapTest {
  private static final long GAP_NANOS = 2_000_000;

  /** Eight links that keep the gap carry this many datagrams a second. */
  private static final int BUDGET = 4_000;

  private final TestNetwork network = new TestNetwork(1);
  private final TestServer hub = network.start("hub");
  private final List<TestServer> spokes =
      IntStream.range(0, 8).mapToObj(i -> network.start("spoke" + i)).toList();

  private void chatterForASecond() {
    network.sent.clear();
    for (int millis = 0; millis < 1_000; millis++) {
      for (TestServer spoke : spokes) {
        hub.send(spoke, 1, new byte[100]);
        spoke.send(hub, 1, new byte[20]);
      }
      network.runMillis(1);
    }
  }

  @Test
  void itKeepsToItBothWaysAndLosesNothing() {
    hub.links.setGap(GAP_NANOS);
    chatterForASecond();

    chatterForASecond();

    assertThat(network.sent).filteredOn(it -> it.isFrom(hub)).hasSizeLessThan(BUDGET * 11 / 10);
    assertThat(network.sent).filteredOn(it -> it.isTo(hub)).hasSizeLessThan(BUDGET * 11 / 10);
    network.runUntil(() -> hub.received.size() == 2 * 8 * 1_000, 5);
  }

  @Test
  void theGapGrowsWithTheRoundTripAndShrinksWithIt() {
    hub.links.setGap(GAP_NANOS);
    chatterForASecond();
    network.delayNanos = datagram -> 40_000_000;
    chatterForASecond();

    chatterForASecond();
    assertThat(network.sent).filteredOn(it -> it.isFrom(hub)).hasSizeLessThan(BUDGET * 3 / 10);
    assertThat(network.sent).filteredOn(it -> it.isTo(hub)).hasSizeLessThan(BUDGET * 3 / 10);

    network.delayNanos = datagram -> TestNetwork.ONE_WAY_NANOS;
    chatterForASecond();
    network.runUntil(() -> hub.received.size() == 4 * 8 * 1_000, 5);
  }

  @Test
  void aRoundTripThatWasAlwaysLongStretchesNoGap() {
    hub.links.setGap(GAP_NANOS);
    network.delayNanos = datagram -> 40_000_000;
    chatterForASecond();

    chatterForASecond();

    assertThat(network.sent).filteredOn(it -> it.isFrom(hub)).hasSizeGreaterThan(BUDGET * 8 / 10);
  }

  @Test
  void aLongRoundTripAloneMakesNoGap() {
    network.delayNanos = datagram -> 40_000_000;
    chatterForASecond();

    chatterForASecond();

    network.runUntil(() -> hub.received.size() == 2 * 8 * 1_000, 41);
  }

  @Test
  void withoutAGapNothingWaits() {
    chatterForASecond();

    assertThat(hub.metric("link_gap_nanos")).isZero();
    assertThat(hub.received).hasSize(8 * 1_000);
  }
}
