package tessera.server.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import tessera.base.Address;
import tessera.discovery.SeedAddresses;
import tessera.node.Lane;

/**
 * Keeps looking up all addresses of each seed's name. A name may gain its addresses one by one, so
 * no single answer shows that this server is the only seed.
 */
final class SeedResolver {
  private static final long JOINING_SECONDS = 1;
  private static final long JOINED_SECONDS = 30;

  private final InetSocketAddress socket;
  private final Address advertised;
  private final Predicate<InetAddress> isLocal;

  SeedResolver(InetSocketAddress socket, Address advertised) {
    this(socket, advertised, SeedResolver::isOnThisMachine);
  }

  SeedResolver(InetSocketAddress socket, Address advertised, Predicate<InetAddress> isLocal) {
    this.isLocal = isLocal;
    this.socket = socket;
    this.advertised = advertised;
  }

  /** The JVM would repeat each answer for 30 s. This must be called before its first lookup. */
  static void shortenNameCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Each seed has a thread, since a lookup can hang for as long as DNS takes to give up. */
  void follow(List<Address> seeds, Lane node, Executor protocol) {
    for (Address seed : seeds) {
      var thread =
          Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("seeds", true));
      thread.execute(() -> lookUp(seed, node, protocol, thread));
    }
  }

  private void lookUp(Address seed, Lane node, Executor protocol, ScheduledExecutorService thread) {
    List<InetAddress> found = addressesOf(seed);
    SeedAddresses addresses = interpret(seed, found, addressesOf(advertised));
    protocol.execute(
        () -> {
          if (!found.isEmpty()) {
            node.seeds().onResolved(seed, addresses);
          }
          long pause = node.directory().cluster() == 0 ? JOINING_SECONDS : JOINED_SECONDS;
          var unused = thread.schedule(() -> lookUp(seed, node, protocol, thread), pause, SECONDS);
        });
  }

  /** The links warn of a name that cannot be resolved. */
  private static List<InetAddress> addressesOf(Address address) {
    try {
      return List.of(InetAddress.getAllByName(address.host()));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /**
   * Leaves out the addresses that this server's socket cannot send to, and gives its own as it
   * advertises them, because no other server can confirm an alias of a sole seed.
   */
  SeedAddresses interpret(Address seed, List<InetAddress> found, List<InetAddress> ofAdvertised) {
    List<InetAddress> usable = found.stream().filter(this::canSendTo).distinct().toList();
    boolean isOwnPort = seed.port() == advertised.port() && ofAdvertised.size() == 1;
    List<Address> all =
        usable.stream()
            .map(
                host ->
                    isServedHere(host, seed.port()) || (isOwnPort && ofAdvertised.contains(host))
                        ? advertised
                        : new Address(NetUtil.toAddressString(host), seed.port()))
            .distinct()
            .toList();
    if (all.isEmpty() || (found.size() == 1 && !all.contains(advertised))) {
      return SeedAddresses.of(seed);
    }
    int ipv4 = (int) usable.stream().filter(Inet4Address.class::isInstance).count();
    return new SeedAddresses(all, Math.min(all.size(), Math.max(ipv4, usable.size() - ipv4)));
  }

  private boolean canSendTo(InetAddress host) {
    InetAddress own = socket.getAddress();
    return own.isAnyLocalAddress()
        || (own instanceof Inet4Address) == (host instanceof Inet4Address);
  }

  private boolean isServedHere(InetAddress host, int port) {
    InetAddress own = socket.getAddress();
    return port == socket.getPort()
        && (host.equals(own) || (own.isAnyLocalAddress() && isLocal.test(host)));
  }

  private static boolean isOnThisMachine(InetAddress host) {
    try {
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (SocketException e) {
      return false; // The founding is then refused, with advice on how to list the seed.
    }
  }
}
