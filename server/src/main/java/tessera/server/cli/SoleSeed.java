package tessera.server.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import tessera.base.Address;

/**
 * Recognises a server that is its own sole seed. Such a seed can found a cluster only if it is
 * listed exactly as it advertises itself, because no other server can confirm an alias.
 */
final class SoleSeed {
  private SoleSeed() {}

  static List<Address> byOwnName(List<Address> seeds, Address listen, Address advertised) {
    if (seeds.size() != 1) {
      return seeds;
    }
    InetSocketAddress seed = resolve(seeds.get(0));
    return seed.equals(resolve(advertised)) || isServedBy(seed, resolve(listen))
        ? List.of(advertised)
        : seeds;
  }

  private static boolean isServedBy(InetSocketAddress seed, InetSocketAddress socket) {
    if (seed.isUnresolved() || socket.isUnresolved() || seed.getPort() != socket.getPort()) {
      return false;
    }
    return seed.equals(socket)
        || (socket.getAddress().isAnyLocalAddress() && isLocal(seed.getAddress()));
  }

  private static boolean isLocal(InetAddress host) {
    try {
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (SocketException e) {
      return false; // The founding is then refused, with advice on how to list the seed.
    }
  }

  private static InetSocketAddress resolve(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
