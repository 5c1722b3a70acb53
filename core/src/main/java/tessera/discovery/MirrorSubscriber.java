package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.liveness.Liveness;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.runtime.Clock;

/**
 * Chooses and watches the source of this server's mirror. The keepers form a tree by their numbers:
 * the first few watch the directory's replicas, and each of the others watches its parent's mirror.
 * Every other server gets an excerpt from one keeper. A source that fails is avoided for a while,
 * and the next one is used.
 */
public final class MirrorSubscriber implements DirectoryMirror.Listener {
  /** This many keepers watch the directory directly: four for each of three replicas. */
  static final int ROOTS = 12;

  static final int FAN_OUT = 4;

  /**
   * How many keepers are tried in this zone, and again in other zones. There must be time to try
   * them all before the first becomes eligible again.
   */
  private static final int KEEPERS_TRIED = 3;

  private static final long WATCH_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long AVOID_MIRROR_NANOS = SECONDS.toNanos(10);
  private static final long AVOID_REPLICAS_NANOS = SECONDS.toNanos(1);

  private final ServerId self;
  private final SeedList seeds;
  private final Router router;
  private final Liveness liveness;
  private final BoardTable boards;
  private final DirectoryMirror mirror;
  private final Clock clock;
  private final Clock.Timer chooser;
  private final Counter resyncs;

  /** The time until which each failed source is avoided. Only current sources have entries. */
  private final Map<Route, Long> avoidedUntil = new HashMap<>();

  private Service.@Nullable Watch watch;
  private @Nullable Route watched;
  private int replicaFailures;

  /** Those of {@link #replicaFailures} that came since the mirror last advanced. */
  private int failuresWithoutProgress;

  public MirrorSubscriber(
      ServerId self,
      SeedList seeds,
      Router router,
      Liveness liveness,
      BoardTable boards,
      DirectoryMirror mirror,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.seeds = seeds;
    this.router = router;
    this.liveness = liveness;
    this.boards = boards;
    this.mirror = mirror;
    this.clock = clock;
    this.chooser = clock.timer(this::choose);
    this.resyncs =
        metrics.counter("mirror_resyncs_total", "Times the mirror disagreed with the directory");
    mirror.addListener(this);
    chooser.setAfter(0);
  }

  /**
   * Returns the route to the directory. Until the cluster is known, it lists the seeds that have
   * answered. Servers that the directory is moving to come last, because one may already be a
   * member, and may be the only survivor that knows it.
   */
  Route route() {
    BoardEntry own = mirror.directory().boardOf(DirectoryApp.GROUP);
    Roster roster =
        own == null
            ? seeds.answered()
            : new Roster(own.roster().epoch(), own.involved(), own.roster().isDecreed());
    return new Route(DirectoryApp.NAME, DirectoryApp.GROUP, roster);
  }

