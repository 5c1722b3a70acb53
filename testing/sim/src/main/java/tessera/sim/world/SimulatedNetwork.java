package tessera.sim.world;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.runtime.Network;
import tessera.sim.check.Violation;

/**
 * Carries datagrams between servers. Each direction between two servers is a separate wire with its
 * own faults. Cutting a wire also drops the datagrams in flight on it. The lanes of a server share
 * its wires, and reach each other in memory.
 */
public final class SimulatedNetwork {
  private static final long LEAST_LATENCY_NANOS = 50 * MICROS;
  private static final long JITTER_NANOS = 200 * MICROS;
  private static final long REORDERING_NANOS = 5 * MILLIS;
  private static final long STRAGGLING_NANOS = 10 * SECONDS;

  /** A held wire drops datagrams beyond this many, as a switch's buffer would. */
  private static final int MAX_HELD = 256;

  /** A bounce is the ICMP message with which a machine returns a datagram for a closed port. */
  private record Datagram(int fromLane, int toLane, byte[] bytes, boolean isBounce) {
    Datagram with(byte[] other) {
      return new Datagram(fromLane, toLane, other, isBounce);
    }
  }

  private static final class Wire {
    final SimulatedServer from;
    final SimulatedServer to;
    final List<Datagram> held = new ArrayList<>();
    boolean cut;
    boolean holding;
    boolean dropsJumbo;
    long delayNanos;
    long lastArrivalNanos;
    @Nullable Policer policer;

    Wire(SimulatedServer from, SimulatedServer to) {
      this.from = from;
      this.to = to;
    }

    boolean isNamed() {
      return !from.isReplaced() && !to.isReplaced();
    }
  }

  private final World world;
  private final RandomGenerator random;
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final List<Wire> wires = new ArrayList<>();
  private final Map<List<SimulatedServer>, Wire> byEnds = new HashMap<>();
  private final Map<Address, SimulatedServer> byAddress = new HashMap<>();
  private NetworkConditions conditions = NetworkConditions.CALM;
  private boolean rejects;
  private boolean hasJumboFrames;

  public SimulatedNetwork(World world) {
    this.world = world;
    this.random = world.newRandom();
  }

  public void setConditions(NetworkConditions conditions) {
    world.fault("the network is " + conditions);
    this.conditions = conditions;
  }

  /** Makes cuts and losses bounce their datagrams, as a packet filter that rejects them does. */
  public void rejectInsteadOfDropping() {
    world.fault("the network reports what it drops as sent to a closed port");
    rejects = true;
  }

  /** Gives all machines an MTU that allows jumbo datagrams. */
  public void useJumboFrames() {
    hasJumboFrames = true;
  }

  /** Makes one direction drop jumbo datagrams without a word, until it is repaired. */
  public void dropJumbo(ServerId from, ServerId to) {
    world.fault("drop jumbo datagrams " + from + " > " + to);
    wire(from, to).dropsJumbo = true;
  }

  public void cut(ServerId a, ServerId b) {
    world.fault("cut " + a + " - " + b);
    wire(a, b).cut = true;
    wire(b, a).cut = true;
  }

  public void cutOneWay(ServerId from, ServerId to) {
    world.fault("cut " + from + " > " + to);
    wire(from, to).cut = true;
  }

  /** Cuts every wire that leaves these servers for the others, or enters them, or both. */
  public void partition(List<ServerId> side, boolean leaving, boolean entering) {
    world.fault(
        "cut " + side + (leaving && entering ? " - " : leaving ? " > " : " < ") + "the rest");
    for (Wire wire : wires) {
      if (crosses(wire, side)) {
        wire.cut |= side.contains(wire.from.id()) ? leaving : entering;
      }
    }
  }

  /** Cuts these servers off from the others, both ways. */
  public void partition(List<ServerId> side) {
    partition(side, true, true);
  }

  /** Adds to the latency of one direction. */
  public void delay(ServerId from, ServerId to, long delayNanos) {
    world.fault("delay " + from + " > " + to + " by " + delayNanos / MILLIS + " ms");
    wire(from, to).delayNanos = delayNanos;
  }

