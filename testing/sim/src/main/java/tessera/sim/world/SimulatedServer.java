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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.MetricValues;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.base.UnknownFormatException;
import tessera.directory.Directory;
import tessera.group.GroupNode;
import tessera.group.ServerIdentity;
import tessera.group.api.GroupId;
import tessera.group.replica.ReplicaManager;
import tessera.link.NameRegistry;
import tessera.node.Lane;
import tessera.node.NodeConfig;
import tessera.node.NodeService;
import tessera.runtime.Clock;
import tessera.sim.check.HonestErrors;
import tessera.sim.check.Observer;

/**
 * One simulated machine, which has a data folder, a wall clock and at most one process at a time.
 * If it is {@link #replace replaced}, this object stands for the new machine, and another for the
 * old one. A fault strikes all of its lanes, unless it names one.
 */
public final class SimulatedServer {
  private static final long SUPERVISOR_NANOS = 500 * MILLIS;

  private final World world;
  private final SimulatedNetwork network;
  private final boolean isReplaced;
  private final List<SimulatedServer> formerMachines = new ArrayList<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<String, Long> countsOfPastProcesses = new TreeMap<>();
  private NodeConfig config;
  private Build build;
  private SimulatedFolder folder;
  private @Nullable SimulatedProcess process;
  private @Nullable SimulatedShutdown stop;
  private int incarnations;
  private long replayNanos;
  private long clockOffsetMillis;
  private long backloggedUntilNanos;
  private boolean diskStalled;
  private boolean staysBooted;
  private boolean hasHadRival;
  private boolean awaitsSupervisor;
  private @Nullable String lastWords;

  @SuppressWarnings(
      "NullAway") // The network stores the reference, and does not use it until a datagram is sent.
  public SimulatedServer(World world, NodeConfig config, int lanes, SimulatedNetwork network) {
    this.world = world;
    this.config = config;
    this.build = world.builds().older();
    this.folder = new SimulatedFolder(world, config.log(), lanes);
    this.network = network;
    this.isReplaced = false;
    network.connect(this);
  }

  private SimulatedServer(SimulatedServer replaced) {
    this.world = replaced.world;
    this.config = replaced.config;
    this.build = replaced.build;
    this.folder = replaced.folder;
    this.network = replaced.network;
    this.process = replaced.process;
    this.clockOffsetMillis = replaced.clockOffsetMillis;
    this.isReplaced = true;
  }

  /**
   * Gives the server a new machine at another address, which has yet to be started. Its clients
   * lose their connections, but its process runs on.
   *
   * @param copiesDisk whether the new disk is a copy of the old one, or else empty
   * @return the old machine, which can be paused, resumed and crashed
   */
  public SimulatedServer replace(boolean copiesDisk) {
    var former = new SimulatedServer(this);
    requireNonNull(process, "the server is down")
        .lanes()
        .forEach(lane -> lane.leaveBehindOn(former));
    formerMachines.add(former);
    world.fault("replace " + id() + (copiesDisk ? " by a copy" : " by an empty machine"));
    stallDisk(false);
    process = null;
    folder = new SimulatedFolder(world, config.log(), folder.mostLanes());
    if (copiesDisk) {
      folder.restore(former.image());
    }
    moveTo(SimulatedBootMark.FIRST_PLACE + formerMachines.size());
    config = configOf(id(), new Address(address().host(), address().port() + 1));
    network.connect(former);
    network.onMoved(this);
    tellOfLanes(Observer::onCrashed);
    tellOfLanes((observer, lane) -> observer.onReplaced(lane, incarnations));
    tellOfLanes(Observer::onDiskSpoiled);
    List.copyOf(connections).forEach(Connection::onServerCrashed);
    return former;
  }

