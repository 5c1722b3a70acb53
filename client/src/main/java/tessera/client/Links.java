package tessera.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One session's connections, opened on demand, and the errands that rest between attempts. */
final class Links {
  /** Beyond this many, idle ones are closed. Busy ones are bounded by the session's requests. */
  private static final int MAX_IDLE_LINKS = 64;

  final Environment environment;
  final Fleet fleet;
  final Counters counters;
  final long patienceNanos;

  private final Map<Server, Link> open = new LinkedHashMap<>();
  private final Set<Errand> resting = new LinkedHashSet<>();
  private boolean closed;

  Links(Environment environment, Fleet fleet, Counters counters, Duration patience) {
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
    if (link == null) {
      if (open.size() >= MAX_IDLE_LINKS) {
        open.values().stream().filter(Link::isIdle).findFirst().ifPresent(Links::close);
      }
      link = new Link(server, environment, gone -> open.remove(server, gone));
      open.put(server, link);
      counters.connections.increment();
    }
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
    link.close(link.noAnswer("the session was closed"));
  }
}
