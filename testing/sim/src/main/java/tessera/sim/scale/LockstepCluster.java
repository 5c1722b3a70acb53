package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.client.InProcessClient;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;
import tessera.node.NodeConfig;
import tessera.sim.check.Violation;
import tessera.sim.world.EventQueue;

/**
 * A cluster of machines in three zones, whose time advances in ticks. A message sent in one tick
 * arrives in the next, so the machines are independent within a tick and can run in parallel.
 */
final class LockstepCluster implements AutoCloseable {
  static final long TICK_NANOS = 250 * MICROS;
  private static final long POLL_NANOS = 40 * TICK_NANOS;
  private static final long PATIENCE_NANOS = 60 * SECONDS;
  private static final byte[] SECRET = "a secret that only simulated servers share".getBytes(UTF_8);
  private static final int ZONES = 3;
  private static final int PORT = 7400;

  /** Segments are smaller than in production, because every disk is kept in memory. */
  private static final int SEGMENT_BYTES = 256 << 10;

  private final EventQueue timeline = new EventQueue();
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final Map<ServerId, SimulatedMachine> byId = new HashMap<>();
  private final ForkJoinPool pool;
  private final int seeds;
  private @Nullable Throwable failedCheck;

  LockstepCluster(FleetTrial.Plan plan, SplittableRandom random) {
    this(plan, ZONES, random);
  }

  LockstepCluster(FleetTrial.Plan plan, int seeds, SplittableRandom random) {
    this(plan, seeds, random, false);
  }

  /** Returns a cluster whose machines have front logs and jumbo frames. */
  static LockstepCluster ofModernMachines(FleetTrial.Plan plan, SplittableRandom random) {
    return new LockstepCluster(plan, ZONES, random, true);
  }

  private LockstepCluster(
      FleetTrial.Plan plan, int seeds, SplittableRandom random, boolean isModern) {
    this.pool = new ForkJoinPool(plan.threads());
    this.seeds = seeds;
    var byAddress = new HashMap<Address, SimulatedMachine>();
    for (int i = 0; i < plan.servers(); i++) {
      var machine =
          new SimulatedMachine(
              config(i, plan, seeds),
              to -> requireNonNull(byAddress.get(to)),
              random,
              plan.seed(),
              isModern);
      machines.add(machine);
      byAddress.put(address(i), machine);
      byId.put(machine.id(), machine);
    }
  }

  /** Returns the clients' event queue, whose events run between ticks. */
  EventQueue timeline() {
    return timeline;
  }

  List<SimulatedMachine> machines() {
    return machines;
  }

  List<SimulatedMachine> seeds() {
    return machines.subList(0, seeds);
  }

  /** Returns a new Java client that knows the seeds' addresses. */
  InProcessClient newClient(RandomGenerator random) {
    return newClient(seeds(), random);
  }

  InProcessClient newClient(List<SimulatedMachine> known, RandomGenerator random) {
    return new InProcessClient(
        known.stream().map(machine -> ApiJson.urlOf(machine.id())).toList(),
        (url, onMessage, onReset) ->
            new ClientConnection(
                timeline, machine(new ServerId(url.getHost())), onMessage, onReset),
        timeline,
        random);
  }

  /**
   * Runs a check in one of the Java client's callbacks. The client would swallow its exception, so
   * that is thrown at the end of the tick instead.
   */
  void runCheck(Runnable check) {
    try {
      check.run();
    } catch (RuntimeException | AssertionError e) {
      failedCheck = failedCheck == null ? e : failedCheck;
    }
  }

  List<SimulatedMachine> running() {
    return machines.stream().filter(SimulatedMachine::isRunning).toList();
  }

  SimulatedMachine machine(ServerId id) {
    return requireNonNull(byId.get(id));
  }

  void runFor(long nanos) {
    pool.submit(() -> LongStream.range(0, nanos / TICK_NANOS).forEach(unused -> tick())).join();
  }

  void runUntil(String what, BooleanSupplier condition) {
    for (long waitedNanos = 0; !condition.getAsBoolean(); waitedNanos += POLL_NANOS) {
      Violation.require(waitedNanos < PATIENCE_NANOS, "progress", "it never came to " + what);
      runFor(POLL_NANOS);
    }
  }

  /** Applies an action to each running machine, in parallel. */
  void forEachRunning(Consumer<SimulatedMachine> action) {
    pool.submit(() -> running().parallelStream().forEach(action)).join();
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private void tick() {
    long nanos = timeline.nanos() + TICK_NANOS;
    while (timeline.step(nanos)) {
      // Clients send what is due.
    }
    List<SimulatedMachine> busy =
        machines.stream().filter(machine -> machine.hasWork(nanos)).toList();
    busy.parallelStream().forEach(machine -> machine.turn(nanos));
    busy.forEach(machine -> machine.deliver(timeline));
    if (failedCheck != null) {
      throw new IllegalStateException("a check failed", failedCheck);
    }
  }

  private static NodeConfig config(int index, FleetTrial.Plan plan, int seeds) {
    LogSettings log = LogSettings.DEFAULT;
    return new NodeConfig(
        new ServerId("s" + (index + 1)),
        address(index),
        "zone-" + index % ZONES,
        IntStream.range(0, seeds).mapToObj(LockstepCluster::address).toList(),
        SECRET,
        List.of(new BerthPlanApp()),
        new LogSettings(
            SEGMENT_BYTES,
            SEGMENT_BYTES / 4,
            log.spareSegments(),
            log.budgetBytes(),
            log.backlogBytes(),
            log.lingerNanos(),
            log.reclaimPauseNanos(),
            log.retryNanos()),
        GroupSettings.forProcessors(1),
        FleetSettings.DEFAULT.withKeepers(plan.keepers()));
  }

  private static Address address(int index) {
    return new Address("10.0." + index / 250 + "." + (index % 250 + 1), PORT);
  }
}
