package tessera.io;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;

/**
 * Translates between the protocol's addresses and socket addresses without ever waiting for DNS. A
 * lookup that blocked the event loop would make every peer suspect that this server had crashed.
 */
final class AddressResolver {
  private static final Logger LOG = LoggerFactory.getLogger(AddressResolver.class);
  private static final int MAX_ADDRESSES = 1 << 14;
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A lookup can hang for as long as DNS takes to give up. More than this many wait their turn. */
  private static final int MAX_LOOKUPS = 64;

  private final Executor owner;
  private final Function<Address, InetSocketAddress> lookup;
  private final ExecutorService resolver = newPool();
  private final Map<Address, Entry> entries = new HashMap<>();

  private static final class Entry {
    @Nullable InetSocketAddress socket;
    boolean literal;
    boolean resolving;
    boolean complained;
    long refreshAtNanos = System.nanoTime();
  }

  /** Of a name's addresses, it prefers one of the family of the socket's own. */
  AddressResolver(Executor owner, InetAddress own) {
    this(owner, address -> lookUp(address, own));
  }

  AddressResolver(Executor owner, Function<Address, InetSocketAddress> lookup) {
    this.owner = owner;
    this.lookup = lookup;
  }

  private static InetSocketAddress lookUp(Address address, InetAddress own) {
    try {
      InetAddress[] all = InetAddress.getAllByName(address.host());
      InetAddress chosen =
          Stream.of(all)
              .filter(host -> host.getAddress().length == own.getAddress().length)
              .findFirst()
              .orElse(all[0]);
      return new InetSocketAddress(chosen, address.port());
    } catch (UnknownHostException e) {
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    }
  }

  private static ExecutorService newPool() {
    var pool =
        new ThreadPoolExecutor(
            MAX_LOOKUPS,
            MAX_LOOKUPS,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("resolver", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * Returns the socket address, or null while the name is unresolved. The datagram is then dropped,
   * which the protocol tolerates.
   */
  @Nullable InetSocketAddress socketOf(Address address) {
    Entry entry = entries.get(address);
    if (entry == null) {
      entry = enter(address);
    }
    if (!entry.literal && !entry.resolving && System.nanoTime() - entry.refreshAtNanos >= 0) {
      resolve(address, entry);
    }
    return entry.socket;
  }

  static Address addressOf(InetSocketAddress sender) {
    return new Address(NetUtil.toAddressString(sender.getAddress()), sender.getPort());
  }

  /** Returns the socket address of an IP literal, or null if the host is a name. */
  static @Nullable InetSocketAddress literalOf(Address address) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    return literal == null ? null : new InetSocketAddress(literal, address.port());
  }

  void close() {
    resolver.shutdownNow();
  }

  private Entry enter(Address address) {
    if (entries.size() >= MAX_ADDRESSES) {
      entries.clear();
    }
    var entry = new Entry();
    entry.socket = literalOf(address);
    entry.literal = entry.socket != null;
    entries.put(address, entry);
    return entry;
  }

  private void resolve(Address address, Entry entry) {
    entry.resolving = true;
    resolver.execute(
        () -> {
          InetSocketAddress socket = lookup.apply(address);
          owner.execute(() -> onResolved(address, entry, socket));
        });
  }

  private void onResolved(Address address, Entry entry, InetSocketAddress socket) {
    entry.resolving = false;
    entry.refreshAtNanos = System.nanoTime() + REFRESH_NANOS;
    if (!socket.isUnresolved()) {
      entry.socket = socket;
    } else if (!entry.complained) {
      LOG.warn("Cannot resolve the host of {}; will keep trying", address);
    }
    entry.complained = socket.isUnresolved();
  }
}
