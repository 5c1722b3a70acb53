package tessera.sim.world;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.node.Node;
import tessera.node.NodeConfig;
import tessera.runtime.Network;
import tessera.sim.check.HonestErrors;

/** One machine: a disk and a wall clock, and at most one process at a time. */
public final class SimulatedServer {
  private final World world;
  private final NodeConfig config;
  private final Network network;
  private final SimulatedDisk disk;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<String, Long> countsOfPastLives = new TreeMap<>();
  private @Nullable SimulatedProcess life;
  private @Nullable SimulatedShutdown stop;
  private int lives;
  private long clockOffsetMillis;
  private boolean diskStalled;

  @SuppressWarnings("NullAway") // The network only keeps the reference until a datagram is sent.
  public SimulatedServer(World world, NodeConfig config, SimulatedNetwork network) {
    this.world = world;
    this.config = config;
    this.disk = new SimulatedDisk(world.newRandom(), world::after, config.log());
    this.network = network.connect(this);
  }

  public ServerId id() {
    return config.name();
  }

  Address address() {
    return config.advertised();
  }

  public SimulatedDisk disk() {
    return disk;
  }

  public boolean isUp() {
    return life != null;
  }

  /** Whether it is up, and neither it nor its disk is held still. */
  public boolean isRunning() {
    return life != null && !life.isPaused() && !diskStalled;
  }

  /** Does nothing to a server that is up. */
  public void start() {
    if (life == null) {
      lives++;
      if (disk.isDamaged()) {
        world.tell(observer -> observer.onDiskSpoiled(id()));
        world.tell(observer -> observer.onDiskDamaged(id()));
      }
      world.fault("start " + id());
      world.tell(observer -> observer.onStarted(id(), lives));
      TraceLogging.during(
          () -> life = new SimulatedProcess(world, this, lives, config, network),
          line -> world.trace().note(() -> id() + " logs " + line));
    }
  }

  /** Cuts the power, if it is on: writes under way are dropped or torn. */
  public void crash() {
    if (life == null) {
      return;
    }
    world.fault("crash " + id());
    addCounts(life, countsOfPastLives);
    life.end();
    life = null;
    stop = null;
    disk.crash();
    world.tell(observer -> observer.onCrashed(id()));
    List.copyOf(connections).forEach(Connection::onServerCrashed);
  }

  /**
   * SIGTERM. The process ends by itself when it has handed over, unless it crashes first.
   *
   * @param noticeNanos how long it goes on taking connections
   */
  public void terminate(long noticeNanos, Runnable onExit) {
    SimulatedProcess leaving = life;
    if (leaving == null || isTerminating()) {
      return;
    }
    world.fault("terminate " + id());
    Runnable exit =
        () -> {
          if (leaving.equals(life)) {
            crash();
            onExit.run();
          }
        };
    stop = new SimulatedShutdown(world, leaving, connections, exit);
    stop.begin(noticeNanos);
  }

  /** Whether its process has had SIGTERM, and has yet to end. */
  public boolean isTerminating() {
    return stop != null;
  }

  public void pause() {
    if (life != null && !life.isPaused()) {
      world.fault("pause " + id());
      life.pause();
      world.tell(observer -> observer.onPaused(id()));
    }
  }

  /** A pause of the whole machine, in which its monotonic clock stands still. */
  public void suspend() {
    if (life != null && !life.isPaused()) {
      pause();
      world.fault("stop the monotonic clock of " + id());
      life.stopClock();
    }
  }

  public void resume() {
    if (life != null && life.isPaused()) {
      world.fault("resume " + id());
      world.tell(observer -> observer.onResumed(id()));
      life.resume();
    }
  }

  public void stallDisk(boolean stalled) {
    if (stalled != diskStalled) {
      world.fault((stalled ? "stall" : "free") + " the disk of " + id());
      diskStalled = stalled;
      disk.stall(stalled);
    }
  }