  /**
   * Switches away from a source that responds but is itself behind, or cut off from the directory.
   */
  void onLagging() {
    if (watched != null && !watched.group().equals(DirectoryApp.GROUP)) {
      avoid(watched);
    }
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    chooser.setWithin(RETRY_NANOS);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.isDirectory()) {
      chooser.setWithin(0);
    }
  }

  @Override
  public void onAdvanced(Event event) {
    failuresWithoutProgress = 0;
  }

  @Override
  public void onDisagreement() {
    resyncs.increment();
    stop();
    chooser.setWithin(RETRY_NANOS);
  }

  /** The keeper that feeds this server's excerpt, if one does. */
  List<ServerId> feeders() {
    return watched != null && watched.group().equals(ServerRequestHandler.EXCERPT)
        ? watched.roster().servers()
        : List.of();
  }

  /**
   * Returns the keepers that are not known to be down, ordered by rendezvous hashing. They thus
   * share the work evenly, and few servers switch when a keeper is added or removed.
   */
  List<ServerId> keepers() {
    return Stream.concat(mirror.keepers().stream(), mirror.directory().roster().servers().stream())
        .distinct()
        .filter(keeper -> !keeper.equals(self) && isUp(keeper))
        .sorted(Comparator.comparingLong(this::weightOf))
        .toList();
  }

  private long weightOf(ServerId keeper) {
    return Hashing.xxh3_64().hashLongLongToLong(self.name().hashCode(), keeper.name().hashCode());
  }

  private boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }

  private boolean isInOwnZone(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && position.server().zone().equals(seeds.ownZone());
  }

  /** Returns the possible sources, best first. */
  private List<Route> sources() {
    // A seed keeps the whole directory, to serve servers whose stale mirror lists no remaining
    // keeper.
    boolean isKeeper = mirror.isKeeper(self) || seeds.includeThisServer();
    var sources = new ArrayList<>(isKeeper ? ancestors() : excerptSources());
    sources.add(isKeeper ? route() : excerptFrom(route().roster().servers()));
    List<ServerId> fallbacks = fallbacks(isKeeper);
    if (!fallbacks.isEmpty()) {
      sources.add(isKeeper ? mirrorsOf(fallbacks) : excerptFrom(fallbacks));
    }
    return sources;
  }

  /**
   * Returns the servers whose mirrors are the last resort, for when the directory has moved off
   * every server that a stale mirror lists for it. Those mirrors may be equally stale, so the order
   * rotates, and a keeper that suspects a move alternates between the seeds and a few other
   * keepers.
   */
  private List<ServerId> fallbacks(boolean isKeeper) {
    var otherSeeds = new ArrayList<>(seeds.answered().servers());
    otherSeeds.remove(self);
    var otherKeepers = new ArrayList<ServerId>(isKeeper && mayHaveMoved() ? keepers() : List.of());
    otherKeepers.removeAll(otherSeeds);
    if (otherKeepers.isEmpty()) {
      return rotated(otherSeeds, replicaFailures);
    }
    return failuresWithoutProgress % 2 == 1
        ? rotated(otherSeeds, failuresWithoutProgress / 2)
        : rotated(otherKeepers, failuresWithoutProgress / 2).stream().limit(KEEPERS_TRIED).toList();
  }

  private static List<ServerId> rotated(List<ServerId> servers, int distance) {
    var copy = new ArrayList<>(servers);
    Collections.rotate(copy, distance);
    return copy;
  }

  /**
   * Returns whether the seeds have been tried in vain, and a server that the mirror lists for the
   * directory is up, though it served no watch. If all are silent, then the directory is more
   * likely down or cut off than moved.
   */
  private boolean mayHaveMoved() {
    return failuresWithoutProgress > 1
        && route().roster().servers().stream()
            .anyMatch(
                server ->
                    server.equals(self)
                        ? boards.get(DirectoryApp.GROUP) == null
                        : liveness.verdict(server) == Liveness.Verdict.ALIVE);
  }

  /**
   * Returns this keeper's live ancestors in the tree. A server that has not registered yet follows
   * the mirrors of the directory's members instead of their replicas, because thousands may start
   * together, and a replica reads from disk for each watcher that falls behind.
   */
  private List<Route> ancestors() {
    Directory directory = mirror.directory();
    if (directory.cluster() == 0 || directory.roster().contains(self)) {
      return List.of();
    } else if (directory.position(self) == null) {
      return List.of(mirrorsOf(directory.roster().servers()));
    }
    var ancestors = new ArrayList<Route>();
    for (int place = mirror.keepers().indexOf(self); place >= ROOTS; ) {
      place = (place - ROOTS) / FAN_OUT;
      if (isUp(mirror.keepers().get(place))) {
        ancestors.add(mirrorsOf(List.of(mirror.keepers().get(place))));
      }
    }
    return ancestors;
  }

  /**
   * Returns the keepers to ask for an excerpt. Those in this zone come first, because they are near
   * and are unaffected by the loss of another zone.
   */
  private List<Route> excerptSources() {
    List<ServerId> keepers = keepers();
    return Stream.concat(
            keepers.stream().filter(this::isInOwnZone).limit(KEEPERS_TRIED),
            keepers.stream().filter(keeper -> !isInOwnZone(keeper)).limit(KEEPERS_TRIED))
        .map(keeper -> excerptFrom(List.of(keeper)))
        .toList();
  }

  private static Route excerptFrom(List<ServerId> servers) {
    return new Route(DirectoryApp.NAME, ServerRequestHandler.EXCERPT, new Roster(servers));
  }

  private static Route mirrorsOf(List<ServerId> servers) {
    return new Route(DirectoryApp.NAME, ServerRequestHandler.GROUP, new Roster(servers));
  }

  private void choose() {
    if (watched == null) {
      copyOwnReplica();
    }
    List<Route> sources = sources();
    avoidedUntil.entrySet().removeIf(entry -> entry.getValue() <= clock.nanos());
    avoidedUntil.keySet().retainAll(sources);
    avoidedUntil.values().forEach(untilNanos -> chooser.setWithin(untilNanos - clock.nanos()));
    if (mirror.seq() == 0) {
      chooser.setWithin(RETRY_NANOS); // More seeds may answer.
    }
    if (avoidedUntil.size() == new HashSet<>(sources).size() && !sources.contains(route())) {
      avoidedUntil.clear(); // An excerpt has no last resort, so start over.
    }
    Route best =
        sources.stream()
            .filter(source -> !avoidedUntil.containsKey(source))
            .findFirst()
            .orElse(route());
    if (!best.equals(watched)) {
      stop();
      start(best);
    }
  }

  /**
   * Brings the mirror up to this server's own replica of the directory, which serves no watch until
   * it has caught up. If the other replicas are lost, it catches up only through {@code
   * accept-loss}, and that command needs a mirror.
   */
  private void copyOwnReplica() {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (replica != null
        && replica.group().status() == Group.Status.CATCHING_UP
        && replica.seq() > mirror.seq()
        && !replica.awaitsEra()
        && replica.show() instanceof Answer.Found found) {
      mirror.onEvent(found.snapshot());
    }
  }

  private void start(Route source) {
    watched = source;
    boolean mayResume =
        source.group().equals(ServerRequestHandler.EXCERPT)
            || (mirror.seq() > 0 && mirror.isWhole() && !mirror.needsSnapshot());
    OptionalLong after = mayResume ? OptionalLong.of(mirror.seq()) : OptionalLong.empty();
    watch =
        router.watch(
            source,
            same -> same,
            after,
            clock.nanos() + WATCH_NANOS,
            answer -> {
              if (!(answer instanceof Answer.Watching)) {
                watched = null;
                avoid(source);
              }
            },
            event -> {
              if (event instanceof Event.Stalled) {
                avoid(source);
              }
              mirror.onEvent(event);
            });
  }

  private void avoid(Route source) {
    if (source.group().equals(DirectoryApp.GROUP)) {
      replicaFailures++;
      failuresWithoutProgress++;
    }
    boolean isMirror = !source.group().equals(DirectoryApp.GROUP) && mirror.seq() > 0;
    avoidedUntil.put(
        source, clock.nanos() + (isMirror ? AVOID_MIRROR_NANOS : AVOID_REPLICAS_NANOS));
    chooser.setWithin(RETRY_NANOS);
  }

  private void stop() {
    if (watch != null) {
      watch.cancel();
    }
    watch = null;
    watched = null;
  }
}
