package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server to ask about each board. The choice is only a hint, since any server accepts
 * any request. Threads therefore share the table without locks, and a lost update costs one
 * forwarded request.
 */
final class RoutingTable {
  /** Stands for the board in requests that concern no board. */
  static final String ANY_BOARD = "";

  /** Boards beyond this many share one route, through whichever server works. */
  private static final int MAX_ROUTES = 1 << 20;

  private static final long MIN_SURVEY_GAP_NANOS = SECONDS.toNanos(10);

  /** The servers to try for a board, in order, and the one currently preferred. */
  private static final class Route {
    final List<ServerHealth> roster;
    volatile ServerHealth preferred;

    Route(List<ServerHealth> roster, ServerHealth preferred) {
      this.roster = roster;
      this.preferred = preferred;
    }
  }

  private final List<ServerHealth> seeds;
  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final AtomicLong nextSurveyNanos;
  private volatile Map<String, ServerHealth> byName = Map.of();
  private volatile Route anywhere;
  private volatile boolean stale = true;

  RoutingTable(List<URI> seeds, long nowNanos) {
    this.nextSurveyNanos = new AtomicLong(nowNanos);
    this.seeds = seeds.stream().map(ServerHealth::new).toList();
    this.anywhere = new Route(this.seeds, this.seeds.get(0));
  }

  ServerHealth serverFor(String board, long nowNanos) {
    Route route = routes.getOrDefault(board, anywhere);
    ServerHealth preferred = route.preferred;
    return preferred.isSuspected(nowNanos) ? after(preferred, route, nowNanos) : preferred;
  }

  /**
   * Routes boards away from a server that is stopping. They return only when an answer recommends
   * it, which happens once it is healthy again.
   */
  void onLeaving(ServerHealth server, long nowNanos) {
    boolean isNews = !server.isSuspected(nowNanos);
    server.onLeaving(nowNanos);
    if (isNews) {
      Stream.concat(Stream.of(anywhere), routes.values().stream())
          .filter(route -> route.preferred.equals(server))
          .forEach(route -> route.preferred = after(server, route, nowNanos));
    }
  }

  @Nullable ServerHealth named(String name) {
    return byName.get(name);
  }

  boolean holds(ServerHealth server, String board) {
    return routes.getOrDefault(board, anywhere).roster.contains(server);
  }

  /**
   * Switches the board to its next server. When many requests fail together, it switches only once.
   */
  void moveOn(String board, ServerHealth failed, long nowNanos) {
    Route route = routes.getOrDefault(board, anywhere);
    ServerHealth preferred = route.preferred;
    if (preferred.equals(failed) || preferred.isSuspected(nowNanos)) {
      route.preferred = after(failed, route, nowNanos);
    }
  }

  /** Follows an answer's {@code try}. */
  void prefer(String board, String name) {
    ServerHealth server = byName.get(name);
    Route route = routes.get(board);
    if (server == null) {
      stale = true;
    } else if (route != null) {
      route.preferred = server;
    } else if (routes.size() < MAX_ROUTES && !board.equals(ANY_BOARD)) {
      routes.put(board, new Route(anywhere.roster, server));
    }
  }

  /**
   * Whether the caller should refresh the table from the cluster. At most one caller is told so in
   * each interval.
   */
  boolean claimSurvey(long nowNanos) {
    long next = nextSurveyNanos.get();
    return stale
        && nowNanos - next >= 0
        && nextSurveyNanos.compareAndSet(next, nowNanos + MIN_SURVEY_GAP_NANOS);
  }

  synchronized void learn(Placement placement) {
    // The seeds stay, in case the addresses that servers give can't be reached from here.
    var byUrl = new LinkedHashMap<URI, ServerHealth>();
    seeds.forEach(seed -> byUrl.put(seed.url(), seed));
    var known = new HashMap<URI, ServerHealth>();
    anywhere.roster.forEach(server -> known.put(server.url(), server));
    var named = new HashMap<String, ServerHealth>();
    placement
        .servers()
        .forEach(
            (name, url) -> {
              named.put(
                  name,
                  byUrl.computeIfAbsent(url, u -> known.getOrDefault(u, new ServerHealth(u))));
            });
    byName = named;
    anywhere = new Route(List.copyOf(byUrl.values()), anywhere.preferred);
    placement
        .rosters()
        .forEach(
            (board, names) -> {
              List<ServerHealth> roster =
                  names.stream().map(named::get).filter(Objects::nonNull).toList();
              if (!roster.isEmpty() && (routes.size() < MAX_ROUTES || routes.containsKey(board))) {
                routes.put(board, new Route(roster, roster.get(0)));
              }
            });
    stale = named.isEmpty();
  }

  private ServerHealth after(ServerHealth failed, Route route, long nowNanos) {
    ServerHealth next = nextUnsuspected(failed, route.roster, nowNanos);
    if (next == null) {
      stale = true;
      next = nextUnsuspected(failed, anywhere.roster, nowNanos);
    }
    List<ServerHealth> all = anywhere.roster;
    return next != null ? next : all.get((all.indexOf(failed) + 1) % all.size());
  }

  private static @Nullable ServerHealth nextUnsuspected(
      ServerHealth from, List<ServerHealth> ring, long nowNanos) {
    int start = ring.indexOf(from);
    for (int step = 1; step <= ring.size(); step++) {
      ServerHealth server = ring.get((start + step) % ring.size());
      if (!server.isSuspected(nowNanos)) {
        return server;
      }
    }
    return null;
  }
}
