package tessera.io;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;

/**
 * Asks Linux how large a datagram may be on the route to an address, including what routers have
 * reported. A probe could not tell, since the kernel sends a larger datagram in fragments.
 */
final class RouteMtu {
  private static final int SOL_IP = 0;
  private static final int IP_MTU = 14;
  private static final int SOL_IPV6 = 41;
  private static final int IPV6_MTU = 24;

  /** The headers of IPv6 and UDP. */
  private static final int HEADER_BYTES = 48;

  private RouteMtu() {}

  /**
   * Returns false if it is not known. It sends nothing, and needs a successful {@link Libc#load}.
   */
  static boolean admits(InetSocketAddress to, int datagramBytes) {
    boolean isVersion4 = to.getAddress() instanceof Inet4Address;
    var family = isVersion4 ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6;
    try (var channel = DatagramChannel.open(family)) {
      int socket = Libc.descriptorOf(channel.connect(to));
      int mtu =
          isVersion4
              ? Libc.getsockopt(socket, SOL_IP, IP_MTU)
              : Libc.getsockopt(socket, SOL_IPV6, IPV6_MTU);
      return mtu >= datagramBytes + HEADER_BYTES;
    } catch (IOException | UnsupportedOperationException noRoute) {
      return false;
    }
  }
}
