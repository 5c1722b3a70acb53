package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.group.GroupNode;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;

/**
 * Tests servers that are started with the wrong folder or name. The simulated fleet gives each
 * server one name and one address, so these tests run their nodes on a simple network of their own.
 */
class OperatorMistakesTest {
  private static final long TURN_NANOS = MILLISECONDS.toNanos(1);
  private static final List<Address> SEEDS = List.of(address(1), address(2), address(3));

  private final World world = new World(ScenarioSeed.replacing(1), null);
  private final Map<Address, Server> running = new LinkedHashMap<>();

  @Test
  void aFolderOfAnotherNameIsLeftUntouched() {
    Server s3 = foundCluster().get(2);
    s3.kill();
    long usedBytes = s3.disk.usedBytes();

    Server mistake = new Server("s4", address(4), s3.disk);
    runSeconds(1);

    assertThat(mistake.lastWords)
        .containsExactly("the data folder belongs to server s3, not to s4");
    assertThat(s3.disk.usedBytes()).isEqualTo(usedBytes);
    Server again = new Server("s3", address(3), s3.disk);
    runSeconds(3);
    assertThat(again.isReady()).isTrue();
  }

  @Test
  void aFolderOfAnotherClusterEndsItsServerAndNoOther() {
    List<Server> old = foundCluster();
    old.forEach(Server::kill);
    List<Server> healthy = foundCluster();

    healthy.get(2).kill();
    Server stray = new Server("s3", address(3), old.get(2).disk);
    runSeconds(3);

    assertThat(stray.lastWords).singleElement().asString().contains("another cluster");
    assertThat(healthy.subList(0, 2)).allMatch(Server::isReady);
    assertThat(healthy.get(0).init()).isEqualTo(new Answer.Created(false));
  }

  @Test
  void aFolderOfAnotherClusterDoesNotInfectAServerWithAnEmptyDisk() {
    List<Server> old = foundClusterWithBoard("old", "s4", "s5", "s1");
    old.forEach(Server::kill);
    List<Server> healthy = foundClusterWithBoard("north", "s1", "s2", "s3", "s4", "s5");

    // The two hear each other long before either hears a seed.
    healthy.forEach(server -> server.latencyNanos = MILLISECONDS.toNanos(100));
    healthy.subList(3, 5).forEach(Server::kill);
    Server stray = new Server("s4", address(4), old.get(3).disk);
    Server wiped = new Server("s5", address(5), newDisk());
    runSeconds(10);

    assertThat(stray.lastWords).singleElement().asString().contains("another cluster");
    assertThat(wiped.isReady()).isTrue();
    assertThat(wiped.node.service().replicas().next())
        .singleElement()
        .returns("member", Service.ReplicaInfo::status);
    assertThat(wiped.ask(new Request.Read("north", OptionalLong.of(0))))
        .isInstanceOfSatisfying(
            Answer.Found.class,
            found -> assertThat(new String(found.snapshot().stateJson(), UTF_8)).contains("north"));
  }

  @Test
  void aSecondServerOfOneNameIsTurnedAway() {
    List<Server> seeds = foundCluster();
    Server first = new Server("s4", address(4), newDisk());
    runSeconds(1);

    Server second = new Server("s4", address(5), newDisk());
    Server secondSeed = new Server("s2", address(6), newDisk());
    runSeconds(5);

    assertThat(second.lastWords).singleElement().asString().contains("named s4 is running");
    assertThat(secondSeed.lastWords).singleElement().asString().contains("named s2 is running");
    assertThat(seeds).allMatch(Server::isReady);
    assertThat(first.init()).isEqualTo(new Answer.Created(false));
  }

  @Test
  void aServerThatHasStoppedMayComeBackAtAnotherAddress() {
    Server s1 = foundCluster().get(0);
    Server first = new Server("s4", address(4), newDisk());
    runSeconds(1);

    first.kill();
    Server moved = new Server("s4", address(5), first.disk);
    runSeconds(5);

    assertThat(moved.isReady()).isTrue();
    var listed = new ArrayList<Service.ServerInfo>();
    s1.node.service().servers(listed::addAll, unused -> {});
    assertThat(listed)
        .map(Service.ServerInfo::address)
        .contains(address(5))
        .doesNotContain(address(4));
  }

  private List<Server> foundCluster() {
    List<Server> seeds =
        IntStream.rangeClosed(1, 3)
            .mapToObj(i -> new Server("s" + i, address(i), newDisk()))
            .toList();
    assertThat(seeds.get(0).init()).isEqualTo(new Answer.Created(true));
    return seeds;
  }

  /** Five servers, and a board whose one berth bears its name. */
  private List<Server> foundClusterWithBoard(String board, String... roster) {
    var servers = new ArrayList<>(foundCluster());
    servers.add(new Server("s4", address(4), newDisk()));
    servers.add(new Server("s5", address(5), newDisk()));
    byte[] init = ("{\"berths\":[\"" + board + "\"],\"cranes\":[]}").getBytes(UTF_8);
    assertThat(
            servers
                .get(0)
                .ask(
                    new Request.CreateBoard(
                        board,
                        "berth-plan",
                        roster.length,
                        "",
                        Stream.of(roster).map(ServerId::new).toList(),
                        init)))
        .isEqualTo(new Answer.Created(true));
    return servers;
  }

  private void runSeconds(int seconds) {
    long limitNanos = world.nanos() + SECONDS.toNanos(seconds);
    while (world.timeline().step(limitNanos)) {
      // Each server schedules its own next turn.
    }
  }

  private SimulatedDisk newDisk() {
    return new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
  }

  private static Address address(int host) {
    return new Address("10.0.0." + host, 7400);
  }

  private final class Server {
    final Address address;
    final SimulatedDisk disk;
    final Lane node;
    final List<String> lastWords = new ArrayList<>();
    final long startNanos = world.nanos();
    long latencyNanos = TURN_NANOS;

    Server(String name, Address address, SimulatedDisk disk) {
      this.address = address;
      this.disk = disk;
      var config =
          new NodeConfig(
              new ServerId(name),
              address,
              "",
              SEEDS,
              new byte[32],
              List.of(new BerthPlanApp()),
              LogSettings.small(),
              GroupSettings.DEFAULT);
      var stack =
          new GroupNode(
              config.forGroupNode(), this::send, disk, world.newRandom(), 0, lastWords::add);
      this.node = new Lane(config, stack, disk.openArchive(stack, Runnable::run));
      running.put(address, this);
      world.after(0, this::turn);
    }

    Answer init() {
      return ask(new Request.FoundCluster());
    }

    Answer ask(Request request) {
      var replies = new ArrayList<Reply>();
      node.service().submit(request, 3000, replies::add);
      runSeconds(3);
      return replies.get(0).answer();
    }

    boolean isReady() {
      return lastWords.isEmpty() && node.service().isReady();
    }

    void kill() {
      running.remove(address);
      disk.crash();
    }

    private void send(Address to, byte[] datagram) {
      world.after(
          latencyNanos,
          () ->
              Optional.ofNullable(running.get(to))
                  .ifPresent(peer -> peer.node.stack().onDatagram(address, datagram)));
    }

    private void turn() {
      if (running.get(address) != this) {
        return;
      }
      node.stack().advance(world.nanos() - startNanos, 0);
      node.stack().endTurn();
      if (lastWords.isEmpty()) {
        world.after(TURN_NANOS, this::turn);
      } else {
        kill();
      }
    }
  }
}
