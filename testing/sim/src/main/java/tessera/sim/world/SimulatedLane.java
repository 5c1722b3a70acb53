package tessera.sim.world;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.admission.BatchingPolicy;
import tessera.api.ServerHeap;
import tessera.api.StallDetector;
import tessera.base.Address;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.group.GroupNode;
import tessera.group.api.Application;
import tessera.group.api.ApplicationFactory;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.GroupSettings;
import tessera.group.api.Roster;
import tessera.log.UnreadableLogException;
import tessera.node.Lane;
import tessera.node.NodeConfig;
import tessera.runtime.Clock;
import tessera.runtime.Network;
import tessera.sim.check.ReplicaId;
import tessera.sim.check.Violation;

/**
 * One lane of a process, from its start to its crash: a production {@link Lane}, driven one
 * event-loop turn at a time, as the real runtime drives it. A turn takes simulated time, so inputs
 * that arrive during it are batched into the next.
 */
final class SimulatedLane {
  /** A processor that needs this long for a datagram is saturated by 500 a second. */
  private static final long SLOW_DATAGRAM_NANOS = 2_000_000;

  private static final long LONGEST_TURN_NANOS = 40 * MICROS;

  /** Models a socket buffer, which drops datagrams when it is full. */
  private static final int MAX_WAITING_DATAGRAMS = 512;

  private final World world;
  private final ServerId id;
  private final SimulatedDisk storage;
  private final int number;
  private final RandomGenerator random;
  private final ObservedDisk disk;
  private final Map<GroupId, ObservedReplica> replicas = new LinkedHashMap<>();
  private final List<Runnable> inbox = new ArrayList<>();
  private final List<Runnable> datagrams = new ArrayList<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private final Map<String, Long> tracedCounts = new HashMap<>();

  /** Reports of erased replicas, which are held back until the disk has caught up. */
  private final List<Runnable> erasures = new ArrayList<>();

  private final Lane node;
  private final StallDetector stalls;
  private final BatchingPolicy batching;
  private SimulatedServer server;
  private long startNanos;
  private long lapsedNanos;
  private long busyUntilNanos;
  private long timerNanos;
  private long wakeNanos = Clock.NEVER;
  private long clockStoppedNanos = Clock.NEVER;
  private boolean paused;
  private boolean datagramsWait;
  private boolean ended;

  SimulatedLane(
      World world,
      SimulatedServer server,
      int number,
      NodeConfig config,
      ServerHeap heap,
      Network network) {
    this.world = world;
    this.server = server;
    this.id = config.name();
    this.storage = server.folder().disk(id.lane());
    this.number = number;
    this.random = world.newRandom();
    this.startNanos = world.nanos();
    this.disk = new ObservedDisk(world, id, storage, this::post, server.folder()::onFrontOpen);
    var stack =
        new GroupNode(
            config.forGroupNode().on(server.build()),
            network,
            disk,
            world.newRandom(),
            server.wallMillis(),
            this::onFatal);
    server.onStarting(stack.clock());
    stack.format().addListener(() -> world.builds().onRaised(id, stack.format().number()));
    this.node =
        new Lane(config, stack, storage.openArchive(stack, this::post), heap, this::observe);
    // With small settings, every second server has a slow processor, and so batches its datagrams.
    boolean isSlow =
        config.groups().equals(GroupSettings.small()) && config.name().name().charAt(0) % 2 == 0;
    Metrics metrics = node.metrics();
    this.batching =
        new BatchingPolicy(
            1, () -> isSlow ? metrics.value("datagrams_sent_total") * SLOW_DATAGRAM_NANOS : 0);
    this.stalls = new StallDetector(StallDetector.MAX_WAIT_MILLIS, 0, server.wallMillis());
    disk.onRecovered();
    wakeAt(startNanos);
    tickLater();
  }

  /** The gateway's threads tick on their own, and so cause no turn. */
  private void tickLater() {
    world.after(
        StallDetector.TICK_MILLIS * MILLIS,
        () -> {
          if (!ended) {
            if (!paused) {
              stalls.tick(world.nanos() - startNanos, server.wallMillis(), false);
            }
            tickLater();
          }
        });
  }

