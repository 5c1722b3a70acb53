package tessera.sim.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.Build;
import tessera.base.ServerId;
import tessera.sim.check.Promises;
import tessera.sim.check.ReferenceHistory;
import tessera.sim.world.NetworkConditions;
import tessera.sim.world.RarePath;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedBuilds;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedServer;
import tessera.sim.world.World;

/** A fleet of production servers in a simulated world. Every promise is checked at every step. */
public final class SimulatedFleet {
  public static final ServerId A = FleetLayout.name(0);
  public static final ServerId B = FleetLayout.name(1);
  public static final ServerId C = FleetLayout.name(2);
  public static final ServerId D = FleetLayout.name(3);
  public static final ServerId E = FleetLayout.name(4);
  public static final ServerId F = FleetLayout.name(5);
  public static final ServerId G = FleetLayout.name(6);
  public static final ServerId H = FleetLayout.name(7);
  public static final ServerId I = FleetLayout.name(8);

  /** The timeout, in simulated time, for anything that must eventually happen. */
  static final long PATIENCE_NANOS = 60 * SECONDS;

  private static final Duration COMMAND_TIMEOUT = Duration.ofMillis(1_500);

  private final RecoveryCloser recoveryCloser = new RecoveryCloser(this);
  private final World world;
  private final FleetLayout layout;
  private final ReferenceHistory reference = new ReferenceHistory();
  private final SimulatedNetwork network;
  private final Map<ServerId, SimulatedServer> servers = new TreeMap<>();
  private final Map<String, SimulatedClient> planners = new HashMap<>();
  private final List<SimulatedBoard> boards = new ArrayList<>();
  private final List<SimulatedBoard> orderedDeleted = new ArrayList<>();

  private final SimulatedBoard directory;
  private @Nullable Submission init;

  private int boardsRequested;
  private long lapsedNanos;

  /**
   * Starts a fleet of three servers. The property {@code tessera.trace} prints every event, and
   * {@code tessera.seed} replaces the seed.
   */
  public static SimulatedFleet withSeed(long seed) {
    return withSeed(seed, FleetLayout.of(3));
  }

  public static SimulatedFleet withSeed(long seed, FleetLayout layout) {
    return new SimulatedFleet(worldOf(seed), layout);
  }

  /** Starts a fleet in the latest release's format, which the newer build can be installed on. */
  public static SimulatedFleet ofRelease(long seed, FleetLayout layout) {
    return of(SimulatedBuilds.RELEASED, seed, layout);
  }

  /** Likewise, in the format before that. */
  public static SimulatedFleet ofFormat12(long seed, FleetLayout layout) {
    return of(SimulatedBuilds.FORMAT_12, seed, layout);
  }

  private static SimulatedFleet of(Build earlier, long seed, FleetLayout layout) {
    World world = worldOf(seed);
    world.builds().startFrom(earlier);
    return new SimulatedFleet(world, layout);
  }

  /** Starts a fleet without checkers, for a scenario in which one name is used for two boards. */
  public static SimulatedFleet unchecked(long seed, FleetLayout layout) {
    return unchecked(worldOf(seed), layout);
  }

  public static SimulatedFleet unchecked(World world, FleetLayout layout) {
    return new SimulatedFleet(world, layout, false);
  }

  /** Lets two sides of a group go on separately, in a fleet that is {@link #unchecked}. */
  public void expectRivalOrders() {
    world.losses().expectRivalOrders();
    reference.expectRivalOrders();
  }

  /** Returns a world whose servers have front logs on every seed. */
  public static World worldWithFrontLogs(long seed) {
    World world = worldOf(seed);
    world.useFrontLogs();
    return world;
  }

  private static World worldOf(long seed) {
    return new World(
        ScenarioSeed.replacing(seed),
        // The trace shows how a scenario came to fail. It is off because it prints every event.
        // Turn it on for one scenario. The gain was not measured. No journal entry covers it; see
        // docs/testing.md.
        Boolean.getBoolean("tessera.trace") ? System.out::println : null);
  }

  public SimulatedFleet(World world, FleetLayout layout) {
    this(world, layout, true);
  }

  private SimulatedFleet(World world, FleetLayout layout, boolean isChecked) {
    this.world = world;
    this.layout = layout;
    this.network = new SimulatedNetwork(world);
    (isChecked ? Promises.checkers(reference, world::nanos) : List.of(reference))
        .forEach(world::observe);
    for (int index = 0; index < layout.servers(); index++) {
      servers.put(FleetLayout.name(index), newServer(index));
    }
    servers.values().forEach(SimulatedServer::start);
    directory = SimulatedBoard.directory(this, seeds());
  }

  private SimulatedServer newServer(int index) {
    return new SimulatedServer(world, layout.config(index), layout.lanesOf(index), network);
  }

  // The parts.

  public World world() {
    return world;
  }

  public SimulatedNetwork network() {
    return network;
  }

