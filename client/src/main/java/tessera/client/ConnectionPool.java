package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.client.retry.Backoff;

/**
 * One session's connections, which are opened on demand.
 *
 * <p>A session that has reached its connection limit uses the connections that it has, and relies
 * on servers to forward. It replaces connections only at a slow pace, and backs off when it cannot
 * connect. Otherwise every session would reconnect when the whole cluster is slow, and their
 * handshakes would keep it slow.
 */
final class ConnectionPool implements ServerLink.Owner {
  /** A link to which no route has led for this long may make room for another. */
  private static final long DISUSED_NANOS = SECONDS.toNanos(5);

  /** A full session replaces at most one disused link and one failing link in this time. */
  private static final long REPLACEMENT_GAP_NANOS = SECONDS.toNanos(5);

  private static final long ALIVE_MILLIS = 1_000;

  final Environment environment;
  final RoutingTable routingTable;
  final SessionRoutes routes;
  final RetryScheduler retries;
  final HttpSlots httpSlots = new HttpSlots();
  final Features features = new Features(this);
  final Counters counters;
  final long patienceNanos;

  private final int maxLinks;
  private final Map<ServerHealth, ServerLink> open = new LinkedHashMap<>();
  private final Set<ServerLink> leaving = new LinkedHashSet<>();

  /** Counts the connections that could not be opened since the session's last success. */
  private final Backoff reconnects = Backoff.forConnections();