  public void fillDisk(boolean full) {
    world.fault((full ? "fill" : "make room on") + " the disk of " + id());
    disk.setFull(full);
  }

  /** Crashes it, and empties its disk. */
  public void wipe() {
    crash();
    world.fault("wipe " + id());
    disk.wipe();
    world.tell(observer -> observer.onDiskSpoiled(id()));
  }

  /** Crashes it, and puts back what its disk held earlier. */
  public void restoreDisk(SimulatedDisk.Image image) {
    crash();
    world.fault("give " + id() + " an old disk");
    disk.restore(image);
    world.tell(observer -> observer.onDiskSpoiled(id()));
  }

  public long wallMillis() {
    return HonestErrors.EPOCH_MILLIS + world.nanos() / MILLIS + clockOffsetMillis;
  }

  /** Sets how far its wall clock is ahead of the simulation's. */
  public void setClock(long offsetMillis) {
    if (offsetMillis != clockOffsetMillis) {
      world.fault("set the clock of " + id() + " off by " + offsetMillis + " ms");
      clockOffsetMillis = offsetMillis;
      world.tell(observer -> observer.onClockSet(id(), offsetMillis));
    }
  }

  /** Moves the monotonic clock of its process on, if there is one. */
  public void lapse(long nanos) {
    if (life != null) {
      life.lapse(nanos);
    }
  }

  /**
   * A client's connection, unless the server is down or closing. {@code onLost} runs if it crashes.
   */
  public Optional<Connection> connect(Runnable onLost) {
    return Optional.ofNullable(life)
        .filter(unused -> stop == null || stop.isListening())
        .map(current -> new Connection(world, id(), current, connections, onLost));
  }

  public Optional<ObservedReplica> replica(GroupId group) {
    return Optional.ofNullable(life).map(current -> current.replica(group));
  }

  /** Of whatever group, wanted or not. None if it is down. */
  public List<ObservedReplica> replicas() {
    return life == null ? List.of() : life.replicas();
  }

  /** For looking inside a server that is up. Requests go through {@link #connect}. */
  public Service service() {
    return node().service();
  }

  /** The servers that it lists without asking another. */
  public List<Service.ServerInfo> listedServers() {
    var listed = new ArrayList<Service.ServerInfo>();
    service().servers(listed::addAll, unused -> {});
    return listed;
  }

  /** The slices of the placement that it lists without asking another. */
  public Iterator<Map<String, List<ServerId>>> placement() {
    var slices = new ArrayList<Map<String, List<ServerId>>>();
    service().placement(all -> all.forEachRemaining(slices::add), unused -> {});
    return slices.iterator();
  }

  /** One of the present life's metrics; 0 if it is down, or has not mentioned that one. */
  public long metric(String name) {
    if (life != null) {
      for (Metrics.Metric metric : life.node().metrics().all()) {
        if (metric.name().equals(name)) {
          return metric.value().getAsLong();
        }
      }
    }
    return 0;
  }

  /** How often the present life has taken a rare path. Cheap enough to ask after every event. */
  public long count(RarePath path) {
    return life == null ? 0 : life.node().metrics().counter(path.counter(), "").value();
  }

  /** Adds up every counter, over all its lives. */
  public void addCountsTo(Map<String, Long> totals) {
    countsOfPastLives.forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (life != null) {
      addCounts(life, totals);
    }
  }

  void onDatagram(Address from, byte[] datagram) {
    if (life != null) {
      life.onDatagram(from, datagram);
    }
  }

  private Node node() {
    return requireNonNull(life, "the server is down").node();
  }

  private static void addCounts(SimulatedProcess life, Map<String, Long> totals) {
    for (Metrics.Metric metric : life.node().metrics().all()) {
      if (metric.name().endsWith("_total")) {
        totals.merge(metric.name(), metric.value().getAsLong(), Long::sum);
      }
    }
  }

  /** Runs the action in a turn of the running server, as an operator's command would be. */
  public void inNextTurn(Runnable action) {
    requireNonNull(life).post(action);
  }
}
