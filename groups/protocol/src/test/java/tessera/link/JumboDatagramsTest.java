package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.runtime.Network.MAX_DATAGRAM_BYTES;

import org.junit.jupiter.api.Test;
import tessera.base.Formats;

final class JumboDatagramsTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  @Test
  void aBusyLinkSendsAFifthAsManyDatagrams() {
    begin(Formats.JUMBO_DATAGRAMS);
    long ordinary = datagramsOfBursts(100);
    network.hasJumboFrames = true;
    datagramsOfBursts(200);

    assertThat(datagramsOfBursts(100)).isLessThanOrEqualTo(ordinary / 5);
    assertThat(a.metric("resent_bytes_total")).isZero();
  }

  @Test
  void noneIsSentBeforeTheUpgradeIsFinalized() {
    begin(Formats.JUMBO_DATAGRAMS - 1);
    network.hasJumboFrames = true;
    datagramsOfBursts(500);

    assertThat(jumbos()).isZero();
  }

  @Test
  void aQuietLinkSendsNoProbe() {
    begin(Formats.JUMBO_DATAGRAMS);
    network.hasJumboFrames = true;
    for (int i = 0; i < 500; i++) {
      a.send(b, 1, new byte[1_000]);
      network.runMillis(10);
    }

    assertThat(jumbos()).isZero();
  }

  @Test
  void aPathThatDropsThemCostsOnlyAFewProbesAndNoMessageWaits() {
    begin(Formats.JUMBO_DATAGRAMS);
    network.hasJumboFrames = true;
    dropJumbos();
    for (int i = 0; i < 2_000; i++) {
      assertThat(millisOfBurst()).isLessThan(1);
      network.runMillis(10);
    }

    assertThat(jumbos()).isBetween(2L, 5L);
    assertThat(a.metric("resent_bytes_total")).isZero();
  }

  @Test
  void aPathThatNarrowsDelaysOneBurstAndIsUsedAgainWhenItWidens() {
    begin(Formats.JUMBO_DATAGRAMS);
    network.hasJumboFrames = true;
    datagramsOfBursts(200);
    dropJumbos();

    assertThat(millisOfBurst()).isBetween(1.0, 60.0);
    network.runMillis(10);
    assertThat(millisOfBurst()).isLessThan(1);

    network.blocked = datagram -> false;
    datagramsOfBursts(500);
    assertThat(datagramsOfBursts(1)).isLessThanOrEqualTo(3);
  }

  private void begin(int format) {
    a.useFormat(format);
    b.useFormat(format);
    a.send(b, 0, new byte[1]);
    network.runMillis(10);
  }

  private void dropJumbos() {
    network.blocked = datagram -> datagram.bytes().length > MAX_DATAGRAM_BYTES;
  }

  private long jumbos() {
    return a.metric("jumbo_datagrams_total");
  }

  private long datagramsOfBursts(int bursts) {
    long before = a.metric("datagrams_sent_total");
    for (int i = 0; i < bursts; i++) {
      millisOfBurst();
      network.runMillis(10);
    }
    return a.metric("datagrams_sent_total") - before;
  }

  /** Sends 16 KB on many streams, and waits for all of it. */
  private double millisOfBurst() {
    b.received.clear();
    for (int stream = 1; stream <= 80; stream++) {
      a.send(b, stream, new byte[200]);
    }
    return network.runUntil(() -> b.received.size() == 80, 1_000);
  }
}