  /** Returns the machine of a server, or of any of its lanes. */
  public SimulatedServer server(ServerId id) {
    return requireNonNull(servers.get(id.host()), "no such server");
  }

  public List<SimulatedServer> servers() {
    return List.copyOf(servers.values());
  }

  public List<ServerId> serverIds() {
    return List.copyOf(servers.keySet());
  }

  /** Returns the servers of this one's zone. */
  public List<ServerId> zoneOf(ServerId server) {
    List<ServerId> all = serverIds();
    return all.stream()
        .filter(
            it -> FleetLayout.zone(all.indexOf(it)).equals(FleetLayout.zone(all.indexOf(server))))
        .toList();
  }

  public List<ServerId> seeds() {
    return serverIds().subList(0, layout.seeds());
  }

  /** Returns the boards that have been requested and not deleted, whether or not they exist yet. */
  public List<SimulatedBoard> boards() {
    return List.copyOf(boards);
  }

  /** How many names have been asked for, those of deleted boards too. */
  public int boardsRequested() {
    return boardsRequested;
  }

  /** Returns the directory's group, for inspection only. */
  public SimulatedBoard directory() {
    return directory;
  }

  /** Leaves it to the scenario to remove {@code unlisted-servers} after a loss of the directory. */
  public void leaveRecoveriesOpen() {
    recoveryCloser.turnOff();
  }

  /** Counts how often a recovery has asked the operator whether any other server is missing. */
  public int recoveriesClosed() {
    return recoveryCloser.words();
  }

  RecoveryCloser recoveryCloser() {
    return recoveryCloser;
  }

  /** Returns the client with that name, creating it on first use. */
  public SimulatedClient planner(String name) {
    return planners.computeIfAbsent(name, unused -> new SimulatedClient(this, name));
  }

  /** Returns every counter, summed over all servers and all their processes. */
  public SortedMap<String, Long> counts() {
    var totals = new TreeMap<String, Long>();
    servers.values().forEach(server -> server.addCountsTo(totals));
    totals.put("real_losses_total", world.losses().count());
    world.builds().addCountsTo(totals);
    return totals;
  }

  public long count(RarePath path) {
    return counts().getOrDefault(path.counter(), 0L);
  }

  ReferenceHistory reference() {
    return reference;
  }

  // Founding.

  /** Begins {@code init}, unless that was done before. It goes on until it succeeds. */
  public Submission requestInit() {
    if (init == null) {
      init = planner("operator").send(new Request.FoundCluster(), A);
    }
    return init;
  }

  /** Runs {@code init}, and waits until every running server is ready. */
  public void foundCluster() {
    runUntil(requestInit()::isCreated);
    runUntil(() -> servers().stream().allMatch(server -> !server.isRunning() || server.isReady()));
  }

  /** Begins to make a berth plan, pinned on these servers if there are any, until that succeeds. */
  public SimulatedBoard requestBoard(String name, int replicas, List<ServerId> pinned) {
    Submission creation =
        planner("operator")
            .send(creationOf(name, replicas, pinned), pinned.isEmpty() ? A : pinned.get(0));
    var board = SimulatedBoard.named(this, name, creation);
    boards.add(board);
    boardsRequested++;

    return board;
  }

  /** Tries once to make a berth plan on these servers. It is not among the {@link #boards}. */
  public SimulatedBoard attemptBoard(String name, List<ServerId> roster) {
    SimulatedClient maker = planner("maker").withAttempts(1).withTimeout(COMMAND_TIMEOUT);
    return SimulatedBoard.named(
        this, name, maker.send(creationOf(name, roster.size(), roster), roster.get(0)));
  }

  private static Request creationOf(String name, int replicas, List<ServerId> pinned) {
    return new Request.CreateBoard(
        name, "berth-plan", replicas, "", pinned, Ops.INIT.getBytes(UTF_8));
  }

  /**
   * Makes a berth plan with berths B1 to B4 and cranes C1 to C4, founding the cluster if need be,
   * and waits until all its servers work in one view, the first as the sequencer.
   */
  public SimulatedBoard createBoard(String name, ServerId... roster) {
    if (init == null) {
      foundCluster();
    }
    SimulatedBoard board = requestBoard(name, roster.length, List.of(roster));
    runUntil(() -> board.isCreated() && board.hasView(roster) && board.hasSequencer(roster[0]));
    return board;
  }

  // The operator.

  /** Starts one more server, which joins through the seeds. */
  public SimulatedServer addServer() {
    SimulatedServer server = newServer(servers.size());
    servers.put(server.id(), server);
    server.start();
    return server;
  }

  /**
   * Sends a command, with a limit on the attempts. Like a fault, it may disturb requests in
   * progress.
   */
  public Submission order(Command command, ServerId via, int attempts) {
    if (command instanceof Command.FinalizeUpgrade) {
      world.builds().onNextFormatWanted();
    }
    world.fault("order " + command + " via " + via);
    return planner("commander")
        .withAttempts(attempts)
        .withTimeout(COMMAND_TIMEOUT)
        .send(command, via);
  }

