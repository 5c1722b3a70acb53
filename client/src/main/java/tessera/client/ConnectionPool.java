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
 * One session's connections, opened on demand, and the errands that rest between attempts.
 *
 * <p>A session that has all the connections it may have uses those, and lets servers forward. It
 * does not trade a silent one for a new one: when a whole cluster is slow, every session would, and
 * their handshakes would keep it slow.
 */
final class ConnectionPool implements ServerLink.Owner {

  final Environment environment;
  final RoutingTable routingTable;
  final Counters counters;
  final long patienceNanos;

  private final int maxLinks;
  private final Map<ServerHealth, ServerLink> open = new LinkedHashMap<>();
  private final Set<ServerLink> leaving = new LinkedHashSet<>();
  private final Set<RetryingRequest> resting = new LinkedHashSet<>();
  private @Nullable ServerHealth home;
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
    home = routingTable.named(server);
  }

  ServerLink linkFor(String board) {
    long nowNanos = environment.nanos();
    ServerHealth server =
        home != null && !home.isSuspected(nowNanos)
            ? home
            : routingTable.serverFor(board, nowNanos);
    ServerLink link = open.get(server);
    if (link != null) {
      return link;
    }
    if (isFull()) {
      closeOneDisused();
    }
    return isFull() ? standIn(board) : connect(server);
  }

  /** A server that keeps refusing must not keep a full session from trying another. */
  void giveWay(ServerLink refusing) {
    if (refusing.server().equals(home)) {
      home = null;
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

  /** A server that serves, and if possible one that holds the board and so need not forward. */
  private ServerLink standIn(String board) {
    var choices = new ArrayList<ServerLink>(open.size());
    int best = 0;
    for (ServerLink link : open.values()) {
      int merit = meritOf(link, board);
      if (merit > best) {
        best = merit;
        choices.clear();
      }
      if (merit == best) {
        choices.add(link);
      }
    }
    return choices.get(environment.random().nextInt(choices.size()));
  }

  private int meritOf(ServerLink link, String board) {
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

  /** Even the same address gets a new connection, since a load balancer may be behind it. */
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

  void sendLater(RetryingRequest errand, long delayMillis) {
    if (delayMillis == 0 || closed) {
      errand.send();
      return;
    }
    resting.add(errand);
    environment.schedule(
        delayMillis,
        () -> {
          if (resting.remove(errand)) {
            errand.send();
          }
        });
  }

  /** Every errand tries once more, finds the session closed, and ends. */
  void close() {
    closed = true;
    List.copyOf(open.values()).forEach(ConnectionPool::close);
    List.copyOf(leaving).forEach(ConnectionPool::close);
    List<RetryingRequest> woken = List.copyOf(resting);
    resting.clear();
    woken.forEach(RetryingRequest::send);
  }

  private static void close(ServerLink link) {
    link.close(link.noAnswer("the session closed the connection"));
  }
}