  /**
   * Returns the timestamp for an edit without {@code at} that is read now. Its connection counts as
   * just accepted, which is the case in which a gateway has the least information.
   */
  OptionalLong stamp() {
    return stalls.newStamper().stamp(world.nanos() - startNanos, server.wallMillis());
  }

  /** Returns the time as the gateway counts it, for which lapses are real too. */
  long gatewayNanos() {
    return world.nanos() + lapsedNanos;
  }

  Lane node() {
    return node;
  }

  /** Returns a metric, or 0 if the node has not registered it. */
  long metric(String name) {
    for (Metrics.Metric metric : node.metrics().all()) {
      if (metric.name().equals(name)) {
        return metric.value().getAsLong();
      }
    }
    return 0;
  }

  long count(RarePath path) {
    return node.metrics().counter(path.counter(), "").value();
  }

  boolean holds(String board) {
    return replicas.values().stream().anyMatch(replica -> replica.isOf(board));
  }

  @Nullable ObservedReplica replica(GroupId group) {
    return replicas.get(group);
  }

  List<ObservedReplica> replicas() {
    return List.copyOf(replicas.values());
  }

  /** Queues the input for the next turn. */
  void post(Runnable input) {
    if (!ended) {
      inbox.add(input);
      proceed();
    }
  }

  void onDatagram(Address from, byte[] datagram) {
    if (datagrams.size() < MAX_WAITING_DATAGRAMS) {
      datagrams.add(() -> node.stack().onDatagram(from, datagram));
      proceed();
    }
  }

