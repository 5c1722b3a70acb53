package tessera.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One session's connections, opened on demand, and the errands that rest between attempts.
 *
 * <p>A session that has all the connections it may have uses those, and lets servers forward. It
 * does not trade a silent one for a new one: when a whole cluster is slow, every session would, and
 * their handshakes would keep it slow.
 */
final class Links {

  final Environment environment;
  final Fleet fleet;
  final Counters counters;
  final long patienceNanos;

  private final int maxLinks;
  private final Map<Server, Link> open = new LinkedHashMap<>();
  private final Set<Errand> resting = new LinkedHashSet<>();
  private boolean closed;

  Links(Environment environment, Fleet fleet, Counters counters, Duration patience, int maxLinks) {
    this.maxLinks = maxLinks;
    this.environment = environment;
    this.fleet = fleet;
    this.counters = counters;
    this.patienceNanos = patience.toNanos();
  }

  boolean isClosed() {
    return closed;
  }

  Link linkFor(String board) {
    Server server = fleet.serverFor(board, environment.nanos());
    Link link = open.get(server);
    if (link != null) {
      return link;
    }
    if (isFull()) {
      open.values().stream().filter(Link::isDisused).findFirst().ifPresent(Links::close);
    }
    return isFull() ? standIn() : connect(server);
  }

  /** A server that keeps refusing must not keep a full session from trying another. */
  void giveWay(Link refusing) {
    if (isFull()) {
      close(refusing);
    }
  }

  private boolean isFull() {
    return open.size() >= maxLinks;
  }

  private Link standIn() {
    List<Link> heard = open.values().stream().filter(link -> !link.isSilent()).toList();
    List<Link> choices = heard.isEmpty() ? List.copyOf(open.values()) : heard;
    return choices.get(environment.random().nextInt(choices.size()));
  }

  private Link connect(Server server) {
    var link = new Link(server, environment, gone -> open.remove(server, gone));
    open.put(server, link);
    counters.connections.increment();
    return link;
  }

  void sendLater(Errand errand, long delayMillis) {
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
    List.copyOf(open.values()).forEach(Links::close);
    List<Errand> woken = List.copyOf(resting);
    resting.clear();
    woken.forEach(Errand::send);
  }

  private static void close(Link link) {
    link.close(link.noAnswer("the session closed the connection"));
  }
}
