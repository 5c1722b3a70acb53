package tessera.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One session's connections, which are opened on demand, and its requests that are waiting to
 * retry.
 *
 * <p>A session that has reached its connection limit uses the connections that it has, and relies
 * on servers to forward. It does not replace a silent connection with a new one. If the whole
 * cluster were slow, every session would do so, and their handshakes would keep it slow.
 */
final class ConnectionPool implements ServerLink.Owner {

  final Environment environment;
  final RoutingTable routingTable;
  final Counters counters;
  final long patienceNanos;

  private final int maxLinks;
  private final Map<ServerHealth, ServerLink> open = new LinkedHashMap<>();
  private final Set<ServerLink> leaving = new LinkedHashSet<>();
  private final Set<RetryingRequest> backingOff = new LinkedHashSet<>();
  private @Nullable ServerHealth pinned;
  private boolean closed;

  ConnectionPool(
      Environment environment,
      RoutingTable routingTable,
      Counters counters,
      Duration patience,
      int maxLinks) {
    this.maxLinks = maxLinks;
    this.environment = environment;
    this.routingTable = routingTable;
    this.counters = counters;
    this.patienceNanos = patience.toNanos();
  }

  boolean isClosed() {
    return closed;
  }

  void stayWith(String server) {
    pinned = routingTable.named(server);
  }

  ServerLink linkFor(String board) {
    long nowNanos = environment.nanos();
    ServerHealth server =
        pinned != null && !pinned.isSuspected(nowNanos)
            ? pinned
            : routingTable.serverFor(board, nowNanos);
    ServerLink link = open.get(server);
    if (link != null) {
      return link;
    }
    if (isFull()) {
      closeOneDisused();
    }
    return isFull() ? bestOpenLink(board) : connect(server);
  }

  /**
   * Stops using a server that keeps refusing, so that a session at its connection limit can try
   * another.
   */
  void stopUsing(ServerLink refusing) {
    if (refusing.server().equals(pinned)) {
      pinned = null;
    }
    if (isFull()) {
      close(refusing);
    }
  }

  private void closeOneDisused() {
    for (ServerLink link : open.values()) {
      if (link.isDisused()) {
        close(link);
        return;
      }
    }
  }

  private boolean isFull() {
    return open.size() >= maxLinks;
  }

  /**
   * Chooses among the open links. It prefers a responsive server, and then one that holds the board
   * and so need not forward.
   */
  private ServerLink bestOpenLink(String board) {
    var choices = new ArrayList<ServerLink>(open.size());
    int best = 0;
    for (ServerLink link : open.values()) {
      int score = scoreOf(link, board);
      if (score > best) {
        best = score;
        choices.clear();
      }
      if (score == best) {
        choices.add(link);
      }
    }
    return choices.get(environment.random().nextInt(choices.size()));
  }

  private int scoreOf(ServerLink link, String board) {
    if (link.isSilent()) {
      return 0;
    }
    return (link.hasRefusedLately() ? 1 : 3) + (routingTable.holds(link.server(), board) ? 1 : 0);
  }

  private ServerLink connect(ServerHealth server) {
    var link = new ServerLink(server, environment, this);
    open.put(server, link);
    counters.connections.increment();
    return link;
  }

  /**
   * Retires the link. A new connection is opened even to the same address, since that may be a load
   * balancer.
   */
  @Override
  public void onLeaving(ServerLink link) {
    open.remove(link.server(), link);
    leaving.add(link);
    routingTable.onLeaving(link.server(), environment.nanos());
  }

  @Override
  public void onClosed(ServerLink link) {
    open.remove(link.server(), link);
    leaving.remove(link);
  }

  void sendLater(RetryingRequest request, long delayMillis) {
    if (delayMillis == 0 || closed) {
      request.send();
      return;
    }
    backingOff.add(request);
    environment.schedule(
        delayMillis,
        () -> {
          if (backingOff.remove(request)) {
            request.send();
          }
        });
  }

  /**
   * Closes all links. Every pending request then retries once, finds the session closed, and ends.
   */
  void close() {
    closed = true;
    List.copyOf(open.values()).forEach(ConnectionPool::close);
    List.copyOf(leaving).forEach(ConnectionPool::close);
    List<RetryingRequest> woken = List.copyOf(backingOff);
    backingOff.clear();
    woken.forEach(RetryingRequest::send);
  }

  private static void close(ServerLink link) {
    link.close(link.noAnswer("the session closed the connection"));
  }
}
