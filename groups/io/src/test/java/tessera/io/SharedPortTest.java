package tessera.io;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.base.Address;
import tessera.link.LaneTag;
import tessera.testing.FreePorts;

@Timeout(120)
class SharedPortTest {
  private final InetSocketAddress listen = freeAddress();

  /** No datagram can be sent to port 0, so only a path through memory arrives. */
  private final Address advertised = new Address("127.0.0.1", 0);

  private final SharedPort port = new SharedPort(listen, advertised, 2);
  @AutoClose private final UdpSocket first = new UdpSocket(port, Runnable::run);
  @AutoClose private final UdpSocket second = new UdpSocket(port, Runnable::run);

  SharedPortTest() throws IOException {}

  @Test
  void aDatagramForASiblingWakesItWithoutTheNetwork() {
    var woken = CompletableFuture.runAsync(() -> second.await(HOURS.toNanos(1)));

    first.send(advertised.withLane(1), datagramFor(1));
    first.flush(false);

    woken.join();
    assertThat(recipientsAt(second)).containsExactly(1);
  }

  /** The kernel gives all datagrams of one sender to the same socket. */
  @Test
  void eachDatagramReachesItsLaneWhicheverSocketTheKernelChooses() throws IOException {
    try (var peer = new DatagramSocket()) {
      peer.send(new DatagramPacket(datagramFor(0), 2, listen));
      peer.send(new DatagramPacket(datagramFor(1), 2, listen));
    }

    var atFirst = new ArrayList<Integer>();
    var atSecond = new ArrayList<Integer>();
    while (atFirst.size() + atSecond.size() < 2 && !Thread.currentThread().isInterrupted()) {
      atFirst.addAll(recipientsAt(first));
      atSecond.addAll(recipientsAt(second));
    }

    assertThat(atFirst).containsExactly(0);
    assertThat(atSecond).containsExactly(1);
  }

  @Test
  void anotherServerCannotJoinThePort() {
    assertThatThrownBy(() -> new UdpSocket(new SharedPort(listen, advertised, 2), Runnable::run))
        .isInstanceOf(BindException.class);
  }

  private static byte[] datagramFor(int lane) {
    return new byte[] {0, (byte) (lane << LaneTag.SHIFT)};
  }

  private static List<Integer> recipientsAt(UdpSocket socket) {
    var lanes = new ArrayList<Integer>();
    socket.receive(
        256,
        Long.MAX_VALUE,
        (from, bytes, length) -> lanes.add(LaneTag.recipientOf(bytes, length)));
    return lanes;
  }

  private static InetSocketAddress freeAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one());
  }
}
