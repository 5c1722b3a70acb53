package tessera.server.process;

import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;

/** An attacker sits before s3's socket, and sends a hostile datagram with each genuine one. */
final class HostileDatagramsTest {
  private final Random random = new Random(1);
  private volatile UnaryOperator<byte[]> attack = genuine -> genuine;

  @Test
  void areCountedAndDroppedWhileEditsGoOn(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3);
        var relay =
            new DatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      ProcessCluster.Server victim = cluster.server("s3");
      victim.advertised = "127.0.0.1:" + relay.getLocalPort();
      new Thread(
              () ->
                  relay(
                      relay, new InetSocketAddress(InetAddress.getLoopbackAddress(), victim.port)))
          .start();
      cluster.found();

      try (var planners = new Planners(cluster)) {
        expectDrops(victim, "replayed_total", genuine -> genuine);
        expectDrops(victim, "unauthentic_total", this::garbled);
        expectDrops(victim, "total", this::forged);
        planners.awaitProgress();
        planners.stopAndVerify();
      }
    }
  }

  private void expectDrops(
      ProcessCluster.Server victim, String counter, UnaryOperator<byte[]> attack) throws Exception {
    this.attack = attack;
    String metric = "tessera_datagrams_dropped_" + counter;
    long before = victim.http.metric(metric);
    Await.until(metric + " grows", () -> victim.http.metric(metric) > before + 100);
  }

  private byte[] garbled(byte[] genuine) {
    byte[] copy = genuine.clone();
    copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(8));
    return copy;
  }

  /** Noise of any length, empty and oversize included, often behind a genuine header. */
  private byte[] forged(byte[] genuine) {
    var noise = new byte[random.nextBoolean() ? random.nextInt(4) : random.nextInt(5000)];
    random.nextBytes(noise);
    System.arraycopy(genuine, 0, noise, 0, Math.min(noise.length, random.nextInt(16)));
    return noise;
  }

  private void relay(DatagramSocket relay, InetSocketAddress victim) {
    var buffer = new byte[2048];
    try {
      while (true) {
        var packet = new DatagramPacket(buffer, buffer.length);
        relay.receive(packet);
        if (packet.getPort() != victim.getPort()) {
          byte[] genuine = Arrays.copyOf(buffer, packet.getLength());
          byte[] hostile = attack.apply(genuine);
          // The garbled copy first, or it would be dropped as a replay and never be authenticated.
          relay.send(new DatagramPacket(hostile, hostile.length, victim));
          relay.send(new DatagramPacket(genuine, genuine.length, victim));
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }
}
