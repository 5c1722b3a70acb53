package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.group.GroupNode;
import tessera.node.Node;
import tessera.node.NodeConfig;
import tessera.runtime.Workers;
import tessera.sim.check.HonestErrors;
import tessera.sim.check.Violation;
import tessera.sim.world.EventQueue;
import tessera.sim.world.SimulatedDisk;

/** A production {@link Node} and its disk. It runs one turn in each tick in which it has work. */
final class SimulatedMachine {
  /** Models a socket buffer, which drops datagrams when it is full. */
  private static final int MAX_WAITING_DATAGRAMS = 4_096;

  enum State {
    RUNNING,
    PAUSED,
    DEAD
  }

  private record Datagram(Address from, byte[] bytes) {}

  private final NodeConfig config;
  private final EventQueue diskWork = new EventQueue();
  private final List<Datagram> datagrams = new ArrayList<>();
  private final List<Consumer<Service>> requests = new ArrayList<>();
  private final List<Runnable> output = new ArrayList<>();
  private final Node node;
  private State state = State.RUNNING;
  private long timerNanos;
  private long received;

  @SuppressWarnings("NullAway") // The callbacks are not called until the first turn.
  SimulatedMachine(
      NodeConfig config, Function<Address, SimulatedMachine> peers, SplittableRandom random) {
    this.config = config;
    this.node =
        new Node(
            config,
            new GroupNode(
                config.forGroupNode(),
                (to, bytes) -> emit(() -> peers.apply(to).onDatagram(config.advertised(), bytes)),
                new SimulatedDisk(random.split(), diskWork::after, config.log()),
                random.split(),
                HonestErrors.EPOCH_MILLIS,
                line -> {
                  throw new Violation("no simulated fault is fatal", config.name() + ": " + line);
                }),
            Workers.NONE);
  }

  ServerId id() {
    return config.name();
  }

  String zone() {
    return config.zone();
  }

  /** Returns the node, which may be inspected only between ticks. */
  Node node() {
    return node;
  }

  List<Service.ReplicaInfo> replicas() {
    var all = new ArrayList<Service.ReplicaInfo>();
    node().service().replicas().forEachRemaining(all::addAll);
    return all;
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  /**
   * Changes the machine's state. As in a power failure, peers and clients are not told of a crash.
   */
  void become(State next) {
    state = next;
  }

  /** Queues a client's request for the next turn. */
  void post(Consumer<Service> request) {
    if (state != State.DEAD) {
      requests.add(request);
    }
  }

  /** Wraps a client's callback, so that it runs between ticks. */
  <T> Consumer<T> toClient(Consumer<T> client) {
    return value -> emit(() -> client.accept(value));
  }

  boolean hasWork(long nanos) {
    return isRunning()
        && (!datagrams.isEmpty()
            || !requests.isEmpty()
            || Math.min(timerNanos, diskWork.nextNanos()) <= nanos);
  }

  /** Runs one turn, without touching any other machine. */
  void turn(long nanos) {
    node.stack().advance(nanos, HonestErrors.EPOCH_MILLIS + nanos / MILLIS);
    while (diskWork.step(nanos)) {
      // Each step tells the node of one finished write or read.
    }
    datagrams.forEach(datagram -> node.stack().onDatagram(datagram.from, datagram.bytes));
    received += datagrams.size();
    datagrams.clear();
    requests.forEach(request -> request.accept(node.service()));
    requests.clear();
    timerNanos = node.stack().endTurn();
  }

  /** Delivers the last turn's datagrams and answers to their recipients. */
  void deliver() {
    output.forEach(Runnable::run);
    output.clear();
  }

  long datagramsReceived() {
    return received;
  }

  long metric(String name) {
    return node.metrics().all().stream()
        .filter(metric -> metric.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value()
        .getAsLong();
  }

  private void emit(Runnable effect) {
    output.add(effect);
  }

  private void onDatagram(Address from, byte[] bytes) {
    if (state != State.DEAD && datagrams.size() < MAX_WAITING_DATAGRAMS) {
      datagrams.add(new Datagram(from, bytes));
    }
  }
}
