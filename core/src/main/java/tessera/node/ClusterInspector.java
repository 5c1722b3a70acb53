package tessera.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.api.Service;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.BoardResolver;
import tessera.discovery.ServerRegistration;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.liveness.Liveness;
import tessera.routing.MonitoredServers;
import tessera.routing.Route;
import tessera.routing.Router;

/** Describes the cluster from this server's local state, without contacting other servers. */
final class ClusterInspector {
  private static final int BOARDS_PER_SLICE = 512;

  private final ServerId self;
  private final ServerRegistration registration;
  private final DirectoryMirror mirror;
  private final Readiness readiness;
  private final BoardTable boards;
  private final BoardResolver resolver;
  private final Router router;
  private final MonitoredServers monitoredServers;
  private final Liveness liveness;

  ClusterInspector(
      ServerId self,
      ServerRegistration registration,
      DirectoryMirror mirror,
      Readiness readiness,
      BoardTable boards,
      BoardResolver resolver,
      Router router,
      MonitoredServers monitoredServers,
      Liveness liveness) {
    this.self = self;

    this.registration = registration;
    this.mirror = mirror;
    this.readiness = readiness;
    this.boards = boards;
    this.resolver = resolver;
    this.router = router;
    this.monitoredServers = monitoredServers;
    this.liveness = liveness;
  }

  /**
   * Whether this server has joined and caught up. A server that is so far behind that it sends its
   * clients elsewhere is not ready, or a rolling restart would stop the servers that it names.
   */
  boolean isReady() {
    return readiness.hasCaughtUp() && isInService();
  }

  /**
   * A server forwards the requests for a board that it lacks, and a board that waits for another
   * server waits everywhere. So only a server that is busy with its own return is a bad choice.
   */
  boolean suitsClients() {
    return (readiness.hasCaughtUp() || (registration.hasJoined() && !liveness.isSlow(self)))
        && isInService();
  }

  private boolean isInService() {
    return !registration.isRemoved() && !liveness.isSwamped() && !isCutOff();
  }

  /**
   * A load balancer should avoid such a server. A sole survivor is alone too, but works. Only lane
   * 0 can tell, since another may have few neighbours.
   */
  private boolean isCutOff() {
    return self.lane() == 0
        && liveness.isAlone()
        && boards.all().stream().noneMatch(board -> board.group().status() == Group.Status.MEMBER);
  }

  List<Report.Site> sites() {
    Directory directory = mirror.directory();
    return directory.positions().stream()
        .filter(
            position ->
                position.duty() != FleetPosition.Duty.REMOVED
                    || directory.replicasOn(position.id()) > 0)
        .map(
            position ->
                new Report.Site(
                    position.id(), position.server().address(), position.server().zone()))
        .toList();
  }

  List<Service.ServerInfo> judge(List<Report.Site> sites) {
    return sites.stream()
        .map(
            site ->
                new Service.ServerInfo(
                    site.server(), site.address(), site.zone(), statusOf(site.server())))
        .toList();
  }

  private String statusOf(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    List<ServerId> lanes = position == null ? List.of(server) : position.lanes();
    if (server.sameHost(self) || lanes.stream().anyMatch(monitoredServers::isAlive)) {
      return "up";
    }
    return lanes.stream().anyMatch(monitoredServers::isDown) ? "down" : "unknown";
  }

  /**
   * Each slice continues after the last name of the one before, so nothing is copied in advance.
   */
  Iterator<Map<String, List<ServerId>>> placement() {
    Directory whole = mirror.directory(); // The mirror may become an excerpt meanwhile.
    return new Iterator<>() {
      private @Nullable String after = "";

      @Override
      public boolean hasNext() {
        return after != null;
      }

      @Override
      public Map<String, List<ServerId>> next() {
        Report.Rosters slice = rostersAfter(whole, requireNonNull(after));
        after = slice.last();
        return slice.rosters();
      }
    };
  }

  /** One slice of the placement, for a server that has only an excerpt. */
  Report.Rosters rostersAfter(String name) {
    return rostersAfter(mirror.directory(), name);
  }

  private Report.Rosters rostersAfter(Directory directory, String name) {
    var slice = new ArrayList<BoardEntry>();
    Iterator<BoardEntry> rest = directory.boardsAfter(name).iterator();
    while (slice.size() < BOARDS_PER_SLICE && rest.hasNext()) {
      slice.add(rest.next());
    }
    boolean isLast = slice.size() < BOARDS_PER_SLICE;
    return new Report.Rosters(
        placementOf(slice), isLast ? null : slice.get(BOARDS_PER_SLICE - 1).name());
  }