  private NodeConfig configOf(ServerId lane, Address address) {
    return new NodeConfig(
        lane,
        address,
        config.zone(),
        config.seeds(),
        config.secret(),
        config.apps(),
        config.log(),
        config.groups(),
        config.fleet(),
        config.heapBytes(),
        config.pinnedCluster());
  }

  boolean isReplaced() {
    return isReplaced;
  }

  /** Keeps peers' hellos from stopping the process, so that only the quorum rules restrain it. */
  public void ignoreNotices() {
    lanes()
        .forEach(
            lane -> lane.node().stack().links().useRegistry(name -> NameRegistry.Holder.UNKNOWN));
  }

  /**
   * Returns why a process last stopped itself, having found another with its name or a later
   * format.
   */
  public Optional<String> lastWords() {
    return Optional.ofNullable(lastWords);
  }

  /** Whether another process with this name has run during the current one. */
  boolean mayHaveRival() {
    return isReplaced || hasHadRival;
  }

  /** The process exits. Unless the machine was replaced, a supervisor starts another. */
  void onStoppedItself(SimulatedLane loser, String why) {
    if (lanes().contains(loser)) {
      lastWords = why;
      crash();
      awaitsSupervisor = !isReplaced;
      world.after(
          SUPERVISOR_NANOS,
          () -> {
            if (awaitsSupervisor) {
              start();
            }
          });
    }
  }

  /** The process exits, because its build is too old. Its operator installs the next one. */
  void onOutdated(SimulatedLane lane, String why) {
    if (lanes().contains(lane)) {
      onStoppedItself(lane, why);
      world.builds().onStopped();
      build = world.builds().newer();
    }
  }

  /** Returns the build of the running process, or else of the next one. */
  public Build build() {
    return build;
  }

  /** Crashes it, and installs that build. */
  public void install(Build other) {
    crash();
    world.fault("install the build " + other.name() + " on " + id());
    build = other;
  }

  public ServerId id() {
    return config.name();
  }

  Address address() {
    return config.advertised();
  }

  /** Sets the size of the heap from the next start on. */
  public void setHeap(long bytes) {
    config = config.withHeap(bytes);
  }

  /** Makes the running process measure this much time for each entry that it delivers. */
  public void setDeliveryNanos(long nanos) {
    lanes().forEach(lane -> measure(lane.node().stack().clock(), nanos));
  }

  /** Works like {@link #setDeliveryNanos}, for later processes, from their start. */
  public void setReplayNanos(long nanos) {
    replayNanos = nanos;
  }

  void onStarting(Clock clock) {
    if (replayNanos > 0) {
      measure(clock, replayNanos);
    }
  }

  private static void measure(Clock clock, long deliveryNanos) {
    var stopwatch = new AtomicLong();
    clock.setStopwatch(() -> stopwatch.addAndGet(deliveryNanos));
  }

  /** The disk of lane 0. */
  public SimulatedDisk disk() {
    return folder.disk(0);
  }

  public SimulatedFolder folder() {
    return folder;
  }

  public SimulatedFolder.Image image() {
    return folder.image();
  }

  /** Whether the server is up, and all of its lanes are ready. */
  public boolean isReady() {
    return isUp() && lanes().stream().allMatch(lane -> lane.node().service().isReady());
  }

  public boolean isUp() {
    return process != null;
  }

  /** Returns whether the server is up and not paused, and its disk is not stalled. */
  public boolean isRunning() {
    return process != null && !process.isPaused() && !diskStalled;
  }

  /** Does nothing to a server that is up. */
  public void start() {
    if (process == null) {
      upgradeIfRefused();
      incarnations++;
      hasHadRival = formerMachines.stream().anyMatch(SimulatedServer::isUp);
      tellOfLanes(this::tellDamage);
      world.fault(
          "start " + id() + (folder.lanes() > 1 ? " with " + folder.lanes() + " lanes" : ""));
      tellOfLanes((observer, lane) -> observer.onStarted(lane, incarnations));
      List<NodeConfig> configs =
          IntStream.range(0, folder.lanes())
              .mapToObj(lane -> configOf(id().withLane(lane), address().withLane(lane)))
              .toList();
      TraceLogging.during(
          () -> process = new SimulatedProcess(world, this, incarnations, configs, network),
          line -> world.trace().note(() -> id() + " logs " + line));
    }
  }

