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
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.runtime.Clock;

/**
 * Keeps the mirror fed. The keepers form a tree by their numbers: the first few watch the
 * directory's replicas, and each of the others its parent's mirror. Every other server draws its
 * excerpt from one keeper. A source that fails is shunned for a while, in favour of the next.
 */
public final class MirrorSubscriber implements DirectoryMirror.Listener {
  /** So many servers are fed by the directory itself: four for each of three replicas. */
  static final int ROOTS = 12;

  static final int FAN_OUT = 4;

  /** In this zone, and again in the others. All must be tried before the first is forgiven. */
  private static final int KEEPERS_TRIED = 3;

  private static final long WATCH_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long SHUN_MIRROR_NANOS = SECONDS.toNanos(10);
  private static final long SHUN_REPLICAS_NANOS = SECONDS.toNanos(1);

  private final ServerId self;
  private final SeedList seeds;
  private final Router router;
  private final DirectoryMirror mirror;
  private final Clock clock;
  private final Clock.Timer chooser;
  private final Counter resyncs;

  /** Until when. Only the present sources are kept. */
  private final Map<Route, Long> shunned = new HashMap<>();

  private Service.@Nullable Watch watch;
  private @Nullable Route watched;
  private int replicasShunned;

  public MirrorSubscriber(
      ServerId self,
      SeedList seeds,
      Router router,
      DirectoryMirror mirror,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.seeds = seeds;
    this.router = router;
    this.mirror = mirror;
    this.clock = clock;
    this.chooser = clock.timer(this::choose);
    this.resyncs =
        metrics.counter("mirror_resyncs_total", "Times the mirror disagreed with the directory");
    mirror.addListener(this);
    chooser.setAfter(0);
  }

  /**
   * The way to the directory. Until the cluster is known, it has the seeds that have answered. It
   * ends with the newcomers: one may be in already, and the only survivor to whom that can be told.
   */
  Route route() {
    BoardEntry own = mirror.directory().boardOf(DirectoryApp.GROUP);
    Roster roster =
        own == null
            ? seeds.answered()
            : new Roster(own.roster().epoch(), own.involved(), own.roster().isDecreed());
    return new Route(DirectoryApp.NAME, DirectoryApp.GROUP, roster);
  }

  /** The source answers, but is itself behind, or cut off from the directory. */
  void onLagging() {
    if (watched != null && !watched.group().equals(DirectoryApp.GROUP)) {
      shun(watched);
    }
  }

  @Override
  public void onSeatChanged(FleetPosition seat) {
    chooser.setWithin(RETRY_NANOS);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.isDirectory()) {
      chooser.setWithin(0);
    }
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
   * The keepers that are not known to be down, in an order of this server's own (rendezvous
   * hashing), so that they share the work evenly and few servers move when one comes or goes.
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
    FleetPosition seat = mirror.directory().seat(server);
    return seat != null && !seat.isDown();
  }

  private boolean isInOwnZone(ServerId server) {
    FleetPosition seat = mirror.directory().seat(server);
    return seat != null && seat.server().zone().equals(seeds.ownZone());
  }

  /** The best first. */
  private List<Route> sources() {
    // A seed keeps the whole, for a server whose old mirror knows no keeper that is left.
    boolean isKeeper = mirror.isKeeper(self) || seeds.includeThisServer();
    var sources = new ArrayList<>(isKeeper ? ancestors() : excerpters());
    sources.add(isKeeper ? route() : excerptFrom(route().roster().servers()));
    // The directory may have left the seeds, and even every server that an old mirror knows it on.
    // Those may be the seeds themselves. They take turns, since one of them may be as far behind.
    var guides = new ArrayList<>(seeds.answered().servers());
    guides.remove(self);
    Collections.rotate(guides, replicasShunned);
    if (!guides.isEmpty()) {
      sources.add(isKeeper ? mirrorsOf(guides) : excerptFrom(guides));
    }
    return sources;
  }

  /**
   * A server that has no place in the tree yet follows the mirrors of the directory's members.
   * Thousands may start together, and a replica serves each that falls behind from its disk.
   */
  private List<Route> ancestors() {
    Directory directory = mirror.directory();
    if (directory.cluster() == 0 || directory.roster().contains(self)) {
      return List.of();
    } else if (directory.seat(self) == null) {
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

  /** Those of its own zone first: they are near, and another zone's loss then goes unnoticed. */
  private List<Route> excerpters() {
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
    List<Route> sources = sources();
    shunned.entrySet().removeIf(entry -> entry.getValue() <= clock.nanos());
    shunned.keySet().retainAll(sources);
    shunned.values().forEach(untilNanos -> chooser.setWithin(untilNanos - clock.nanos()));
    if (mirror.seq() == 0) {
      chooser.setWithin(RETRY_NANOS); // More seeds may answer.
    }
    if (shunned.size() == new HashSet<>(sources).size() && !sources.contains(route())) {
      shunned.clear(); // An excerpt has no last resort, and goes round its sources again.
    }
    Route best =
        sources.stream().filter(source -> !shunned.containsKey(source)).findFirst().orElse(route());
    if (!best.equals(watched)) {
      stop();
      start(best);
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
                shun(source);
              }
            },
            event -> {
              if (event instanceof Event.Stalled) {
                shun(source);
              }
              mirror.onEvent(event);
            });
  }

  private void shun(Route source) {
    replicasShunned += source.group().equals(DirectoryApp.GROUP) ? 1 : 0;
    boolean isMirror = !source.group().equals(DirectoryApp.GROUP) && mirror.seq() > 0;
    shunned.put(source, clock.nanos() + (isMirror ? SHUN_MIRROR_NANOS : SHUN_REPLICAS_NANOS));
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