  /** Asks once, and waits for the answer. */
  public Answer ask(Command command, ServerId via) {
    Submission question = planner("auditor").withAttempts(1).send(command, via);
    runUntil(question::isAnswered);
    return question.lastAnswer();
  }

  /**
   * Repeats the request until it is refused or the board is gone. A deleted board is removed from
   * {@link #boards}.
   */
  public Submission requestDeletion(SimulatedBoard board, ServerId via) {
    orderedDeleted.add(board);
    return order(new Command.Delete(board.name()), via, Integer.MAX_VALUE)
        .whenOver(
            order -> {
              if (!(order.outcome() instanceof Answer.Invalid invalid)
                  || invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD) {
                boards.remove(board);

                world.tell(observer -> observer.onDeleted(board.name()));
              } else {
                orderedDeleted.remove(board);
              }
            });
  }

  /** Whether the board's {@linkplain #requestDeletion deletion} is under way or done. */
  public boolean isOrderedDeleted(SimulatedBoard board) {
    return orderedDeleted.contains(board);
  }

  // Faults. The network and each server have more.

  public void crash(ServerId... ids) {
    forEach(ids, SimulatedServer::crash);
  }

  /** Starts them afresh, crashing first any that are up. */
  public void restart(ServerId... ids) {
    crash(ids);
    forEach(ids, SimulatedServer::start);
  }

  public void pause(ServerId... ids) {
    forEach(ids, SimulatedServer::pause);
  }

  /**
   * Advances the clocks as if everything, including the network, had been frozen for that long. It
   * takes no simulated time, so faults and edits remain in progress. The caller must adjust wall
   * clocks.
   */
  public void lapse(long nanos) {
    world.fault("let " + nanos / SECONDS + " s go by");
    lapsedNanos += nanos;
    world.tell(observer -> observer.onLapsed(nanos));
    servers.values().forEach(server -> server.lapse(nanos));
  }

  /** What a client's stopwatch shows. */
  long stopwatchNanos() {
    return world.nanos() + lapsedNanos;
  }

  public void resume(ServerId... ids) {
    forEach(ids, SimulatedServer::resume);
  }

  /** Crashes them and empties their disks. They stay down until restarted. */
  public void wipe(ServerId... ids) {
    forEach(ids, SimulatedServer::wipe);
  }

  /** Wipes the directory's other servers. */
  public void wipeDirectoryExcept(ServerId survivor) {
    directory.roster().stream().filter(id -> !id.equals(survivor)).forEach(this::wipe);
  }

  /** Cuts them off from the rest. If all else is well, the minority has 2 s to begin refusing. */
  public void isolate(ServerId... side) {
    boolean allWell = network.isClear() && servers().stream().allMatch(SimulatedServer::isRunning);
    network.partition(List.of(side));
    if (allWell) {
      world.tell(observer -> observer.onIsolated(List.of(side)));
    }
  }

  /** Ends every fault of the network, the processes and the disks. What is lost stays lost. */
  public void heal() {
    network.setConditions(NetworkConditions.CALM);
    network.heal();
    for (SimulatedServer server : servers.values()) {
      server.stallDisk(false);
      for (SimulatedDisk disk : server.folder().disks()) {
        disk.setFull(false);
        disk.slowDown(0);
        disk.failReads(false);
        disk.archive().setUnwritable(false);
      }
      server.resume();
      server.start();
    }
  }

  // Running.

  /**
   * Runs until the condition holds. The condition is evaluated after every event (a datagram, a
   * turn or a sync), so a scenario can inject a fault at an exact step of the protocol.
   */
  public void runUntil(BooleanSupplier condition) {
    long limitNanos = world.nanos() + PATIENCE_NANOS;
    checked(
        () -> {
          while (!condition.getAsBoolean()) {
            require(
                world.timeline().step(limitNanos), "progress", "the condition never came to hold");
          }
        });
  }

  public void runFor(Duration duration) {
    long limitNanos = world.nanos() + duration.toNanos();
    checked(
        () -> {
          while (world.timeline().step(limitNanos)) {
            // The checkers do their work as they are told of each event.
          }
        });
  }

  /** Waits until the fleet has wholly recovered and is quiet, as it must once faults have ended. */
  public void settle() {
    settle(Optional::empty);
  }

  /** Like {@link #settle()}, but also waits until no client has an outstanding request. */
  public void settle(Supplier<Optional<String>> complaint) {
    checked(() -> new RecoveryCheck(this, complaint).await());
  }

  private void checked(Runnable steps) {
    try {
      steps.run();
    } catch (SimulationFailure failure) {
      throw failure;
    } catch (RuntimeException | AssertionError e) {
      throw new SimulationFailure(world.trace(), e);
    }
  }

  private void forEach(ServerId[] ids, Consumer<SimulatedServer> action) {
    Arrays.stream(ids).map(this::server).forEach(action);
  }
}
