package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.backup.ClusterClient;
import tessera.backup.Restore;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.control.BackupOfFleet;
import tessera.control.fleet.FleetSettings;
import tessera.group.GroupNode;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;
import tessera.runtime.Network;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;

/**
 * Numbered machines for scenarios with several clusters, different lists of seeds, or redirected
 * datagrams, none of which the simulated fleet has. Machine 4 runs the server s4.
 */
final class Machines {
  /** The destination of a datagram that is dropped. */
  static final int NOWHERE = 0;

  /** Machine 4 is also reached at the address of number 104, as by a host name. */
  static final int ALIAS = 100;

  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);
  private static final String NETWORK = "10.0.0.";

  private final World world = new World(ScenarioSeed.replacing(1), null);
  private final Map<Integer, Machine> machines = new TreeMap<>();
  private IntBinaryOperator routing = (from, to) -> to;

  private final FleetSettings settings;
  private final Map<Integer, Long> pins = new TreeMap<>();

  private long clockShiftMillis;

  Machines(int keepers) {
    this.settings = FleetSettings.DEFAULT.withKeepers(keepers);
  }

  Machines() {
    this(FleetSettings.DEFAULT.keepers());
  }

  Machine get(int number) {
    return requireNonNull(machines.get(number));
  }

  /** Starts servers on empty disks, in place of whatever ran on those machines. */
  void startEmpty(List<Integer> seeds, int... numbers) {
    for (int number : numbers) {
      var disk = new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
      machines.put(number, new Machine(number, name(number), seeds, disk));
    }
  }

  /** Like {@link #startEmpty}, but machine 4 runs the server t4. */
  void startRenamed(List<Integer> seeds, int... numbers) {
    for (int number : numbers) {
      var disk = new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
      machines.put(number, new Machine(number, new ServerId("t" + number), seeds, disk));
    }
  }

  /** Starts a second server with the name of another machine's, on an empty disk. */
  void startNamesake(List<Integer> seeds, int number, int original) {
    var disk = new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
    machines.put(number, new Machine(number, name(original), seeds, disk));
  }

  /** Pins whatever starts on those machines from now on. */
  void pin(long cluster, int... numbers) {
    Arrays.stream(numbers).forEach(number -> pins.put(number, cluster));
  }

  void restart(int... numbers) {
    for (int number : numbers) {
      restart(get(number));
    }
  }

  /** Starts a former process's server again on its disk, in place of whatever runs there now. */
  void restart(Machine former) {
    former.kill();
    machines.put(former.number, new Machine(former.number, former.name, former.seeds, former.disk));
  }

  /** Gives its address back to a process that was paused while another had it. That one ends. */
  void resume(Machine former) {
    get(former.number).kill();
    machines.put(former.number, former);
    world.after(0, former::turn);
  }

  /** Starts a server again on a former copy of its disk. */
  void restartOn(SimulatedDisk.Image image, int number) {
    Machine former = get(number);
    former.kill();
    var disk = new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
    disk.restore(image);
    machines.put(number, new Machine(number, former.name, former.seeds, disk));
  }

  void restartWith(List<Integer> seeds, int number) {
    Machine former = get(number);
    former.kill();
    machines.put(number, new Machine(number, former.name, seeds, former.disk));
  }

  /** Sets where a datagram from one machine to another arrives. */
  void route(IntBinaryOperator routing) {
    this.routing = routing;
  }

  void cutOff(Integer... side) {
    List<Integer> inside = List.of(side);
    route((from, to) -> inside.contains(from) == inside.contains(to) ? to : NOWHERE);
  }

  void heal() {
    route((from, to) -> to);
  }

  void runSeconds(int seconds) {
    runMillis(SECONDS.toMillis(seconds));
  }

  void runMillis(long millis) {
    long limitNanos = world.nanos() + MILLISECONDS.toNanos(millis);
    while (world.timeline().step(limitNanos)) {
      // Each machine schedules its own next turn.
    }
  }

  void await(String what, BooleanSupplier condition) {
    for (int second = 0; !condition.getAsBoolean(); second++) {
      assertThat(second).as("seconds until %s", what).isLessThan(60);
      runSeconds(1);
    }
  }

  void awaitReady(int... numbers) {
    await(
        Arrays.toString(numbers) + " are ready",
        () -> Arrays.stream(numbers).allMatch(number -> get(number).isReady()));
  }

  /** Sets every machine's clock, as a site does that has no source of time. */
  void shiftClocks(long millis) {
    clockShiftMillis += millis;
  }

  long wallMillis() {
    return clockShiftMillis + NANOSECONDS.toMillis(world.nanos());
  }

  static ServerId name(int number) {
    return new ServerId("s" + number);
  }

  static Address address(int number) {
    return new Address(NETWORK + number, 7400);
  }

  private static int numberAt(Address address) {
    return Integer.parseInt(address.host().substring(NETWORK.length())) % ALIAS;
  }

  final class Machine implements Network {
    final Lane node;
    final List<String> lastWords = new ArrayList<>();
    private final int number;
    private final ServerId name;
    private final List<Integer> seeds;
    private final SimulatedDisk disk;
    private final long startNanos = world.nanos();
    private boolean isKilled;
    private boolean isFrozen;

    private Machine(int number, ServerId name, List<Integer> seeds, SimulatedDisk disk) {
      this.name = name;
      this.number = number;
      this.seeds = seeds;
      this.disk = disk;
      var config =
          new NodeConfig(
                  name,
                  address(number),
                  "",
                  seeds.stream().map(Machines::address).toList(),
                  new byte[32],
                  List.of(new BerthPlanApp()),
                  LogSettings.small(),
                  GroupSettings.DEFAULT)
              .with(settings)
              .pinnedTo(pins.getOrDefault(number, 0L));
      var stack =
          new GroupNode(
              config.forGroupNode(), this, disk, world.newRandom(), wallMillis(), lastWords::add);
      this.node = new Lane(config, stack, disk.openArchive(stack, Runnable::run));
      world.after(0, this::turn);
    }

    Answer ask(Request request) {
      var replies = new ArrayList<Reply>();
      node.service().submit(request, 5_000, replies::add);
      await("the answer comes", () -> !replies.isEmpty());
      return replies.get(0).answer();
    }

    BackupArchive backUp() {
      List<BackupArchive> taken = BackupOfFleet.begin(this::insist);
      await("the backup ends", () -> !taken.isEmpty());
      return taken.get(0);
    }

    void restore(BackupArchive archive) {
      var done = new ArrayList<Restore.Summary>();
      new Restore(this::insist, archive, 1, OptionalLong.empty(), 2, done::add).start();
      await("the restore ends", () -> !done.isEmpty());
    }

    private void insist(BackupRequest request, Consumer<Answer> done) {
      Consumer<Reply> onReply =
          reply -> {
            if (ClusterClient.isWorthRetrying(reply.answer())) {
              insist(request, done);
            } else {
              done.accept(reply.answer());
            }
          };
      world.after(
          Duration.ofMillis(20).toNanos(), () -> node.service().submit(request, 5_000, onReply));
    }

    Answer init() {
      return ask(new Request.FoundCluster());
    }

    Answer create(String board, int... roster) {
      List<ServerId> servers = Arrays.stream(roster).mapToObj(Machines::name).toList();
      byte[] init = "{\"berths\":[\"B1\"],\"cranes\":[]}".getBytes(UTF_8);
      return ask(new Request.CreateBoard(board, "berth-plan", roster.length, "", servers, init));
    }

    Answer read(String board) {
      return ask(new Request.Read(board, OptionalLong.empty()));
    }

    Answer book(String board, String call) {
      String ops =
          "[{\"op\":\"book\",\"call\":{\"id\":\"%s\",\"berth\":\"B1\",\"start\":0,\"end\":5}}]";
      var part = new Request.Part(board, ops.formatted(call).getBytes(UTF_8));
      return ask(new Request.Edit("ines", call, 1, wallMillis(), 0, List.of(part)));
    }

    boolean isFenced() {
      return isRunning()
          && read("north") instanceof Answer.Refused refused
          && refused.message().contains("is fenced");
    }

    SimulatedDisk.Image copyDisk() {
      return disk.image();
    }

    long cluster() {
      return node.directory().cluster();
    }

    boolean isReady() {
      return isRunning() && node.service().isReady();
    }

    void setFrozen(boolean isFrozen) {
      this.isFrozen = isFrozen;
    }

    void kill() {
      isKilled = true;
      disk.crash();
    }

    private boolean isRunning() {
      return !isKilled && lastWords.isEmpty() && equals(machines.get(number));
    }

    @Override
    public Address resolved(Address address) {
      return address(numberAt(address));
    }

    @Override
    public void send(Address to, byte[] datagram) {
      int actual = routing.applyAsInt(number, numberAt(to));
      world.after(
          TURN_NANOS,
          () -> {
            Machine peer = machines.get(actual);
            if (peer != null && peer.isRunning() && !peer.isFrozen) {
              peer.node.stack().onDatagram(address(number), datagram);
            }
          });
    }

    private void turn() {
      if (isRunning()) {
        if (!isFrozen) {
          node.stack().advance(world.nanos() - startNanos, wallMillis());
          node.stack().endTurn();
        }
        world.after(TURN_NANOS, this::turn);
      }
    }
  }
}