  /** Limits the total bandwidth into a server until the wires are repaired. */
  public void narrow(ServerId to, long bytesPerSecond) {
    world.fault("narrow the way into " + to + " to " + bytesPerSecond + " bytes a second");
    var policer = new Policer(bytesPerSecond);
    wires.stream().filter(wire -> wire.to.id().equals(to)).forEach(wire -> wire.policer = policer);
  }

  /** Buffers the datagrams in one direction until that direction is repaired. */
  public void hold(ServerId from, ServerId to) {
    world.fault("hold " + from + " > " + to);
    wire(from, to).holding = true;
  }

  /** Ends the cut, delay or hold of one direction. */
  public void repairOneWay(ServerId from, ServerId to) {
    world.fault("mend " + from + " > " + to);
    repair(wire(from, to));
  }

  public void repair(ServerId a, ServerId b) {
    world.fault("mend " + a + " - " + b);
    repair(wire(a, b));
    repair(wire(b, a));
  }

  /** Repairs every wire between these servers and the others. */
  public void rejoin(List<ServerId> side) {
    world.fault("mend " + side + " - the rest");
    wires.stream().filter(wire -> crosses(wire, side)).forEach(this::repair);
  }

  /** Repairs every wire. The {@link NetworkConditions} stay in force. */
  public void heal() {
    world.fault("mend every wire");
    wires.forEach(this::repair);
  }

  /** Whether nothing is cut, delayed, held or lost. */
  public boolean isClear() {
    return conditions.equals(NetworkConditions.CALM)
        && wires.stream()
            .noneMatch(
                wire ->
                    wire.cut
                        || wire.holding
                        || wire.dropsJumbo
                        || wire.delayNanos > 0
                        || wire.policer != null);
  }

  /**
   * Lets a replaced machine reach these servers and no other machine. The methods that take names
   * leave its wires alone.
   */
  public void confine(SimulatedServer former, List<ServerId> side) {
    world.fault("confine " + former.label() + " to " + side);
    for (Wire wire : wires) {
      if (wire.from.equals(former) != wire.to.equals(former)) {
        SimulatedServer other = wire.from.equals(former) ? wire.to : wire.from;
        wire.cut = other.isReplaced() || !side.contains(other.id());
      }
    }
  }

  /** Mends the wires among these machines. */
  public void join(List<SimulatedServer> machines) {
    wires.stream()
        .filter(wire -> machines.contains(wire.from) && machines.contains(wire.to))
        .forEach(this::repair);
  }

  /** Connects a machine to all others, and gives it its address. */
  void connect(SimulatedServer server) {
    for (SimulatedServer other : servers) {
      addWire(server, other);
      addWire(other, server);
    }
    addWire(server, server);
    servers.add(server);
    onMoved(server);
  }

  void onMoved(SimulatedServer server) {
    byAddress.put(server.address(), server);
  }

  /** Returns the interface through which a process sends from this address. */
  Network at(Address from) {
    return new Network() {
      @Override
      public void send(Address to, byte[] bytes) {
        Wire wire = requireNonNull(byEnds.get(List.of(machineAt(from), machineAt(to))));
        SimulatedNetwork.this.send(wire, new Datagram(from.lane(), to.lane(), bytes, false));
      }

      @Override
      public boolean mayCarryJumbo(Address to) {
        return hasJumboFrames;
      }
    };
  }

  private void addWire(SimulatedServer from, SimulatedServer to) {
    var wire = new Wire(from, to);
    wires.add(wire);
    byEnds.put(List.of(from, to), wire);
  }

  private void send(Wire wire, Datagram datagram) {
    if (datagram.bytes().length
        > (hasJumboFrames ? Network.JUMBO_DATAGRAM_BYTES : Network.MAX_DATAGRAM_BYTES)) {
      throw new Violation(
          "datagrams fit the MTU", wire.from.id() + " sent " + datagram.bytes().length + " bytes");
    }
    world.trace().mix(datagram.bytes());
    if (wire.from.equals(wire.to) && datagram.fromLane() != datagram.toLane()) {
      world.after(SimulatedProcess.HANDOVER_NANOS, () -> deliver(wire, datagram));
      return;
    }
    if (happens(conditions.duplication())) {
      carry(wire, datagram.with(datagram.bytes().clone()));
    }
    carry(wire, datagram);
  }

