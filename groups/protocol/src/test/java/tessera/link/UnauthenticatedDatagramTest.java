package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/** Tests what a sender without the secret can make a server do. */
final class UnauthenticatedDatagramTest {
  private static final int DATAGRAMS = 100_000;
  private static final long GAP_NANOS = 10_000;

  private final Clock clock = new Clock();
  private final List<byte[]> replies = new ArrayList<>();
  private Address stranger = new Address("", 0);

  private final Network network =
      new Network() {
        @Override
        public void send(Address to, byte[] datagram) {
          throw new AssertionError("the network would remember " + to);
        }

        @Override
        public void reply(Address to, byte[] datagram) {
          assertThat(to.withLane(0)).isEqualTo(stranger);
          replies.add(datagram);
        }
      };

  @Test
  void aSecondOfForgeriesLeavesNoWorkAndGetsFewAnswersAndNoLargerOne() {
    var random = new Random(1);
    var self = new Member(new ServerId("a"), 1);
    var links =
        new DatagramLinks(
            self, new Address("a", 1), new byte[32], network, clock, random, new Metrics());
    int answered = 0;

    for (int i = 0; i < DATAGRAMS; i++) {
      clock.advance(i * GAP_NANOS, 0);
      stranger = new Address("stranger" + i, 1);
      byte[] forged = forgery(random);
      links.onDatagram(stranger, forged);

      assertThat(replies.stream().mapToInt(it -> it.length).sum())
          .isLessThanOrEqualTo(forged.length);
      answered += replies.size();
      replies.clear();
    }

    assertThat(answered).isBetween(1, DATAGRAMS / 25);
    assertThat(links.wantsFlush()).isFalse();
    assertThat(clock.nextDueNanos()).isEqualTo(Clock.NEVER);
  }

  /** Forges a datagram of any kind and version, often with exactly the size of a genuine one. */
  private static byte[] forgery(Random random) {
    int[] sizes = {
      random.nextInt(2 * DatagramHeader.MIN_DATAGRAM_BYTES),
      Hello.DATAGRAM_BYTES,
      random.nextInt(2048)
    };
    var datagram = new byte[sizes[random.nextInt(sizes.length)]];
    random.nextBytes(datagram);
    if (datagram.length >= DatagramHeader.PREFIX_BYTES) {
      datagram[0] = random.nextInt(4) == 0 ? datagram[0] : DatagramHeader.VERSION;
      datagram[1] = (byte) random.nextInt(6);
    }
    return datagram;
  }
}