  /** Updates a slice from a keeper with this server's more recent knowledge of its own boards. */
  Map<String, List<ServerId>> amended(Map<String, List<ServerId>> slice) {
    var rosters = new LinkedHashMap<>(slice);
    rosters.replaceAll(
        (name, roster) -> {
          Route route = mirror.directory().board(name) == null ? null : resolver.known(name);
          return route == null ? roster : sequencerFirst(route);
        });
    return rosters;
  }

  /** Lists the sequencer of each board whose replica on this lane knows one. */
  Iterator<List<Map.Entry<String, ServerId>>> sequencers() {
    return inSlices(
        boards.all(),
        slice ->
            slice.stream()
                .flatMap(
                    it ->
                        Stream.ofNullable(it.group().sequencer())
                            .map(id -> Map.entry(it.name(), id)))
                .toList());
  }

  Iterator<List<Service.ReplicaInfo>> replicas() {
    return inSlices(boards.all(), this::describe);
  }

  /** Splits the items into one or more slices, and describes each slice lazily. */
  private static <T, R> Iterator<R> inSlices(Collection<T> all, Function<List<T>, R> describe) {
    var items = new ArrayList<>(all);
    return IntStream.rangeClosed(0, items.size() / BOARDS_PER_SLICE)
        .map(slice -> slice * BOARDS_PER_SLICE)
        .mapToObj(
            from ->
                describe.apply(
                    items.subList(from, Math.min(items.size(), from + BOARDS_PER_SLICE))))
        .iterator();
  }

  private Map<String, List<ServerId>> placementOf(List<BoardEntry> slice) {
    var rosters = new LinkedHashMap<String, List<ServerId>>();
    for (BoardEntry board : slice) {
      if (board.founding() == null && !board.isDirectory() && !board.isNotedDeleted()) {
        rosters.put(
            board.name(), sequencerFirst(new Route(board.name(), board.group(), board.roster())));
      }
    }
    if (slice.size() < BOARDS_PER_SLICE) { // This is the last slice.
      resolver.unlistedRoutes().forEach(route -> rosters.put(route.board(), sequencerFirst(route)));
    }
    return rosters;
  }

  private List<ServerId> sequencerFirst(Route route) {
    Board replica = boards.get(route.group());
    if (replica == null) {
      return route.roster().ledBy(router.likelySequencer(route)).servers();
    }
    Roster roster = route.roster().orLater(replica.group().roster());
    ServerId sequencer = replica.group().sequencer();
    return (sequencer == null ? roster : roster.ledBy(sequencer)).servers();
  }

  private List<Service.ReplicaInfo> describe(List<Board> slice) {
    var replicas = new ArrayList<Service.ReplicaInfo>();
    for (Board replica : slice) {
      Group group = replica.group();
      BoardEntry board = mirror.directory().boardOf(group.id());
      // A replica that is still empty does not know its own name.
      String name = board != null ? board.name() : replica.name();
      if ((board != null ? !board.isDirectory() : isClients(replica))
          && !mirror.directory().isOrphan(group.id())
          && replica.equals(boards.get(group.id()))) {
        group.deliverDeferred();
        replicas.add(
            new Service.ReplicaInfo(
                name,
                group.view().number(),
                group.view().members().stream().map(Member::server).toList(),
                group.sequencer(),
                replica.seq(),
                replica.hash(),
                replica.pending().size(),
                statusOf(replica, board).name().toLowerCase(Locale.ROOT),
                replica.memoryBytes()));
      }
    }
    return replicas;
  }

  /**
   * Returns the status to report, which is "catching up" until the board is known to be founded. A
   * replica that has not delivered the board's first message has no meaningful hash. Also, an
   * incomplete founding may be abandoned, and the name given to another group with different views.
   */
  private static Group.Status statusOf(Board replica, @Nullable BoardEntry board) {
    boolean isFounded = replica.hasAppliedEdits() || (board != null && board.founding() == null);
    return replica.isCreated() && isFounded ? replica.group().status() : Group.Status.CATCHING_UP;
  }

  private static boolean isClients(Board replica) {
    return replica.isCreated() && !replica.group().id().equals(DirectoryApp.GROUP);
  }

  long cluster() {
    return mirror.directory().cluster();
  }

  boolean isRestored() {
    return mirror.directory().isRestored();
  }

  int format() {
    return mirror.directory().format();
  }

  boolean hasFormat(int format) {
    return mirror.directory().format() >= format;
  }
}
