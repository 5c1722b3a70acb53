package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Report;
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
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/**
 * Chooses and watches the source of this server's mirror, which is its parent in the {@link
 * KeeperTree}. A root watches the directory's replicas, any other keeper watches its parent's
 * mirror, and a leaf gets an excerpt. A source that fails is avoided for a while, and the next one
 * is used. A server with an empty mirror first asks a seed where to go. A lane other than 0 only
 * ever watches lane 0, so all lanes of a server follow one directory.
 */
public final class MirrorSubscriber implements DirectoryMirror.Listener {
  /** How many other keepers are tried at a time, when the directory may have moved. */
  private static final int KEEPERS_TRIED = 3;

  private static final long WATCH_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);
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
  private final KeeperTree tree;
  private final AddressDistributor addresses;
  private final JoinClient joinClient;
  private final Backoff backoff;
  private final RandomGenerator random;
  private final LastResortDelay lastResortDelay;

  /** The time until which each failed source is avoided. Only current sources have entries. */
  private final Map<Route, Long> avoidedUntil = new HashMap<>();

  private Service.@Nullable Watch watch;
  private @Nullable Route watched;

  /** The latest source that accepted a watch, unless it has failed since. */
  private @Nullable Route working;

  private boolean isStalled;
  private int replicaFailures;

  /** Those of {@link #replicaFailures} that came since the mirror last advanced. */
  private int failuresWithoutProgress;

  /** No source is tried before this time, because the last one failed. */
  private long pausedUntilNanos;

  /** The sources that a seed has named for an empty mirror, and that have not failed yet. */
  private final List<Route> introduced = new ArrayList<>();

  /** Where the directory is said to be in a later era than the mirror's, until that begins here. */
  private List<ServerId> movedTo = List.of();

  public MirrorSubscriber(
      ServerId self,
      SeedList seeds,
      Router router,
      Liveness liveness,
      BoardTable boards,
      DirectoryMirror mirror,
      AddressDistributor addresses,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    this.self = self;
    this.seeds = seeds;
    this.router = router;
    this.liveness = liveness;
    this.boards = boards;
    this.mirror = mirror;
    this.clock = clock;
    this.tree = new KeeperTree(mirror);
    this.addresses = addresses;
    this.joinClient = new JoinClient(self, seeds, router, clock, random, this::onAdmitted);
    this.backoff = new Backoff(RETRY_NANOS, MAX_RETRY_NANOS);
    this.random = random;
    this.lastResortDelay = new LastResortDelay(seeds, router, clock, random, this::onBypass);
    this.chooser = clock.timer(this::choose);
    this.resyncs =
        metrics.counter("mirror_resyncs_total", "Times the mirror disagreed with the directory");
    mirror.addListener(this);
    chooser.setAfter(0);
    Clock.Timer renewer = clock.timer(this::renewWatch);
    Clock.Timer eraFollower = clock.timer(this::followOwnEra);
    boards.addListener(
        replica -> {
          if (replica.group().id().equals(DirectoryApp.GROUP)
              && replica.isCreated()
              && mirror.directory().cluster() == 0) {
            renewer.setWithin(0);
          } else if (isInLaterEra(replica)) {
            eraFollower.setWithin(0);
          }
        });
  }

  /**
   * Lets a founder watch its own replica. A watch that began a moment before that replica was
   * created has gone to another member, and would stay there.
   */
  private void renewWatch() {
    if (route().equals(watched)) {
      stop();
      chooser.setWithin(0);
    }
  }

  private boolean isInLaterEra(Board replica) {
    return replica.group().id().equals(DirectoryApp.GROUP)
        && replica.isCreated()
        && replica.group().status() == Group.Status.MEMBER
        && replica.group().view().roster().era() > mirror.directory().eraNumber();
  }

  /**
   * A survivor takes the recovered directory from its own replica. Its watch would first wait for
   * the lost servers, and the recovery cannot record its id until then.
   */
  private void followOwnEra() {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (replica != null && isInLaterEra(replica) && replica.show() instanceof Answer.Found found) {
      stop();
      pausedUntilNanos = 0;
      avoidedUntil.clear();
      mirror.onEvent(found.snapshot());
      chooser.setWithin(0);
    }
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

  /** A directory that was rebuilt from a mirror is on no server that other mirrors list for it. */
  void onMovedTo(List<ServerId> servers) {
    movedTo = servers.stream().filter(server -> !server.equals(self)).toList();
    chooser.setWithin(RETRY_NANOS);
  }

  @Override
  public void onEraBegun(Directory former) {
    movedTo = List.of();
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

  /** The keeper that feeds this server's excerpt, or that did until a better one was tried. */
  List<ServerId> feeders() {
    Route source = working != null ? working : watched;
    return source != null && source.group().equals(ServerRequestHandler.EXCERPT)
        ? source.roster().servers()
        : List.of();
  }

  /** Returns the keepers that are not known to be down, in the order in which to ask them. */
  List<ServerId> keepers() {
    return tree.keepersFor(self);
  }

  /**
   * Returns the routes by which requests may reach the directory, best first. They lead to this
   * server's parents. Only a keeper, or a server that no parent has fed for a while, goes to the
   * directory itself.
   */
  List<Route> uplinks() {
    var uplinks = new ArrayList<Route>();
    boolean isKeeper = isKeeper();
    for (ServerId parent : isKeeper ? tree.ancestorsOf(self) : parents()) {
      if (isAvailable(mirrorsOf(List.of(parent))) && isAvailable(excerptFrom(List.of(parent)))) {
        uplinks.add(mirrorsOf(List.of(parent)));
      }
    }
    if (uplinks.isEmpty() && mustUseParents()) {
      parents().forEach(parent -> uplinks.add(mirrorsOf(List.of(parent))));
    } else if (isKeeper || uplinks.isEmpty()) {
      uplinks.add(route());
    }
    return uplinks;
  }

  /**
   * Returns whether this server must keep to its parents for now. If there are so few keepers that
   * a member of the directory is among the parents, there is nobody to spare.
   */
  private boolean mustUseParents() {
    if (isKeeper() || lastResortDelay.isOver(clock.nanos())) {
      return false;
    }
    List<ServerId> parents = parents();
    return !parents.isEmpty() && parents.stream().noneMatch(mirror.directory().roster()::contains);
  }

  private boolean isAvailable(Route source) {
    return avoidedUntil.getOrDefault(source, 0L) <= clock.nanos();
  }

  /**
   * A seed keeps the whole directory, to serve servers whose stale mirror lists no remaining
   * keeper.
   */
  private boolean isKeeper() {
    return mirror.isKeeper(self) || seeds.includeThisServer();
  }

  private List<ServerId> parents() {
    return lastResortDelay.isBypassing() ? List.of() : tree.parentsOf(self, seeds.ownZone());
  }

  private void onBypass() {
    introduced.clear();
    chooser.setWithin(0);
  }

  private void onAdmitted(ServerId seed, Answer answer) {
    if (answer instanceof Report.Sites keepers) {
      for (Report.Site keeper : keepers.sites()) {
        addresses.learn(keeper);
        introduced.add(excerptFrom(List.of(keeper.server())));
      }
      if (lastResortDelay.isBypassing()) {
        introduced.clear();
      }
      if (introduced.isEmpty() || lastResortDelay.isOver(clock.nanos())) {
        introduced.add(excerptFrom(List.of(seed)));
      }
    } else {
      introduced.add(mirrorsOf(List.of(seed)));
    }
    chooser.setWithin(0);
  }

  /** Returns the possible sources, best first. */
  private List<Route> sources() {
    if (mustUseParents()) {
      return excerptSources();
    }
    boolean isKeeper = isKeeper();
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
    if (!movedTo.isEmpty() && failuresWithoutProgress % 3 != 2) {
      return movedTo;
    }
    var otherSeeds = new ArrayList<>(seeds.answered().servers());
    otherSeeds.remove(self);
    List<ServerId> known = route().roster().servers();
    List<ServerId> callers =
        seeds.inviters().stream().filter(caller -> !known.contains(caller)).toList();
    // The directory has been where the mirror does not show it, perhaps since the mirror stopped.
    otherSeeds.removeAll(callers);
    otherSeeds.addAll(callers);
    var otherKeepers = new ArrayList<ServerId>(isKeeper && mayHaveMoved() ? keepers() : List.of());
    otherKeepers.removeAll(otherSeeds);
    if (otherKeepers.isEmpty()) {
      return seedsToTry(rotated(otherSeeds, replicaFailures));
    }
    return failuresWithoutProgress % 2 == 1
        ? seedsToTry(rotated(otherSeeds, failuresWithoutProgress / 2))
        : rotated(otherKeepers, failuresWithoutProgress / 2).stream().limit(KEEPERS_TRIED).toList();
  }

  /**
   * A watch prefers a server that is known to be alive, whatever its place in the list. So two
   * stale servers would only ever watch each other, unless each seed in turn is the only choice.
   */
  private List<ServerId> seedsToTry(List<ServerId> inTurn) {
    return mayHaveMoved() ? inTurn.stream().limit(1).toList() : inTurn;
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
    return tree.ancestorsOf(self).stream().map(keeper -> mirrorsOf(List.of(keeper))).toList();
  }

  private List<Route> excerptSources() {
    return parents().stream().map(keeper -> excerptFrom(List.of(keeper))).toList();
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
    if (clock.nanos() < pausedUntilNanos) {
      chooser.setWithin(pausedUntilNanos - clock.nanos());
    } else if (self.lane() > 0) {
      switchTo(excerptFrom(List.of(self.host())));
    } else if (mirror.seq() > 0 || mayFollowSeeds()) {
      chooseSource();
    } else if (introduced.isEmpty()) {
      stop();
      joinClient.start();
      chooser.setWithin(MAX_RETRY_NANOS); // This server may yet turn out to be a seed.
    } else {
      switchTo(introduced.get(0));
    }
  }

  /** A seed with an empty mirror needs no admission, unless it could join the wrong cluster. */
  private boolean mayFollowSeeds() {
    return seeds.includeThisServer()
        && (boards.get(DirectoryApp.GROUP) != null || !seeds.areInDoubt());
  }

  /**
   * Whether a source that no seed has named may fill the empty mirror with this event. The watch
   * may have begun before its server had a session or a cluster, and so before there was any doubt.
   */
  private boolean mayBeginWith(Event event) {
    if (!(event instanceof Event.Snapshot snapshot)
        || self.lane() > 0
        || boards.get(DirectoryApp.GROUP) != null) {
      return true;
    }
    Directory copy = DirectoryMirror.wholeCopyIn(snapshot);
    return copy != null && copy.cluster() != 0 && seeds.agreeOn(copy.cluster());
  }

  private void chooseSource() {
    List<Route> sources = sources();
    avoidedUntil.entrySet().removeIf(entry -> entry.getValue() <= clock.nanos());
    avoidedUntil.keySet().retainAll(sources);
    avoidedUntil.values().forEach(untilNanos -> chooser.setWithin(untilNanos - clock.nanos()));
    if (mirror.seq() == 0) {
      chooser.setWithin(RETRY_NANOS); // More seeds may answer.
    }
    if (avoidedUntil.size() == new HashSet<>(sources).size() && !sources.contains(route())) {
      avoidedUntil.clear(); // An excerpt has no last resort, so start over.
      lastResortDelay.onAllKeepersFailed();
    }
    switchTo(sources.stream().filter(this::isAvailable).findFirst().orElse(route()));
  }

  /**
   * A watch that stays stalled says so only once. It is begun anew when its source is no longer
   * avoided, so that it fails again and the other sources get their turn.
   */
  private void switchTo(Route source) {
    if (!source.equals(watched) || (isStalled && isAvailable(source))) {
      stop();
      start(source);
    }
  }

  /**
   * Brings the mirror up to this server's own replica of the directory, which serves no watch until
   * it has caught up. If the other replicas are lost, it catches up only through {@code
   * accept-loss} or {@code vouch}, and those need a mirror. So an empty one takes even a state that
   * awaits its era, and is corrected when that begins.
   */
  private void copyOwnReplica() {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (replica != null
        && replica.group().status() == Group.Status.CATCHING_UP
        && replica.isCreated()
        && (replica.seq() > mirror.seq() || (replica.seq() == mirror.seq() && !mirror.isWhole()))
        && (mirror.seq() == 0 || !replica.awaitsEra())
        && replica.show() instanceof Answer.Found found) {
      mirror.onEvent(found.snapshot());
    }
  }

  private void start(Route source) {
    watched = source;
    isStalled = false;
    boolean mayResume =
        !mirror.needsSnapshot()
            && (source.group().equals(ServerRequestHandler.EXCERPT)
                || (mirror.seq() > 0 && mirror.isWhole()));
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
                // The members' own mirrors cost nobody else anything, and all the others wait for
                // them.
                if (!route().roster().contains(self)) {
                  pausedUntilNanos = clock.nanos() + backoff.nextWithJitter(random);
                }
                avoid(source);
              } else {
                working = source.equals(watched) ? source : working;
                backoff.reset();
              }
            },
            event -> {
              if (mirror.seq() == 0 && !introduced.contains(source) && !mayBeginWith(event)) {
                stop();
                avoid(source);
                return;
              }
              isStalled = event instanceof Event.Stalled;
              if (isStalled) {
                avoid(source);
              }
              mirror.onEvent(event);
            });
  }

  private void avoid(Route source) {
    working = source.equals(working) ? null : working;
    chooser.setWithin(RETRY_NANOS);
    if (self.lane() > 0) {
      return; // It has no other source.
    }
    lastResortDelay.onFailure(clock.nanos());
    if (introduced.remove(source) && introduced.isEmpty()) {
      lastResortDelay.onAllKeepersFailed();
    }
    if (source.group().equals(DirectoryApp.GROUP)) {
      replicaFailures++;
      failuresWithoutProgress++;
    }
    boolean isMirror = !source.group().equals(DirectoryApp.GROUP) && mirror.seq() > 0;
    avoidedUntil.put(
        source, clock.nanos() + (isMirror ? AVOID_MIRROR_NANOS : AVOID_REPLICAS_NANOS));
  }

  private void stop() {
    watched = null; // A watch that is cancelled early answers as if it had been accepted.
    if (watch != null) {
      watch.cancel();
    }
    watch = null;
  }
}
