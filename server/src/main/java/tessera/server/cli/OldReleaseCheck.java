package tessera.server.cli;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.link.VersionProbe;
import tessera.runtime.Network;
import tessera.server.runtime.StartupException;

/**
 * Keeps a server from converting a folder of format 11 or earlier while its peers still work in
 * such a format. Their release might not open the folder again, and they would stop when they met
 * this server.
 */
record OldReleaseCheck(ServerId self, Address advertised, List<Address> seeds, VersionProbe probe) {
  private static final int ROUNDS = 4;
  private static final int ROUND_MILLIS = 250;

  /** Call this before the server binds its port. */
  void run(InetSocketAddress listen) {
    try (var socket = new DatagramSocket(listen)) {
      socket.setSoTimeout(ROUND_MILLIS);
      for (int round = 0; round < ROUNDS; round++) {
        seeds.forEach(seed -> greet(seed, socket));
        Optional<ServerId> outdated = listen(socket);
        if (outdated.isPresent()) {
          throw new StartupException(
              outdated.get()
                  + " works in a format before "
                  + Formats.OLDEST_WRITTEN
                  + ", so this upgrade needs all servers stopped first."
                  + " For one without downtime, upgrade to 7e778559 and finalize. The data folder is unchanged");
        }
      }
    } catch (IOException e) {
      throw new StartupException("cannot listen on " + listen + " by UDP: " + e.getMessage());
    }
  }

  private void greet(Address seed, DatagramSocket socket) {

    try {
      for (InetAddress host : InetAddress.getAllByName(seed.host())) {
        for (byte[] hello : probe.greetings(self, advertised)) {
          socket.send(new DatagramPacket(hello, hello.length, host, seed.port()));
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger("Server").debug("Cannot greet the seed {}", seed, e);
    }
  }

  private Optional<ServerId> listen(DatagramSocket socket) throws IOException {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ROUND_MILLIS);
    var packet =
        new DatagramPacket(new byte[Network.MAX_DATAGRAM_BYTES], Network.MAX_DATAGRAM_BYTES);
    Optional<ServerId> outdated = Optional.empty();
    try {
      while (outdated.isEmpty() && System.nanoTime() - endNanos < 0) {
        socket.receive(packet);
        outdated = probe.outdatedSenderOf(Arrays.copyOf(packet.getData(), packet.getLength()));
      }
    } catch (SocketTimeoutException silence) {
      return Optional.empty();
    }
    return outdated;
  }
}