  /** A build that is too old for the folder does not start, and the operator installs the next. */
  private void upgradeIfRefused() {
    if (world.builds().isNextFormatWanted() && build.equals(world.builds().older())) {
      try {
        for (int lane = 0; lane < folder.lanes(); lane++) {
          OfflineLog.of(folder.disk(lane), build);
        }
      } catch (UnknownFormatException refusal) {
        lastWords = refusal.getMessage();
        install(world.builds().newer());
      }
    }
  }

  private void tellDamage(Observer observer, ServerId lane) {
    if (lane.lane() >= folder.lanes()) {
      observer.onLaneGone(lane);
    } else if (folder.isDamaged(lane.lane())) {
      observer.onDiskSpoiled(lane);
      observer.onDiskDamaged(lane);
    }
  }

  /**
   * Sets whether the machine outlives its processes, as it does after a signal. It then keeps its
   * memory, and bounces the datagrams for its closed port. The processes' writes under way are
   * still dropped or torn, which is worse than a signal is.
   */
  public void stayBooted(boolean stays) {
    staysBooted = stays;
  }

  /** Puts the disk into another machine. The former keeps its memory. */
  public void moveTo(long place) {
    folder.disks().forEach(disk -> disk.bootMark().moveTo(place));
  }

  /** Cuts the power, if it is on: writes under way are dropped or torn. */
  public void crash() {
    awaitsSupervisor = false;
    if (process == null) {
      return;
    }
    world.fault("crash " + label());
    lanes().forEach(lane -> addCounts(lane, countsOfPastProcesses));
    lanes().forEach(SimulatedLane::end);
    process = null;
    stop = null;
    folder.disks().forEach(SimulatedDisk::crash);
    if (!staysBooted) {
      folder.disks().forEach(disk -> disk.bootMark().onPowerLost());
    }
    tellOfLanes(Observer::onCrashed);
    List.copyOf(connections).forEach(Connection::onServerCrashed);
  }

  /**
   * Sends SIGTERM. The process exits when it has handed over, unless it crashes first.
   *
   * @param noticeNanos how long it continues to accept connections
   */
  public void terminate(long noticeNanos, Runnable onExit) {
    SimulatedProcess leaving = process;
    if (leaving == null || isTerminating()) {
      return;
    }
    world.fault("terminate " + id());
    Runnable exit =
        () -> {
          if (leaving.equals(process)) {
            boolean needsFront =
                lanes().stream()
                    .map(lane -> lane.node().stack().log())
                    .anyMatch(log -> !log.seal() || log.hasImages());
            crash();
            if (!needsFront && world.nanos() % 2 == 0) {
              // No check excuses this, since a sealed log has promised to do without the files.
              folder.front().ifPresent(SimulatedDisk::wipe);
            }
            onExit.run();
          }
        };
    stop = new SimulatedShutdown(world, leaving.first(), connections, exit);
    stop.begin(noticeNanos);
  }

  /** Whether its process has had SIGTERM, and has yet to end. */
  public boolean isTerminating() {
    return stop != null;
  }

  public void pause() {
    if (process != null && !process.isPaused()) {
      world.fault("pause " + label());
      lanes().forEach(SimulatedLane::pause);
      tell(observer -> observer.onPaused(id()));
    }
  }

  /** A pause of the whole machine, in which its monotonic clock stands still. */
  public void suspend() {
    if (process != null && !process.isPaused()) {
      pause();
      world.fault("stop the monotonic clock of " + id());
      lanes().forEach(SimulatedLane::stopClock);
    }
  }

