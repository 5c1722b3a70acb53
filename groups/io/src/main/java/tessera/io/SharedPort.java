package tessera.io;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;

/**
 * The UDP port of a process that runs a {@link GroupServer} for each of its lanes. Each lane has a
 * socket of its own on that port. The kernel may give a datagram to any of them, and one that
 * reaches the wrong lane is handed over in memory, as is all traffic between the lanes.
 *
 * <p>One thread constructs the servers, in the order of their lanes, before any of them runs.
 */
public final class SharedPort {
  private final InetSocketAddress listen;
  private final Address advertised;
  private final int lanes;
  private final List<UdpSocket> sockets = new ArrayList<>();
  private final BounceRelay bounces = new BounceRelay();

  /**
   * Binds nothing yet.
   *
   * @param advertised the address by which the lanes know each other
   */
  public SharedPort(InetSocketAddress listen, Address advertised, int lanes) {
    this.listen = listen;
    this.advertised = advertised;
    this.lanes = lanes;
  }

  SharedPort(InetSocketAddress listen) {
    this(listen, new Address(listen.getHostString(), listen.getPort()), 1);
  }

  InetSocketAddress listen() {
    return listen;
  }

  BounceRelay bounces() {
    return bounces;
  }

  Address advertised() {
    return advertised;
  }

  /** Binds the channel of the next lane, and returns that lane's number. */
  int bind(DatagramChannel channel, UdpSocket socket) throws IOException {
    if (lanes > 1) {
      if (sockets.isEmpty()) {
        // Otherwise this process could join the sockets of another, and take its datagrams.
        try (var exclusive = DatagramChannel.open()) {
          exclusive.bind(listen);
        }
      }
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
    }
    channel.bind(listen);
    sockets.add(socket);
    return sockets.size() - 1;
  }

  /** Returns the socket of another lane than {@code own}, or null if there is no such lane. */
  @Nullable UdpSocket sibling(int own, int lane) {
    return lane != own && lane < lanes ? sockets.get(lane) : null;
  }
}
