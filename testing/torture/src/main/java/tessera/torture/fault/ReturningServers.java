package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment.Kind;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** The harsh experiments with servers that are replaced, declared lost or wiped, and return. */
final class ReturningServers {
  private static final int PARTITIONS = 6;
  private static final int DRAINS = 3;

  /** How long the operator waits for a wiped server before repairing the network. */
  private static final long PATIENCE = 8 * Time.SECOND;

  private final Cluster main;
  private final Recorder recorder;
  private final Random seeds;

  ReturningServers(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    seeds = new Random(seed);
  }

  /**
   * A server is cut off, and perhaps frozen, and an empty one takes its name at another address.
   * The first then goes on, with each of the others on its side of a partition at some time.
   */
  void replace() throws IOException, InterruptedException {
    try (var cluster = new LoadedCluster(main, Kind.REPLACED, 6, recorder, seeds.nextLong())) {
      var side = cluster.side;
      var choices = cluster.choices;
      var order = choices.some(6);
      var old = order.get(0);
      side.found();
      cluster.make("three", order.subList(0, 3));
      cluster.make("five", order.subList(0, 5));
      cluster.make("bystander", order.subList(3, 6));
      cluster.load(true);

      long from = recorder.now();
      boolean freezes = choices.random.nextBoolean();
      // A second server misses the replacement, unless the directory or a board needs it.
      var unaware = order.subList(3, 5).stream().filter(s -> side.names.indexOf(s.name) > 2);
      var away = new ArrayList<>(unaware.limit(choices.random.nextInt(2)).toList());
      away.add(old);
      cluster.partition(away);
      if (freezes) {
        old.signal("STOP");
      }
      var successor = side.cluster.newcomer();
      successor.takeNameOf(old);
      successor.start();
      side.require("the successor to be ready", () -> side.client.get(successor.name, "/readyz"));
      side.names.add(successor.name);
      side.client.useGateways(side.names);
      if (choices.random.nextBoolean()) {
        cluster.restart(order.subList(1, 2));
        side.require("a restart", () -> side.client.get(order.get(1).name, "/readyz"));
      }
      for (int i = 0; i < PARTITIONS; i++) {
        cluster.partition(List.of(old, order.get(1 + i % 4), order.get(3 + (i + 1) % 3)));
        choices.sleep(500, 1_500);
        old.signal("CONT");
        choices.sleep(2_000, 4_000);
      }
      cluster.heal();
      choices.sleep(4_000, 5_000);
      // It may well have ended by itself.
      old.kill();
      side.names.remove(old.name);
      side.recordFault(
          "%s replaced while %s".formatted(old.name, freezes ? "frozen" : "cut off"), from);
      cluster.readBack();
    }
  }

  /**
   * Two boards go on from s4, which had fallen behind, after a true {@code accept-loss}. The lost
   * servers then start again together, with their disks and the lost edits.
   */
  void declareLost() throws IOException, InterruptedException {
    try (var cluster = new LoadedCluster(main, Kind.BOARD_LOSS, 7, recorder, seeds.nextLong())) {
      var side = cluster.side;
      var choices = cluster.choices;
      side.found();
      side.make("three", "s4", "s5", "s6");
      side.make("four", "s4", "s5", "s6", "s7");
      side.make("bystander", "s1", "s2", "s5");
      cluster.load(false);
      var held = side.client.get("s4", "/v1/replicas");
      choices.sleep(1_000, 1_100);
      side.server("s4").kill();
      long survivorKilledAt = recorder.now();
      choices.sleep(3_000, 4_000);

      long from = recorder.now();
      var lost = side.servers("s5", "s6", "s7");
      lost.forEach(Server::sendKill);
      lost.forEach(Server::kill);
      side.start("s4");
      AcceptLoss.recordLosses(side, held, survivorKilledAt, recorder);
      AcceptLoss.sendWithRetries(side, "s1", "three", "s5", "s6");
      AcceptLoss.sendWithRetries(side, "s2", "four", "s5", "s6", "s7");
      choices.sleep(0, 5_000);
      cluster.restart(lost);
      side.recordFault("a majority of two boards declared lost, until it returns", from);
      choices.sleep(5_000, 8_000);
      cluster.readBack();
    }
  }

  /**
   * An operator replaces the disks of a board one after another, each as soon as the last server
   * says that it is ready. Meanwhile one of them is drained, and one replica is behind.
   */
  void wipeWhenReady() throws IOException, InterruptedException {
    try (var cluster = new LoadedCluster(main, Kind.PACED_WIPES, 6, recorder, seeds.nextLong())) {
      var side = cluster.side;
      var choices = cluster.choices;
      side.found();
      cluster.make("north", choices.some(3));
      cluster.make("south", choices.some(3));
      cluster.make("five", choices.some(5));
      cluster.load(true);
      boolean works = true;
      for (int i = 0; works && i < DRAINS; i++) {
        var placement = side.client.get("s1", "/v1/placement").answer().path("boards");
        var trio = choices.named(Json.strings(placement.path(i % 2 == 0 ? "north" : "south")));
        works = wipeInTurn(cluster, trio, i == 0 ? trio.get(0) : choices.any(trio));
      }
      cluster.readBack();
    }
  }

  /** Returns whether every server became ready again. */
  private boolean wipeInTurn(LoadedCluster cluster, List<Server> trio, Server drained)
      throws IOException, InterruptedException {
    var side = cluster.side;
    long from = recorder.now();
    cluster.cut(trio.subList(2, 3), trio.subList(0, 2));
    cluster.choices.sleep(1_500, 2_500);
    for (var server : trio) {
      side.recordExits();
      side.destroy(server.name);
      if (server.equals(trio.get(0))) {
        order(side, cluster.choices.anyBut(trio), "drain", drained);
      }
      server.start();
      Supplier<Exchange> readiness = () -> side.client.get(server.name, "/readyz");
      if (!SideCluster.retry(recorder.now() + PATIENCE, readiness, SideCluster::succeeded)
          .is("ok")) {
        cluster.heal();
        if (!side.require(server.name + " to be ready", readiness)) {
          return false;
        }
      }
    }
    cluster.heal();
    side.require("an undrain", () -> order(side, drained, "undrain", drained));
    side.awaitReady();
    side.recordFault("%s wiped, %s drained".formatted(Faults.names(trio), drained.name), from);
    return true;
  }

  private static Exchange order(SideCluster side, Server through, String verb, Server server) {
    String path = "/v1/servers/%s/%s".formatted(server.name, verb);
    return side.client.ask(Action.COMMAND, "", through.name, "POST", path, Json.object());
  }
}
