package tessera.testing;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Hands out loopback ports that stay free until the test uses them, and while its server is down.
 * They lie below those that the kernel hands out. A process owns a block of them by listening on
 * the block's first port, so that no two test runs on one machine get the same.
 */
public final class FreePorts {
  private static final int FIRST = 15_000;
  private static final int END = 25_000;
  private static final int BLOCK = 100;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** They stay open until the process ends. */
  private static final List<ServerSocket> OWNED = new ArrayList<>();

  private static int next = FIRST;

  private FreePorts() {}

  public static int one() {
    return consecutive(1);
  }

  /** Returns the first of so many ports, each free for both TCP and UDP. */
  public static synchronized int consecutive(int count) {
    while (true) {
      if (next + count > endOfBlock()) {
        takeBlock();
      }
      int first = next;
      next += count;
      if (IntStream.range(first, next).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
  }

  private static int endOfBlock() {
    return OWNED.isEmpty() ? FIRST : OWNED.get(OWNED.size() - 1).getLocalPort() + BLOCK;
  }

  private static void takeBlock() {
    var failure = new IllegalStateException("no block of ports is free");
    for (int first = endOfBlock(); first < END; first += BLOCK) {
      try {
        OWNED.add(new ServerSocket(first, 1, LOOPBACK));
        next = first + 1;
        return;
      } catch (IOException taken) {
        failure.addSuppressed(taken);
      }
    }
    throw failure;
  }

  private static boolean isFree(int port) {
    var address = new InetSocketAddress(LOOPBACK, port);
    try (var tcp = new ServerSocket();
        var udp = new DatagramSocket(null)) {
      tcp.bind(address);
      udp.bind(address);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
