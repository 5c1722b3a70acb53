package tessera.io;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.base.Address;
import tessera.runtime.Network;
import tessera.testing.FreePorts;

@Timeout(120)
class UdpSocketTest {
  private final Address address = freeAddress();
  private final UdpSocket socket =
      new UdpSocket(
          new SharedPort(new InetSocketAddress(address.host(), address.port())), Runnable::run);

  UdpSocketTest() throws IOException {}

  /** Order matters because links treat a datagram that was overtaken as lost. */
  @Test
  void smallAndLargeTurnsLeaveInOrderWhicheverThreadSendsThem() {
    for (int round = 0; round < 200; round++) {
      int sent = 0;
      for (int turnSize : List.of(1, 30, 1, 2, 15, 1)) {
        for (int i = 0; i < turnSize; i++) {
          socket.send(address, new byte[] {(byte) sent++});
        }
        socket.flush(true);
      }

      assertThat(receive(sent)).isEqualTo(IntStream.range(0, sent).boxed().toList());
    }
  }

  @Test
  void theCallerMayReuseItsBufferBeforeTheTurnEnds() {
    byte[] buffer = {1, 0};
    socket.sendCopy(address, buffer, 1);
    buffer[0] = 2;
    socket.sendCopy(address, buffer, 1);
    socket.flush(true);

    assertThat(receive(2)).containsExactly(1, 2);
  }

  @Test
  void aJumboDatagramArrivesWholeAndInItsTurn() {
    socket.send(address, new byte[Network.JUMBO_DATAGRAM_BYTES]);
    socket.send(address, new byte[1]);
    socket.flush(true);

    var lengths = new ArrayList<Integer>();
    while (lengths.size() < 2) {
      socket.await(HOURS.toNanos(1));
      socket.receive(256, Long.MAX_VALUE, (from, datagram, length) -> lengths.add(length));
    }
    assertThat(lengths).containsExactly(Network.JUMBO_DATAGRAM_BYTES, 1);
  }

  @Test
  void aDatagramThatCannotBeSentHoldsUpNoOther() {
    socket.send(new Address("255.255.255.255", 9), new byte[] {1});
    socket.send(address, new byte[] {2});
    socket.flush(true);

    assertThat(receive(1)).containsExactly(2);
  }

  @Test
  void readingStopsWhenItsTimeIsUp() {
    socket.send(address, new byte[] {1});
    socket.send(address, new byte[] {2});
    socket.flush(true);
    socket.await(HOURS.toNanos(1));

    assertThat(socket.receive(256, 0, (from, datagram, length) -> {})).isOne();
    assertThat(socket.isBacklogged()).isTrue();
    assertThat(receive(1)).containsExactly(2);
  }

  private List<Integer> receive(int count) {
    var firstBytes = new ArrayList<Integer>();
    while (firstBytes.size() < count && !Thread.currentThread().isInterrupted()) {
      socket.await(HOURS.toNanos(1));
      socket.receive(
          count, Long.MAX_VALUE, (from, datagram, length) -> firstBytes.add((int) datagram[0]));
    }
    return firstBytes;
  }

  private static Address freeAddress() {
    return new Address(InetAddress.getLoopbackAddress().getHostAddress(), FreePorts.one());
  }
}