  public void resume() {
    if (process != null && process.isPaused()) {
      world.fault("resume " + label());
      tell(observer -> observer.onResumed(id()));
      lanes().forEach(SimulatedLane::resume);
    }
  }

  public void stallDisk(boolean stalled) {
    if (stalled != diskStalled) {
      world.fault((stalled ? "stall" : "free") + " the disk of " + id());
      diskStalled = stalled;
      folder.disks().forEach(disk -> disk.stall(stalled));
    }
  }

  public void fillDisk(boolean full) {
    world.fault((full ? "fill" : "make room on") + " the disk of " + id());
    folder.disks().forEach(disk -> disk.setFull(full));
  }

  /** Crashes it, and empties its disk. */
  public void wipe() {
    wipe(folder.lanes());
  }

  /** Like {@link #wipe()}, for a server that comes back with that many lanes. */
  public void wipe(int lanes) {
    crash();
    world.fault("wipe " + id());
    folder.wipe(lanes);
    tellOfLanes(Observer::onDiskSpoiled);
  }

  /** Crashes it, and puts back what its folder held earlier. */
  public void restoreDisk(SimulatedFolder.Image image) {
    crash();
    world.fault("give " + id() + " an old disk");
    folder.restore(image);
    tellOfLanes(Observer::onDiskSpoiled);
  }

  /** Crashes it, and puts back what lane 0 held earlier. */
  public void restoreDisk(SimulatedDisk.Image image) {
    restoreLane(0, image);
  }

  public void restoreLane(int lane, SimulatedDisk.Image image) {
    spoilLane(lane, "an old", disk -> disk.restore(image));
  }

  public void wipeLane(int lane) {
    spoilLane(lane, "an empty", SimulatedDisk::wipe);
  }

  /** Crashes it, and changes the disk of its front log, which any lane may need. */
  public void spoilFront(String kind, Consumer<SimulatedDisk> fault) {
    crash();
    world.fault("give " + id() + " " + kind + " front log");
    fault.accept(folder.front().orElseThrow());
    tellOfLanes(Observer::onDiskSpoiled);
  }

  private void spoilLane(int lane, String kind, Consumer<SimulatedDisk> fault) {
    crash();
    world.fault("give lane " + lane + " of " + id() + " " + kind + " disk");
    fault.accept(folder.disk(lane));
    world.tell(observer -> observer.onDiskSpoiled(id().withLane(lane)));
  }

  /** Has its lanes take their sockets for backlogged until then, so that they ask for rations. */
  public void backlogFor(long nanos) {
    backloggedUntilNanos = world.nanos() + nanos;
  }

  boolean isBacklogged() {
    return world.nanos() < backloggedUntilNanos;
  }

  public long wallMillis() {
    return HonestErrors.EPOCH_MILLIS + world.nanos() / MILLIS + clockOffsetMillis;
  }

  /** Sets how far the wall clocks of all its machines are ahead of the simulation's. */
  public void setClock(long offsetMillis) {
    formerMachines.forEach(former -> former.clockOffsetMillis = offsetMillis);
    if (offsetMillis != clockOffsetMillis) {
      world.fault("set the clock of " + id() + " off by " + offsetMillis + " ms");
      clockOffsetMillis = offsetMillis;
      world.tell(observer -> observer.onClockSet(id(), offsetMillis));
    }
  }

  /** Advances the monotonic clocks of its processes. */
  public void lapse(long nanos) {
    formerMachines.forEach(former -> former.lapse(nanos));
    lanes().forEach(lane -> lane.lapse(nanos));
  }

  /**
   * A client's connection, unless the server is down or closing. {@code onLost} runs if it crashes.
   */
  public Optional<Connection> connect(Runnable onLost) {
    return Optional.ofNullable(process)
        .filter(unused -> stop == null || stop.isListening())
        .map(current -> new Connection(world, id(), current, connections, onLost));
  }

