package tessera.bench.rig;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import tessera.bench.report.LatencyFloor;
import tessera.bench.report.LatencyHistogram;

/**
 * Measures the least that a durable, replicated edit could cost here: two round trips and a sync.
 */
public final class FloorProbe {
  private static final int MAX_SAMPLES = 2_000;
  private static final long MAX_NANOS = SECONDS.toNanos(1);
  private static final int BLOCK_BYTES = 4_096;
  private static final int DATAGRAM_BYTES = 300;
  private static final int TIMEOUT_MILLIS = 10_000;

  private interface Step {
    void run() throws IOException;
  }

  private FloorProbe() {}

  /** Measures the floor, using a datagram over loopback for the round trip. */
  public static LatencyFloor local(Path dir) throws IOException {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var near = new DatagramSocket(loopback);
        var far = new DatagramSocket(loopback)) {
      new Thread(() -> echo(far), "echo").start();
      near.connect(far.getLocalSocketAddress());
      near.setSoTimeout(TIMEOUT_MILLIS);
      var packet = new DatagramPacket(new byte[DATAGRAM_BYTES], DATAGRAM_BYTES);
      return measure(
          dir,
          () -> {
            near.send(packet);
            near.receive(packet);
          });
    }
  }

  /**
   * Measures the floor, using a TCP handshake with a server for the round trip. The sync is still
   * measured on this machine.
   */
  public static LatencyFloor remote(Path dir, URI server) throws IOException {
    var address = new InetSocketAddress(server.getHost(), server.getPort());
    return measure(
        dir,
        () -> {
          try (var socket = new Socket()) {
            socket.connect(address, TIMEOUT_MILLIS);
          }
        });
  }

  private static LatencyFloor measure(Path dir, Step roundTrip) throws IOException {
    var floor =
        new LatencyFloor(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram());
    Path path = Files.createTempFile(Files.createDirectories(dir), "floor", null);
    try (var file =
        FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      // Preallocate the file, as the log does, so that a sync has no metadata to write.
      file.write(ByteBuffer.allocate(MAX_SAMPLES * BLOCK_BYTES));
      file.force(true);
      file.position(0);
      ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
      Step sync =
          () -> {
            file.write(block.clear().putLong(0, System.nanoTime()));
            file.force(false);
          };
      long startNanos = System.nanoTime();
      for (int i = 0; i < MAX_SAMPLES && System.nanoTime() - startNanos < MAX_NANOS; i++) {
        floor
            .edit()
            .add(
                time(roundTrip, floor.roundTrip())
                    + time(sync, floor.sync())
                    + time(roundTrip, floor.roundTrip()));
      }
    }
    return floor;
  }

  private static long time(Step step, LatencyHistogram waits) throws IOException {
    long startNanos = System.nanoTime();
    step.run();
    long nanos = System.nanoTime() - startNanos;
    waits.add(nanos);
    return nanos;
  }

  private static void echo(DatagramSocket socket) {
    var packet = new DatagramPacket(new byte[DATAGRAM_BYTES], DATAGRAM_BYTES);
    try {
      while (true) {
        socket.receive(packet);
        socket.send(packet);
      }
    } catch (IOException closed) {
      // The probe is over.
    }
  }
}
