package tessera.client;

import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the cluster: its servers, each board's roster, and where a session should
 * first ask about each board. All of this is only a hint, since any server accepts any request.
 * Threads therefore share the table without locks, and a lost update costs one forwarded request.
 */
final class RoutingTable {
  /** Stands for the board in requests that concern no board. */
  static final String ANY_BOARD = "";

  /** Boards beyond this many are treated as boards whose rosters are unknown. */
  private static final int MAX_ROUTES = 1 << 20;

  static final Duration MIN_SURVEY_GAP = Duration.ofSeconds(10);

  /** A board's roster, which is empty if it is unknown, and the server last recommended for it. */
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
  private volatile List<ServerHealth> all;
  private volatile boolean stale = true;

  RoutingTable(List<URI> seeds, long nowNanos) {
    this.nextSurveyNanos = new AtomicLong(nowNanos);
    this.seeds = seeds.stream().map(ServerHealth::new).toList();
    this.all = this.seeds;
  }

  /** Returns where to start with a board. For an unknown board, {@code entry} picks a server. */
  ServerHealth firstChoice(String board, int entry) {
    Route route = routes.get(board);
    List<ServerHealth> servers = all;
    return route != null ? route.preferred : servers.get(entry % servers.size());
  }

  /** Returns the board's roster, or all servers if it is unknown. */
  List<ServerHealth> roster(String board) {
    Route route = routes.get(board);
    return route == null || route.roster.isEmpty() ? all : route.roster;
  }

  /** Returns the board's roster, or no servers if it is unknown. */
  List<ServerHealth> members(String board) {
    Route route = routes.get(board);
    return route == null ? List.of() : route.roster;
  }

  @Nullable ServerHealth named(String name) {
    return byName.get(name);
  }

  /** Whether the cluster gives this address for exactly one server, and so it is no balancer's. */
  boolean isDirect(ServerHealth server) {
    return Collections.frequency(byName.values(), server) == 1;
  }

  /**
   * Shuns a server that is slow to listen, or says that it is slow, but no more than a third of
   * them at a time. If more are late, the cause is this client's network or the fleet's load, and
   * moving would only add work.
   */
  synchronized void shunIfFew(ServerHealth late, long nowNanos) {
    var servers = byName.values();
    long shunned = servers.stream().filter(it -> it.isShunned(nowNanos)).count();
    if (isDirect(late) && !late.isShunned(nowNanos) && 3 * (shunned + 1) <= servers.size()) {
      late.shun(nowNanos);
    }
  }

  List<ServerHealth> possibleBalancers() {
    return seeds.stream().filter(seed -> !isDirect(seed)).toList();
  }

  boolean holds(ServerHealth server, String board) {
    return roster(board).contains(server);
  }

  /** Records an answer's {@code try}, for the sessions that have yet to use the board. */
  void recommend(String board, ServerHealth server) {
    Route route = routes.get(board);
    if (route != null) {
      route.preferred = server;
    } else if (routes.size() < MAX_ROUTES) {
      routes.put(board, new Route(List.of(), server));
    }
  }

  boolean isStale() {
    return stale;
  }

  void markStale() {
    stale = true;
  }

  /**
   * Whether the caller should refresh the table from the cluster. At most one caller is told so in
   * each interval.
   */
  boolean claimSurvey(long nowNanos) {
    long next = nextSurveyNanos.get();
    return stale
        && nowNanos - next >= 0
        && nextSurveyNanos.compareAndSet(next, nowNanos + MIN_SURVEY_GAP.toNanos());
  }

  synchronized void learn(Placement placement) {
    // The seeds stay, in case the addresses that servers give can't be reached from here.
    var byUrl = new LinkedHashMap<URI, ServerHealth>();
    seeds.forEach(seed -> byUrl.put(seed.url(), seed));
    var known = new HashMap<URI, ServerHealth>();
    all.forEach(server -> known.put(server.url(), server));
    var named = new HashMap<String, ServerHealth>();
    placement
        .servers()
        .forEach(
            (name, url) -> {
              // Java cannot dial a name with an underscore. Other servers forward to that one.
              if (url.getHost() != null) {
                named.put(
                    name,
                    byUrl.computeIfAbsent(url, u -> known.getOrDefault(u, new ServerHealth(u))));
              }
            });
    byName = named;
    all = List.copyOf(byUrl.values());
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
    stale = placement.servers().isEmpty();
  }

  /** Returns the next server on the board's roster, and skips suspected ones if it can. */
  ServerHealth after(ServerHealth failed, String board, long nowNanos) {
    List<ServerHealth> roster = roster(board);
    ServerHealth next = nextToTry(failed, roster, nowNanos);
    return next != null ? next : roster.get((roster.indexOf(failed) + 1) % roster.size());
  }

  /** Returns the next server that is not suspected. One that seems cut off comes last. */
  static @Nullable ServerHealth nextToTry(
      ServerHealth from, List<ServerHealth> ring, long nowNanos) {
    Predicate<ServerHealth> isUp = server -> !server.isSuspected(nowNanos);
    ServerHealth connected =
        next(from, ring, isUp.and(server -> !server.equals(from) && !server.seemsCutOff(nowNanos)));
    return connected != null ? connected : next(from, ring, isUp);
  }

  static @Nullable ServerHealth next(
      ServerHealth from, List<ServerHealth> ring, Predicate<ServerHealth> test) {
    int start = ring.indexOf(from);
    for (int step = 1; step <= ring.size(); step++) {
      ServerHealth server = ring.get((start + step) % ring.size());
      if (test.test(server)) {
        return server;
      }
    }
    return null;
  }
}