  public Optional<ObservedReplica> replica(GroupId group) {
    return Optional.ofNullable(process).flatMap(current -> current.replica(group));
  }

  /** Returns its replicas of all groups, wanted or not. There are none while it is down. */
  public List<ObservedReplica> replicas() {
    return lanes().stream().flatMap(lane -> lane.replicas().stream()).toList();
  }

  /** For looking inside a server that is up. Requests go through {@link #connect}. */
  public NodeService service() {
    return node().service();
  }

  /** The servers that it lists without asking another. */
  public GroupNode stack() {
    return node().stack();
  }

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

  /** Returns a metric of the whole server, or 0 if it is down or has not registered that metric. */
  public long metric(String name) {
    return MetricValues.merged(
            lanes().stream().map(it -> it.node().metrics().read(name::equals)).toList())
        .values()
        .stream()
        .mapToLong(MetricValues.Value::value)
        .sum();
  }

  /**
   * Returns how often the current process has taken a rare path. It is cheap enough to call after
   * every event.
   */
  public long count(RarePath path) {
    long count = 0;
    for (SimulatedLane lane : lanes()) {
      count += lane.count(path);
    }
    return count;
  }

  /** Adds every counter, summed over all of the server's processes, to the totals. */
  public void addCountsTo(Map<String, Long> totals) {
    formerMachines.forEach(former -> former.addCountsTo(totals));
    countsOfPastProcesses.forEach((name, count) -> totals.merge(name, count, Long::sum));
    lanes().forEach(lane -> addCounts(lane, totals));
  }

  void onDatagram(Address from, int lane, byte[] datagram) {
    if (lane < lanes().size()) {
      lanes().get(lane).onDatagram(from, datagram);
    }
  }

  boolean hasClosedPort() {
    return process == null && staysBooted;
  }

  void onBounce(int number, byte[] quote) {
    if (process != null && number < process.count()) {
      process.onBounce(number, quote);
    }
  }

  public long heldBytesFor(ServerId peer) {
    return lanes().stream().mapToLong(it -> it.node().stack().links().heldBytesFor(peer)).sum();
  }

  /** Returns the servers with which it has a session. */
  public List<ServerId> peers() {
    return node().stack().links().peers();
  }

  public ReplicaManager groups() {
    return node().stack().groups();
  }

  /** Returns this server's copy of the directory. */
  public Directory directory() {
    return node().directory();
  }

  public ServerIdentity identity() {
    return node().stack().identity();
  }

  String label() {
    return isReplaced ? "the former " + id() + " at " + address() : id().toString();
  }

  /** The observers know a server by its name, which stands for its newest machine. */
  private void tell(Consumer<Observer> event) {
    if (!isReplaced) {
      world.tell(event);
    }
  }

  private void tellOfLanes(BiConsumer<Observer, ServerId> event) {
    for (int number = 0; number < folder.mostLanes(); number++) {
      ServerId lane = id().withLane(number);
      tell(observer -> event.accept(observer, lane));
    }
  }

  private List<SimulatedLane> lanes() {
    return process == null ? List.of() : process.lanes();
  }

  private Lane node() {
    return node(0);
  }

  /** For looking inside one lane of a server that is up. */
  public Lane node(int lane) {
    return requireNonNull(process, "the server is down").lanes().get(lane).node();
  }

  private static void addCounts(SimulatedLane lane, Map<String, Long> totals) {
    for (Metrics.Metric metric : lane.node().metrics().all()) {
      if (metric.name().endsWith("_total")) {
        totals.merge(metric.name(), metric.value().getAsLong(), Long::sum);
      }
    }
  }

  /** Runs the action in a turn of the running server, as an operator's command would be. */
  public void inNextTurn(Runnable action) {
    inNextTurn(0, action);
  }

  public void inNextTurn(int lane, Runnable action) {
    lanes().get(lane).post(action);
  }
}
