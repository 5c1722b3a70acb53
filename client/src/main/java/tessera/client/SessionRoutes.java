package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server that one session asks about each board.
 *
 * <p>A route starts from the shared {@link RoutingTable}, and then follows only this session's
 * answers. Servers can thus spread the sessions of a busy board over its members, and one refusal
 * does not move every session of a process at once.
 */
final class SessionRoutes {
  /** Beyond this many routes, the one that was used least recently is forgotten. */
  private static final int MAX_ROUTES = 1 << 14;

  /** A session spreads the boards whose rosters it does not know over this many servers. */
  private static final int ENTRY_SERVERS = 8;

  /** For this long, hints do not lead a board back to the overloaded server that it left. */
  private static final long AVOID_NANOS = SECONDS.toNanos(2);

  /** For this long after a refusal, a board does not go back to a nearer member. */
  private static final long SETTLE_NANOS = SECONDS.toNanos(10);

  private static final class Route {
    ServerHealth server;
    @Nullable ServerHealth overloaded;
    long overloadedAtNanos;

    /** The search of the roster goes on from here when an outsider has failed. */
    ServerHealth lastMember;

    @Nullable ServerHealth lastOutsider;
    boolean wasRefused;
    long refusedAtNanos;

    /** Whether the server had already failed when it was chosen, for want of a better one. */
    boolean isLastResort;

    Route(ServerHealth server) {
      this.server = server;
      this.lastMember = server;
    }
  }

  private final RoutingTable table;
  private final ObjLongConsumer<ServerHealth> prober;
  private final Map<String, Route> routes = new LinkedHashMap<>(4, 0.75f, true);

  /** A random number that makes different sessions choose differently. */
  private final int offset;

  /** Creates routes that use the distances which sessions have measured, and measure none. */
  SessionRoutes(RoutingTable table, int offset) {
    this(table, offset, (server, nanos) -> {});
  }

  SessionRoutes(RoutingTable table, int offset, ObjLongConsumer<ServerHealth> prober) {
    this.prober = prober;
    this.table = table;
    this.offset = offset;
  }

  ServerHealth serverFor(String board, long nowNanos) {
    Route route = routeOf(board);
    if (route.server.isSuspected(nowNanos)) {
      ServerHealth next = RoutingTable.nextToTry(route.server, table.roster(board), nowNanos);
      if (next != null) {
        route.server = next;
      } else if (!board.equals(RoutingTable.ANY_BOARD)) {
        // The route stays on the roster, so that the board returns there after an outage.
        table.markStale();
        return serverFor(RoutingTable.ANY_BOARD, nowNanos);
      }
    }
    if (route.server.hasFailed() && !route.isLastResort) {
      ServerHealth next =
          RoutingTable.next(route.server, table.roster(board), it -> !it.hasFailed());
      route.server = next != null ? next : route.server;
    }
    if (route.server.distance().mayBeFar()
        && (!route.wasRefused || nowNanos - route.refusedAtNanos > SETTLE_NANOS)) {
      route.server = nearest(route.server, table.members(board), nowNanos);
    }
    return route.server;
  }

  /** Returns the given server, unless a member is known to be much nearer. */
  private ServerHealth nearest(ServerHealth server, List<ServerHealth> members, long nowNanos) {
    ServerHealth nearest = server;
    for (int i = 0; i < members.size(); i++) {
      ServerHealth member = members.get((offset + i) % members.size());
      prober.accept(member, nowNanos);
      if (member.distance().isWellBelow(nearest.distance()) && !member.isSuspected(nowNanos)) {
        nearest = member;
      }
    }
    return nearest;
  }

  /** Returns the board's members that seem to be up, in this session's order of preference. */
  List<ServerHealth> membersOf(String board, long nowNanos) {
    var members = new ArrayList<>(table.members(board));
    members.removeIf(server -> server.isSuspected(nowNanos));
    Collections.rotate(members, offset);
    if (!members.isEmpty() && members.get(0).distance().mayBeFar()) {
      Collections.swap(members, 0, members.indexOf(nearest(members.get(0), members, nowNanos)));
    }
    return members;
  }

  /** Switches the board to its next server. Requests that fail together switch it only once. */
  void moveOn(String board, ServerHealth failed, long nowNanos) {
    Route route = routeOf(board);
    if (!failed.isSuspected(nowNanos)) {
      route.wasRefused = true;
      route.refusedAtNanos = nowNanos;
    }
    if (route.server.equals(failed)) {
      if (table.holds(failed, board)) {
        route.lastMember = failed;
      }
      route.server = table.after(route.lastMember, board, nowNanos);
      route.isLastResort = route.server.hasFailed();
    } else if (route.server.isSuspected(nowNanos) && !board.equals(RoutingTable.ANY_BOARD)) {
      moveOn(RoutingTable.ANY_BOARD, failed, nowNanos);
    }
  }

  /**
   * Routes the board to the next server that is not on its roster. The board may have moved since
   * the roster was learned, and its former servers may be cut off from the present ones.
   */
  void tryOutsider(String board, long nowNanos) {
    var outsiders = new ArrayList<>(table.roster(RoutingTable.ANY_BOARD));
    outsiders.removeAll(table.roster(board));
    if (!outsiders.isEmpty()) {
      Route route = routeOf(board);
      ServerHealth from =
          route.lastOutsider != null
              ? route.lastOutsider
              : outsiders.get(offset % outsiders.size());
      ServerHealth next = RoutingTable.nextToTry(from, outsiders, nowNanos);
      if (next != null) {
        route.server = next;
        route.lastOutsider = next;
        route.isLastResort = next.hasFailed();
      }
    }
    table.markStale();
  }

  void leaveOverloaded(String board, ServerHealth overloaded, long nowNanos) {
    moveOn(board, overloaded, nowNanos);
    Route route = routeOf(board);
    route.overloaded = overloaded;
    route.overloadedAtNanos = nowNanos;
  }

  /** Follows an answer's {@code try}. */
  void prefer(String board, String name, long nowNanos) {
    ServerHealth server = table.named(name);
    if (server == null) {
      table.markStale();
    } else if (!server.isSuspected(nowNanos) && !board.equals(RoutingTable.ANY_BOARD)) {
      if (!table.holds(server, board)) {
        table.markStale();
      }
      Route route = routeOf(board);
      if (!server.equals(route.overloaded) || nowNanos - route.overloadedAtNanos > AVOID_NANOS) {
        route.server = server;
        table.recommend(board, server);
        server.onWorking(nowNanos);
      }
    }
  }

  private Route routeOf(String board) {
    Route route = routes.get(board);
    if (route == null) {
      if (routes.size() >= MAX_ROUTES) {
        routes.remove(routes.keySet().iterator().next());
      }
      int entry = offset + Math.floorMod(board.hashCode(), ENTRY_SERVERS);
      route = new Route(table.firstChoice(board, entry));
      routes.put(board, route);
    }
    return route;
  }
}
