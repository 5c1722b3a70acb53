package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.admission.BatchingPolicy;
import tessera.admission.StolenTimeMonitor;
import tessera.api.Service;
import tessera.base.Address;
import tessera.node.Lane;

/**
 * Models the server's {@code ProtocolThread}, with the same limits, on a machine where work takes
 * time. The thread shares one core with the gateway and the kernel. Nothing is sent before a turn
 * ends.
 */
final class CostedEventLoop {
  private static final int MAX_DATAGRAMS_PER_TURN = 256;
  private static final long MAX_READING_NANOS = 40 * MILLIS;
  private static final long MAX_REQUEST_NANOS_PER_TURN = 5 * MILLIS;
  static final long COLD_NANOS = 30 * SECONDS;

  /** The network card drops packets beyond this many, which costs no CPU time. */
  private static final int MAX_PACKETS_WAITING = 2_048;

  /** The packets of a new connection, other than the hello and its answer. */
  private static final int HANDSHAKE_PACKETS = 5;

  /**
   * Once this many connections each have a packet waiting, further messages share those packets.
   */
  private static final int CONNECTIONS = 128;

  private record Datagram(Address from, byte[] bytes) {}

  private record Call(long arrivedNanos, Consumer<Service> request) {}

  /** A client's connection. A message that is written while a packet waits joins that packet. */
  static final class Connection {
    private int unsent;
  }

  /** One of the node's counters, each increment of which costs CPU time. */
  private static final class Meter {
    final LongSupplier value;
    final long priceNanos;
    long paid;

    Meter(Lane node, String name, long priceNanos) {
      this.value =
          node.metrics().all().stream()
              .filter(metric -> metric.name().equals(name))
              .findFirst()
              .orElseThrow()
              .value();
      this.priceNanos = priceNanos;
      this.paid = value.getAsLong();
    }

    long owedNanos() {
      return (value.getAsLong() - paid) * priceNanos;
    }

    void pay() {
      paid = value.getAsLong();
    }
  }

  private final SimulatedMachine machine;
  private final CostModel costs;
  private final long warmNanos;
  private final SharedCore core;
  private final List<Meter> meters;
  private final ArrayDeque<Datagram> socket = new ArrayDeque<>();
  private final ArrayDeque<Call> requests = new ArrayDeque<>();
  private final List<Runnable> afterTurn = new ArrayList<>();
  private final Runnable beginTurn = this::beginTurnIfDue;
  private final Runnable read = this::read;
  private final BatchingPolicy batching = new BatchingPolicy(1, this::workedNanos);
  private final StolenTimeMonitor stolenTime;

  /** The gateway's work that waits for the end of its pacing interval. */
  private final List<Runnable> forGateway = new ArrayList<>();

  private long gatewayRoundNanos;
  private boolean isInTurn;
  private int inputs;
  private int clientWakeUps;
  private boolean hasToldClients;
  private long turnNanos;
  private int unread;
  private int datagramsWaiting;
  private int segmentsWaiting;
  private long waitedNanos;
  private long dropped;

  CostedEventLoop(SimulatedMachine machine, CostModel costs, long nanos, boolean isCold) {
    this.machine = machine;
    this.costs = costs;
    this.stolenTime = new StolenTimeMonitor(machine::stolenNanos);
    this.warmNanos = isCold ? nanos + COLD_NANOS : 0;
    this.core = new SharedCore(costs.wake());
    Lane node = machine.node();
    this.meters =
        List.of(
            new Meter(node, "log_syncs_total", costs.sync()),
            new Meter(node, "edits_started_total", costs.request() * 4 / 10),
            new Meter(node, "sessions_total", costs.session()),
            new Meter(node, "views_proposed_total", costs.view()),
            new Meter(node, "views_installed_total", costs.view()));
    node.stack().clock().setStopwatch(this::spentInTurnNanos);
  }

  /** Returns what the counted work of the present turn has cost so far. */
  private long spentInTurnNanos() {
    long nanos = 0;
    for (Meter meter : meters) {
      nanos += meter.owedNanos();
    }
    return inJvm(nanos);
  }

  boolean isBusy() {
    return core.isBusy() || !socket.isEmpty() || !requests.isEmpty() || isPaced();
  }

  void run(long fromNanos, long untilNanos) {
    long intervalNanos = batching.gatewayIntervalNanos();
    if (fromNanos >= gatewayRoundNanos + intervalNanos) {
      gatewayRoundNanos = fromNanos;
      if (intervalNanos > 0) {
        core.gateway.add(0, () -> {}); // A paced thread wakes even if it has nothing to do.
      }
      forGateway.forEach(Runnable::run);
      forGateway.clear();
    }
    core.run(fromNanos, untilNanos, beginTurn);
  }

  private boolean isPaced() {
    return batching.intervalNanos() > 0 || !forGateway.isEmpty();
  }

  private void inGateway(long nanos, Runnable done) {
    if (batching.gatewayIntervalNanos() > 0 || !forGateway.isEmpty()) {
      forGateway.add(() -> core.gateway.add(nanos, done));
    } else {
      core.gateway.add(nanos, done);
    }
  }

