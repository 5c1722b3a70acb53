package tessera.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
import tessera.directory.Mirror;
import tessera.directory.Seat;
import tessera.group.Roster;
import tessera.routing.Concierge;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.runtime.Clock;

/**
 * Keeps the mirror fed. The servers form a tree by their numbers: the first few watch the
 * directory's replicas, and each of the others its parent's mirror. A source that fails is shunned
 * for a while, in favour of the next one up.
 */
public final class Upstream implements Mirror.Listener {
  /** So many servers are fed by the directory itself: four for each of three replicas. */
  static final int ROOTS = 12;

  static final int FAN_OUT = 4;

  private static final long WATCH_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long SHUN_MIRROR_NANOS = SECONDS.toNanos(10);
  private static final long SHUN_REPLICAS_NANOS = SECONDS.toNanos(1);

  private final ServerId self;
  private final Seeds seeds;
  private final Router router;
  private final Mirror mirror;
  private final Clock clock;
  private final Clock.Timer chooser;
  private final Counter resyncs;

  /** Until when. Only the present sources are kept. */
  private final Map<Route, Long> shunned = new HashMap<>();

  private Service.@Nullable Watch watch;
  private @Nullable Route watched;
  private int replicasShunned;

  public Upstream(
      ServerId self, Seeds seeds, Router router, Mirror mirror, Clock clock, Metrics metrics) {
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
    if (watched != null && watched.group().equals(Concierge.GROUP)) {
      shun(watched);
    }
  }

  @Override
  public void onSeatChanged(Seat seat) {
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

  /** The best first. */
  private List<Route> sources() {
    Directory directory = mirror.directory();
    var sources = new ArrayList<Route>();
    Seat own = directory.seat(self);
    if (own == null && directory.cluster() != 0 && !directory.roster().contains(self)) {
      sources.addAll(newcomersSources(directory));
    }
    int number = own == null || directory.roster().contains(self) ? 0 : own.number();
    while (number >= ROOTS) {
      number = (number - ROOTS) / FAN_OUT;
      Seat ancestor = directory.seatNumbered(number);
      if (ancestor != null && !ancestor.isDown()) {
        sources.add(mirrorsOf(List.of(ancestor.id())));
      }
    }
    sources.add(route());
    // The directory may have left the seeds, and even every server that an old mirror knows it on.
    // Those may be the seeds themselves. They take turns, since one of them may be as far behind.
    var guides = new ArrayList<>(seeds.answered().servers());
    guides.remove(self);
    Collections.rotate(guides, replicasShunned);
    if (!guides.isEmpty()) {
      sources.add(mirrorsOf(guides));
    }
    return sources;
  }

  /**
   * For a server that has no place in the tree yet. Thousands may start together, and a replica
   * serves each that falls behind from its disk, where a mirror does so from memory. So they spread
   * over the servers that came before them, moving on each time that those have doubled.
   */
  private List<Route> newcomersSources(Directory directory) {
    Route members = mirrorsOf(directory.roster().servers());
    int choices = Integer.highestOneBit(directory.seats().size());
    Seat elder =
        choices < ROOTS
            ? null
            : directory.seatNumbered(Math.floorMod(self.name().hashCode(), choices));
    return elder == null || elder.isDown()
        ? List.of(members)
        : List.of(mirrorsOf(List.of(elder.id())), members);
  }

  private static Route mirrorsOf(List<ServerId> servers) {
    return new Route(DirectoryApp.NAME, Concierge.GROUP, new Roster(servers));
  }

  private void choose() {
    List<Route> sources = sources();
    shunned.entrySet().removeIf(entry -> entry.getValue() <= clock.nanos());
    shunned.keySet().retainAll(sources);
    shunned.values().forEach(untilNanos -> chooser.setWithin(untilNanos - clock.nanos()));
    if (mirror.seq() == 0) {
      chooser.setWithin(RETRY_NANOS); // More seeds may answer.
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
    OptionalLong after =
        mirror.seq() == 0 || mirror.needsSnapshot()
            ? OptionalLong.empty()
            : OptionalLong.of(mirror.seq());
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
    boolean isMirror = source.group().equals(Concierge.GROUP) && mirror.seq() > 0;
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