  /** Makes the output visible when this turn ends, like a gateway's writes. */
  void emit(Runnable output) {
    outbox.add(output);
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  /** Its monotonic clock stands still until it is resumed. */
  void stopClock() {
    clockStoppedNanos = world.nanos();
  }

  /** Resumes the process. It may serve its clients before it reads its peers' messages. */
  void resume() {
    paused = false;
    if (clockStoppedNanos != Clock.NEVER) {
      startNanos += world.nanos() - clockStoppedNanos;
      clockStoppedNanos = Clock.NEVER;
    }
    datagramsWait = random.nextBoolean();
    wakeAt(world.nanos());
  }

  /** Advances the process's monotonic clock. */
  void lapse(long nanos) {
    lapsedNanos += nanos;
    if (clockStoppedNanos == Clock.NEVER) {
      startNanos -= nanos;
    }
    post(() -> {});
  }

  /** Hands the process to the object that stands for its machine once its server is replaced. */
  void leaveBehindOn(SimulatedServer former) {
    server = former;
    disk.onReplaced();
  }

  void end() {
    ended = true;
  }

  private void proceed() {
    if (ended || paused) {
      return;
    }
    long dueNanos =
        inbox.isEmpty() && datagrams.isEmpty()
            ? Math.max(timerNanos, busyUntilNanos)
            : busyUntilNanos;
    if (dueNanos > world.nanos()) {
      wakeAt(dueNanos);
    } else if (world.trace().isOn()) {
      TraceLogging.during(
          this::turn, line -> world.trace().note(() -> id.name() + " logs " + line));
      traceCounts();
    } else {
      turn();
    }
  }

  private void turn() {
    busyUntilNanos = world.nanos() + 1 + random.nextLong(LONGEST_TURN_NANOS);
    try {
      node.stack().advance(world.nanos() - startNanos, server.wallMillis());
      if (!datagramsWait) {
        drain(datagrams);
      }
      datagramsWait = false;
      drain(inbox);
      batching.onTurn(0, 0, 0, node.stack().clock().nanos());
      node.stack().links().setBacklogged(server.isBacklogged());
      node.stack().links().setGap(batching.linkGapNanos());
      long wantedNanos = node.stack().endTurn();
      timerNanos = wantedNanos == Clock.NEVER ? Clock.NEVER : startNanos + wantedNanos;
    } catch (Violation violation) {
      throw violation;
    } catch (RuntimeException | AssertionError e) {
      // On a sound disk, an entry that cannot be read back is a bug that a restart would hide.
      if (e instanceof UnreadableLogException
          && storage.isDamaged()
          && metric("log_read_failures_total") > 0) {
        restartAsASupervisorWould();
        return;
      }
      throw new AssertionError("server " + id.name() + " stopped: " + e, e);
    }
    // A log that is deferring writes leaves the disk idle while changes are still unwritten, and so
    // does a server that has stopped itself in this turn.
    boolean isAllSynced =
        disk.isIdle()
            && node.metrics().counter("log_changes_held_back", "").value() == 0
            && !node.stack().isStopped();
    replicas.values().forEach(replica -> replica.onTurnEnded(isAllSynced));
    if (!erasures.isEmpty() && isAllSynced && metric("log_disk_full") == 0) {
      drain(erasures);
    }
    if (replicas.values().stream().anyMatch(ObservedReplica::isDiverged)) {
      long outvoted = count(RarePath.REPLICAS_DIVERGED);
      world.tell(observer -> observer.onOutvoted(id, outvoted));
    }
    if (server.isReplaced()) {
      outbox.clear(); // Its clients have given it up too.
    }
    drain(outbox);
    world.tell(observer -> observer.onTurnEnded(id));
    wakeAt(datagrams.isEmpty() ? Math.max(timerNanos, busyUntilNanos) : busyUntilNanos);
  }

  private void restartAsASupervisorWould() {
    ended = true;
    world.after(
        0,
        () -> {
          server.crash();
          server.start();
        });
  }

  private static void drain(List<Runnable> actions) {
    for (int i = 0; i < actions.size(); i++) {
      actions.get(i).run();
    }
    actions.clear();
  }

  private void wakeAt(long nanos) {
    if (nanos < wakeNanos) {
      wakeNanos = nanos;
      world.after(
          nanos - world.nanos(),
          () -> {
            if (wakeNanos == nanos) {
              wakeNanos = Clock.NEVER;
              proceed();
            }
          });
    }
  }

  private void traceCounts() {
    for (RarePath path : RarePath.values()) {
      long count = count(path);
      if (count != requireNonNullElse(tracedCounts.put(path.counter(), count), 0L)) {
        world.trace().note(() -> id.name() + " counts " + path.counter() + " " + count);
      }
    }
  }

  private ApplicationFactory observe(ApplicationFactory applicationFactory) {
    return new ApplicationFactory() {
      @Override
      public boolean admits(GroupId id) {
        return applicationFactory.admits(id);
      }

      @Override
      public boolean mayReserveServers(GroupId id) {
        return applicationFactory.mayReserveServers(id);
      }

      @Override
      public Application open(Group group) {
        return observe(group, applicationFactory);
      }

      @Override
      public int prefetch(Application[] applications, byte[][] messages, int count) {
        var boards = new Application[count];
        Arrays.setAll(boards, i -> ((ObservedReplica) applications[i]).board());
        return applicationFactory.prefetch(boards, messages, count);
      }

      @Override
      public void onRetired(GroupId id) {
        onErased(requireNonNull(replicas.remove(id)), !applicationFactory.admits(id));
        applicationFactory.onRetired(id);
      }
    };
  }

  private Application observe(Group group, ApplicationFactory applicationFactory) {
    var copy = new ReplicaId(id, number, group.id(), group.roster());
    var observed = new ObservedGroup(world, copy, group);
    var replica =
        new ObservedReplica(world, copy, observed, (Board) applicationFactory.open(observed));
    replicas.put(group.id(), replica);
    world.tell(observer -> observer.onOpened(copy));
    return replica;
  }

  private void onErased(ObservedReplica replica, boolean isDissolved) {
    Roster roster = replica.group().roster();
    if (!isDissolved) {
      replica.tellAwaitedEra();
      world.tell(observer -> observer.onRetired(replica.copy(), roster));
    }
    long epoch = isDissolved ? Long.MAX_VALUE : roster.epoch();
    erasures.add(() -> world.tell(observer -> observer.onRemembers(replica.copy(), epoch)));
  }

  private void onFatal(String line) {
    if (line.startsWith("the cluster has finalized")
        && server.build().equals(world.builds().older())) {
      world.after(0, () -> server.onOutdated(this, line));
      return;
    }
    if (!line.startsWith("another server") || !server.mayHaveRival()) {
      throw new Violation("no simulated fault is fatal", id.name() + " gave up: " + line);
    }
    world.after(0, () -> server.onStoppedItself(this, line));
  }
}
