package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.api.Service;
import tessera.base.Address;
import tessera.node.Node;

/**
 * A machine's turns when work takes time. They follow the server's {@code ProtocolThread}, limits
 * and all, and share one core with the gateway and the kernel. Nothing leaves before a turn ends.
 */
final class CostedEventLoop {
  private static final int MAX_DATAGRAMS_PER_TURN = 256;
  private static final int MAX_DATAGRAMS_AFTER_PAUSE = 1 << 14;
  private static final long PAUSE_NANOS = 20 * MILLIS;
  private static final int MAX_REQUESTS_PER_CROWDED_TURN = 32;
  private static final long MAX_REQUEST_NANOS_PER_TURN = 5 * MILLIS;
  private static final long COLD_NANOS = 30 * SECONDS;

  /** Beyond this many the network card drops packets, at no cost. */
  private static final int MAX_PACKETS_WAITING = 2_048;

  /** With a packet waiting on each of so many, further requests and answers share those. */
  private static final int CONNECTIONS = 128;

  private record Datagram(Address from, byte[] bytes) {}

  private record Call(long arrivedNanos, Consumer<Service> request) {}

  /** A client's. What is written while an earlier packet waits goes with that one. */
  static final class Connection {
    private int unsent;
  }

  /** A figure of the node's, each step of which has a price. */
  private static final class Meter {
    final LongSupplier value;
    final long priceNanos;
    long paid;

    Meter(Node node, String name, long priceNanos) {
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
      long before = paid;
      paid = value.getAsLong();
      return (paid - before) * priceNanos;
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
  private long turnNanos;
  private int unread;
  private int datagramsWaiting;
  private int segmentsWaiting;
  private long waitedNanos;
  private long dropped;

  CostedEventLoop(SimulatedMachine machine, CostModel costs, long nanos, boolean isCold) {
    this.machine = machine;
    this.costs = costs;
    this.warmNanos = isCold ? nanos + COLD_NANOS : 0;
    this.core = new SharedCore(costs.wake());
    Node node = machine.node();
    this.meters =
        List.of(
            new Meter(node, "log_syncs_total", costs.sync()),
            new Meter(node, "sessions_total", costs.session()),
            new Meter(node, "views_proposed_total", costs.view()),
            new Meter(node, "views_installed_total", costs.view()));
  }

  boolean isBusy() {
    return core.isBusy() || !socket.isEmpty() || !requests.isEmpty();
  }

  void run(long fromNanos, long untilNanos) {
    core.run(fromNanos, untilNanos, beginTurn);
  }

  /** For how long the request that is being served has been in the server. */
  long waitedNanos() {
    return waitedNanos;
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
    segment(false, () -> core.gateway.add(inJvm(costs.request() / 2), parsed));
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
    afterTurn.add(() -> core.gateway.add(inJvm(costs.event()), written));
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
    if (!socket.isEmpty() || !requests.isEmpty() || machine.isDue(nanos)) {
      unread = nanos - turnNanos > PAUSE_NANOS ? MAX_DATAGRAMS_AFTER_PAUSE : MAX_DATAGRAMS_PER_TURN;
      turnNanos = nanos;
      machine.advance(nanos);
      core.protocol.add(inJvm(costs.datagram()), read);
    }
  }

  /** One at a time, so that what arrives meanwhile is read too. */
  private void read() {
    if (unread == 0 || socket.isEmpty()) {
      finishTurn();
      return;
    }
    unread--;
    Datagram datagram = socket.remove();
    machine.receive(datagram.from, datagram.bytes);
    core.protocol.add(inJvm(costs.datagram() + costs.perByte() * datagram.bytes.length), read);
  }

  private void finishTurn() {
    machine.finishDiskWork(core.nanos());
    long spentNanos = 0;
    int most = unread == 0 ? MAX_REQUESTS_PER_CROWDED_TURN : Integer.MAX_VALUE;
    for (int i = 0; i < most && spentNanos < MAX_REQUEST_NANOS_PER_TURN; i++) {
      Call call = requests.poll();
      if (call == null) {
        break;
      }
      waitedNanos = core.nanos() - call.arrivedNanos;
      call.request.accept(machine.node().service());
      spentNanos += inJvm(costs.request() / 2);
    }
    machine.endTurn();
    for (Meter meter : meters) {
      spentNanos += inJvm(meter.owedNanos());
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