  /** Returns how long the request that is being served has been in the server. */
  long waitedNanos() {
    return waitedNanos;
  }

  /** Serves a new connection's TCP handshake, WebSocket upgrade and hello, in the gateway alone. */
  void onHandshake(Runnable departure) {
    core.kernel.add(HANDSHAKE_PACKETS * costs.packet(), () -> {});
    answerInGateway(costs.session(), departure);
  }

  void onPing(Runnable departure) {
    answerInGateway(costs.event(), departure);
  }

  private void answerInGateway(long nanos, Runnable departure) {
    segment(false, () -> core.gateway.add(inJvm(nanos), () -> segment(false, departure)));
  }

  long dropped() {
    return dropped;
  }

  long workedNanos() {
    return core.kernel.workedNanos() + core.gateway.workedNanos() + core.protocol.workedNanos();
  }

  void onDatagram(Address from, byte[] bytes) {
    if (datagramsWaiting >= MAX_PACKETS_WAITING) {
      dropped++;
      return;
    }
    datagramsWaiting++;
    core.kernel.add(
        costs.packet(),
        () -> {
          datagramsWaiting--;
          if (socket.size() < costs.socket()) {
            socket.add(new Datagram(from, bytes));
          } else {
            dropped++;
          }
        });
  }

  void onRequest(Consumer<Service> request) {
    Runnable parsed = () -> requests.add(new Call(core.nanos(), request));
    segment(false, () -> inGateway(inJvm(costs.request() / 2), parsed));
  }

  void send(Runnable departure) {
    afterTurn.add(
        () ->
            core.protocol.add(
                inJvm(costs.datagram()), () -> core.kernel.add(costs.packet(), departure)));
  }

  void tellClient(Connection connection, Runnable departure) {
    Runnable sent =
        () -> {
          connection.unsent--;
          departure.run();
        };
    Runnable written = () -> segment(connection.unsent++ > 0, sent);
    hasToldClients = true;
    afterTurn.add(() -> inGateway(inJvm(costs.event()), written));
  }

  private void segment(boolean hasCompany, Runnable done) {
    int packets = hasCompany || segmentsWaiting >= CONNECTIONS ? 0 : 1;
    segmentsWaiting += packets;
    core.kernel.add(
        packets * costs.packet(),
        () -> {
          segmentsWaiting -= packets;
          done.run();
        });
  }

  private void beginTurnIfDue() {
    long nanos = core.nanos();
    if (isInTurn) {
      batching.onTurn(inputs, clientWakeUps + (hasToldClients ? 1 : 0), nanos - turnNanos, nanos);
      machine.node().stack().clock().addBusyNanos(nanos - turnNanos);
      machine.node().stack().links().setGap(batching.linkGapNanos());
      machine
          .node()
          .stack()
          .setProcessors(batching.processorPercent(), stolenTime.percentAt(nanos));
      inputs = 0;
      clientWakeUps = 0;
      hasToldClients = false;
    }
    isInTurn =
        batching.intervalNanos() > 0
            ? nanos >= turnNanos + batching.intervalNanos()
            : !socket.isEmpty() || !requests.isEmpty() || machine.isDue(nanos);
    if (isInTurn) {
      unread = MAX_DATAGRAMS_PER_TURN;
      turnNanos = nanos;
      machine.advance(nanos);
      core.protocol.add(inJvm(costs.datagram()), read);
    }
  }

  /** One at a time, so that what arrives meanwhile is read too. */
  private void read() {
    if (core.nanos() - turnNanos >= MAX_READING_NANOS && unread < MAX_DATAGRAMS_PER_TURN) {
      unread = 0;
    }
    if (unread == 0 || socket.isEmpty()) {
      machine.node().stack().setBacklogged(unread == 0);
      finishTurn();
      return;
    }
    unread--;
    inputs++;
    Datagram datagram = socket.remove();
    machine.receive(datagram.from, datagram.bytes);
    core.protocol.add(inJvm(costs.datagram() + costs.perByte() * datagram.bytes.length), read);
  }

  private void finishTurn() {
    machine.finishDiskWork(core.nanos());
    long spentNanos = 0;
    if (unread == 0) {
      machine.node().yieldToReplication();
    }
    while (spentNanos < MAX_REQUEST_NANOS_PER_TURN) {
      Call call = requests.poll();
      if (call == null) {
        break;
      }
      inputs++;
      clientWakeUps++;
      waitedNanos = core.nanos() - call.arrivedNanos;
      call.request.accept(machine.node().service());
      spentNanos += inJvm(costs.request() / 10);
    }
    machine.endTurn();
    for (Meter meter : meters) {
      spentNanos += inJvm(meter.owedNanos());
      meter.pay();
    }
    core.protocol.add(
        spentNanos,
        () -> {
          afterTurn.forEach(Runnable::run);
          afterTurn.clear();
        });
  }

  private long inJvm(long nanos) {
    double cold = Math.max(0, warmNanos - core.nanos()) / (double) COLD_NANOS;
    return (long) (nanos * (1 + (costs.coldFactor() - 1) * Math.min(1, cold)));
  }
}