  private long nextConnectNanos;
  private long nextDisusedReplacementNanos;
  private long nextFailingReplacementNanos;
  private long nextRedialNanos;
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
    this.routes =
        new SessionRoutes(
            routingTable,
            environment.random().nextInt(1 << 30),
            (server, nanos) -> DistanceProbe.startIfDue(server, environment, nanos));
    this.retries = new RetryScheduler(environment);
    this.nextConnectNanos = environment.nanos();
    this.nextDisusedReplacementNanos = environment.nanos();
    this.nextFailingReplacementNanos = environment.nanos();
    this.nextRedialNanos = environment.nanos();
    this.counters = counters;
    this.patienceNanos = patience.toNanos();
  }

  boolean isClosed() {
    return closed;
  }

  void stayWith(String server) {
    pinned = routingTable.named(server);
  }

  /** Returns the link to use, or null if there is none and it is too early to connect again. */
  @Nullable ServerLink linkFor(String board) {
    ServerLink routed = routedLink(board);
    if (routed != null && !routed.wasGreeted() && routed.server().hasFailed()) {
      // That address may be out of reach for good, and each attempt would cost a longer backoff.
      for (ServerLink other : open.values()) {
        if (other.wasGreeted() && !other.isSilent() && !routingTable.isDirect(other.server())) {
          return other;
        }
      }
    }
    return routed;
  }

  private @Nullable ServerLink routedLink(String board) {
    long nowNanos = environment.nanos();
    ServerHealth server =
        pinned != null && !pinned.isSuspected(nowNanos)
            ? pinned
            : routes.serverFor(board, nowNanos);
    ServerLink link = open.get(server);
    if (link != null && link.predatesOutage()) {
      open.remove(server);
      retireSoon(link, "it has been silent since an outage");
    } else if (link != null) {
      link.onChosen(nowNanos);
      return link.isSilent() ? bestOpenLink(board) : link;
    }
    if (mayConnect()) {
      ServerLink replaced = isFull() ? linkToReplace(server) : null;
      if (replaced != null || !isFull()) {
        link = connect(server);
        if (replaced != null) {
          open.remove(replaced.server());
          retireSoon(replaced, "the session needed another connection");
        }
        return link;
      }
    }
    return open.isEmpty() ? null : bestOpenLink(board);
  }

  /**
   * Like {@link #linkFor}, but uses a working link while the route's own is being opened. That
   * takes three round trips, for which every edit of a pipeline would wait.
   */
  @Nullable ServerLink linkForPipeline(String board) {
    ServerLink routed = linkFor(board);
    if (routed != null && !routed.wasGreeted() && pinned == null) {
      for (ServerLink other : open.values()) {
        if (other.takesEarlyEdits()
            && !other.hasRefusedLately()
            && !other.server().isSuspected(environment.nanos())) {
          return other;
        }
      }
    }
    return routed;
  }

  /**
   * Returns a link to one of the board's members if it can. The sequencer is among them, or the
   * loss of one of three members would put all watchers on one server. Watches leave half of the
   * session's connections for edits.
   */
  @Nullable ServerLink linkForWatch(String board) {
    if (pinned == null) {
      for (ServerHealth member : routes.membersOf(board, environment.nanos())) {
        ServerLink link = open.get(member);
        if (link != null && !link.isSilent()) {
          link.onChosen(environment.nanos());
          return link;
        } else if (link == null && hasRoomForWatches() && mayConnect()) {
          return connect(member);
        }
      }
    }
    return linkFor(board);
  }

  /** Ends {@link #stayWith} if it names this server, which keeps refusing. */
  void unpin(ServerHealth refusing) {
    if (refusing.equals(pinned)) {
      pinned = null;
    }
  }

  /**
   * Replaces a link that is silent or keeps refusing, if its address may be a load balancer's. A
   * server that is paused or cut off keeps its connections open, and only a new one can lead to
   * another server.
   */
  void redialIfBalanced(ServerLink link) {
    long nowNanos = environment.nanos();
    if (!closed
        && nowNanos - nextRedialNanos >= 0
        && !routingTable.isDirect(link.server())
        && open.remove(link.server(), link)) {
      nextRedialNanos = nowNanos + REPLACEMENT_GAP_NANOS;
      retireSoon(link, "it keeps failing");
      environment.dropHttpConnections();
      // Routes lead to the servers' own addresses, which may be out of reach from here.
      connect(link.server());
    }
  }

  /** No route leads to a load balancer, so one is dialed when no server's own address answers. */
  private void fallBackToBalancer() {
    List<ServerHealth> balancers = routingTable.possibleBalancers();
    if (!closed
        && !balancers.isEmpty()
        && !isFull()
        && balancers.stream().noneMatch(open::containsKey)
        && open.values().stream().noneMatch(ServerLink::wasGreeted)) {
      connect(balancers.get(environment.random().nextInt(balancers.size())));
    }
  }

  /** This waits for a later turn, because the link's watches will look for links too. */
  private void retireSoon(ServerLink link, String why) {
    leaving.add(link);
    environment.schedule(0, () -> link.retire(why));
  }

  /** Notes an answer other than {@code refused} and {@code unknown}. */
  void onSuccess(boolean wasResend) {
    reconnects.reset();
    retries.onSuccess(wasResend);
  }

  private boolean hasRoomForWatches() {
    return !isFull()
        && open.values().stream().filter(link -> !link.isSilent()).count() < maxLinks / 2;
  }

  private boolean mayConnect() {
    return reconnects.isPrompt() || environment.nanos() - nextConnectNanos >= 0;
  }

  /**
   * Chooses the link that makes room for a wanted server, if any should. A disused link does, which
   * is how a session returns to its boards' servers after a fault. Failing links do only if all are
   * failing, since the session might otherwise never reach the majority's side of a partition.
   */
  private @Nullable ServerLink linkToReplace(ServerHealth wanted) {
    long nowNanos = environment.nanos();
    boolean isAlive = wanted.wasHeardWithin(ALIVE_MILLIS, nowNanos);
    // While servers refuse, routes keep moving, and a link that looks disused will be wanted again.
    boolean mayRebalance =
        nowNanos - nextDisusedReplacementNanos >= 0
            && open.values().stream().noneMatch(ServerLink::hasRefusedLately);
    boolean allFail = true;
    ServerLink failing = null;
    for (ServerLink link : open.values()) {
      if (mayRebalance && link.isDisused(DISUSED_NANOS)) {
        nextDisusedReplacementNanos = nowNanos + REPLACEMENT_GAP_NANOS;
        return link;
      }
      allFail &= link.isSilent() || link.hasRefusedLately();
      if (failing == null && (isAlive || !link.isSilent())) {
        failing = link;
      }
    }
    if (failing == null || !allFail || nowNanos - nextFailingReplacementNanos < 0) {
      return null;
    }
    nextFailingReplacementNanos = nowNanos + REPLACEMENT_GAP_NANOS;
    return failing;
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
    long nowNanos = environment.nanos();
    // A refusal comes at once, whereas a request may be stuck for seconds behind a narrow link.
    if (link.server().isShunned(nowNanos)) {
      return 1;
    }
    boolean mayRefuse = link.hasRefusedLately() || link.server().seemsCutOff(nowNanos);
    return (mayRefuse ? 2 : 4) + (routingTable.holds(link.server(), board) ? 1 : 0);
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
    link.server().onLeaving(environment.nanos());
  }

  @Override
  public void onLatePong(ServerLink link) {
    // If the server is only busy, or most keep this session waiting, moving would only add work.
    long late = open.values().stream().filter(it -> !it.equals(link) && it.isLate()).count();
    if (!link.server().isBusy(environment.nanos()) && (late == 0 || 2 * late < open.size() - 1)) {
      routingTable.shunIfFew(link.server(), environment.nanos());
    }
  }

  @Override
  public void onClosed(ServerLink link) {
    open.remove(link.server(), link);
    leaving.remove(link);
    if (!link.wasGreeted()) {
      long nowNanos = environment.nanos();
      long delayMillis = reconnects.onFailure(nowNanos, 0, environment.random());
      nextConnectNanos = nowNanos + MILLISECONDS.toNanos(delayMillis);
      if (routingTable.isDirect(link.server())) {
        fallBackToBalancer();
      }
    }
  }

  /**
   * Closes all links. Every pending request then retries once, finds the session closed, and ends.
   */
  void close() {
    closed = true;
    List.copyOf(open.values()).forEach(ConnectionPool::close);
    List.copyOf(leaving).forEach(ConnectionPool::close);
    retries.close();
  }

  private static void close(ServerLink link) {
    link.close(link.noAnswer("the session closed the connection"));
  }
}