  private void carry(Wire wire, Datagram datagram) {
    if (wire.cut || happens(conditions.loss())) {
      if (rejects) {
        bounce(wire, datagram);
      }
      return;
    }
    Datagram arriving =
        happens(conditions.garbling()) ? datagram.with(garble(datagram.bytes())) : datagram;
    long latencyNanos = LEAST_LATENCY_NANOS + random.nextLong(JITTER_NANOS) + wire.delayNanos;
    // Jitter alone keeps the order, as on a real path.
    wire.lastArrivalNanos = Math.max(wire.lastArrivalNanos, world.nanos() + latencyNanos);
    long lateNanos =
        happens(conditions.reordering())
            ? random.nextLong(REORDERING_NANOS)
            : happens(conditions.straggling()) ? random.nextLong(STRAGGLING_NANOS) : 0;
    world.after(wire.lastArrivalNanos - world.nanos() + lateNanos, () -> arrive(wire, arriving));
  }

  private byte[] garble(byte[] datagram) {
    if (datagram.length == 0) {
      return datagram; // This is the report on a datagram that was cut down to nothing.
    }
    int at = random.nextInt(datagram.length);
    if (random.nextInt(4) == 0) {
      return Arrays.copyOf(datagram, at);
    }
    datagram[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return datagram;
  }

  private void arrive(Wire wire, Datagram datagram) {
    if (wire.cut
        || (wire.dropsJumbo && datagram.bytes().length > Network.MAX_DATAGRAM_BYTES)
        || (wire.policer != null && !wire.policer.admits(datagram.bytes().length, world.nanos()))) {
      return;
    }
    if (!wire.holding) {
      deliver(wire, datagram);
    } else if (wire.held.size() < MAX_HELD) {
      wire.held.add(datagram);
    }
  }

  private void deliver(Wire wire, Datagram datagram) {
    if (datagram.isBounce()) {
      wire.to.onBounce(datagram.toLane(), datagram.bytes());
    } else if (wire.to.hasClosedPort()) {
      bounce(wire, datagram);
    } else {
      Address from = wire.from.address().withLane(datagram.fromLane());
      wire.to.onDatagram(from, datagram.toLane(), datagram.bytes());
    }
  }

  private void bounce(Wire wire, Datagram datagram) {
    if (!datagram.isBounce()) {
      carry(
          requireNonNull(byEnds.get(List.of(wire.to, wire.from))),
          new Datagram(
              /* fromLane= */ datagram.toLane(),
              /* toLane= */ datagram.fromLane(),
              datagram.bytes(),
              true));
    }
  }

  private void repair(Wire wire) {
    wire.cut = false;
    wire.holding = false;
    wire.dropsJumbo = false;
    wire.policer = null;
    wire.delayNanos = 0;
    wire.lastArrivalNanos = 0;
    wire.held.forEach(datagram -> world.after(0, () -> arrive(wire, datagram)));
    wire.held.clear();
  }

  private boolean happens(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private static boolean crosses(Wire wire, List<ServerId> side) {
    return wire.isNamed() && side.contains(wire.from.id()) != side.contains(wire.to.id());
  }

  /** Once a replaced machine is off, its address leads to its successor, as a seed's name would. */
  private SimulatedServer machineAt(Address address) {
    SimulatedServer machine = requireNonNull(byAddress.get(address.withLane(0)));
    return machine.isReplaced() && !machine.isUp() ? wire(machine.id(), machine.id()).to : machine;
  }

  private Wire wire(ServerId from, ServerId to) {
    return wires.stream()
        .filter(wire -> wire.isNamed() && wire.from.id().equals(from) && wire.to.id().equals(to))
        .findFirst()
        .orElseThrow();
  }
}
