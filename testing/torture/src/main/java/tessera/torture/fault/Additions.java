package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tessera.torture.load.FeedConsumer;
import tessera.torture.load.Finders;
import tessera.torture.load.Historians;
import tessera.torture.load.PolicyKeeper;
import tessera.torture.load.Steward;
import tessera.torture.record.Entry.Experiment.Kind;
import tessera.torture.record.Entry.SideFault;
import tessera.torture.record.Recorder;

/**
 * The experiment with the past, reverts, labels, deletion, the feed, listing, search and the
 * policy. They are all in use while six servers in three zones fail in every way, and take
 * stand-ins.
 */
final class Additions {
  private static final int SERVERS = 6;
  private static final int ZONES = 3;
  private static final int APPEND_PERIOD_MS = 50;
  private static final int STEWARD_REST_MS = 60;

  /** A server counts as down after 15 s, and its boards take stand-ins a second later. */
  private static final int STAND_IN_MS = 17_000;

  private final Cluster main;
  private final Recorder recorder;
  private final Random seeds;

  Additions(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    seeds = new Random(seed);
  }

  void play() throws IOException, InterruptedException {
    try (var cluster =
            new LoadedCluster(main, Kind.STAND_INS, SERVERS, recorder, seeds.nextLong());
        var client = cluster.side.additionsClient(seeds.nextLong())) {
      var side = cluster.side;
      var policy = side.cluster.folder.resolve("policy.json").toAbsolutePath();
      var keeper =
          new PolicyKeeper(
              client,
              policy,
              subject -> side.cluster.launcher.run("token", "--subject", subject, "--read=*"));
      for (int i = 0; i < SERVERS; i++) {
        var server = side.cluster.servers.get(i);
        server.setOption("--zone", "z" + i % ZONES);
        server.setOption("--stand-in-after", 1);
        server.setOption("--policy", policy);
      }
      side.found();
      for (String board : List.of("north", "south")) {
        side.require("the making of " + board, () -> side.client.make("s1", board, 3));
      }
      var historians = new Historians(client);
      historians.prepare();
      historians.start();
      keeper.start();
      new Finders(client).start();
      for (String name : List.of("ines", "omar", "pia")) {
        client.start(STEWARD_REST_MS, new Steward(client, name)::takeTurn);
      }
      side.client.start(APPEND_PERIOD_MS, true);
      var consumers = new ArrayList<>(List.of(new FeedConsumer(client)));
      consumers.get(0).start();

      for (var fault : cluster.choices.shuffled(faults(cluster))) {
        cluster.choices.sleep(1_000, 2_000);
        fault.play();
        side.recordExits();
        side.awaitReady();
        if (consumers.size() == 1) {
          var halves = consumers.get(0).split();
          halves.forEach(FeedConsumer::start);
          consumers.addAll(halves);
        }
      }

      client.stop();
      for (var consumer : consumers) {
        consumer.finish();
      }
      side.readBack();
    }
  }

  private List<Nemesis.Script> faults(LoadedCluster cluster) {
    var choices = cluster.choices;
    return List.of(
        () -> pauseInTurn(cluster),
        () -> flapZone(cluster),
        () -> wipeBesideReturningZone(cluster),
        () -> restart(cluster, choices.some(SERVERS)),
        () -> restart(cluster, choices.some(2)),
        () -> {
          for (int i = 0; i < 3; i++) {
            partition(cluster, choices.minority(), 1_000, 6_000);
          }
        });
  }

  private void pauseInTurn(LoadedCluster cluster) throws IOException, InterruptedException {
    for (var server : cluster.choices.some(3)) {
      long from = recorder.now();
      server.signal("STOP");
      cluster.choices.sleep(500, 7_000);
      server.signal("CONT");
      cluster.side.recordFault(SideFault.PAUSE + server.name, from);
    }
  }

  /**
   * The zone returns while its boards take stand-ins, and leaves while it takes its places back.
   */
  private void flapZone(LoadedCluster cluster) throws IOException, InterruptedException {
    var zone = anyZone(cluster);
    partition(cluster, zone, STAND_IN_MS - 1_000, STAND_IN_MS + 4_000);
    for (int i = 0; i < 2; i++) {
      cluster.choices.sleep(1_000, 8_000);
      partition(cluster, zone, 1_000, 5_000);
    }
  }

  /** The zone is dead for long enough to get stand-ins. One of its servers returns empty. */
  private void wipeBesideReturningZone(LoadedCluster cluster)
      throws IOException, InterruptedException {
    var zone = anyZone(cluster);
    long from = recorder.now();
    for (var server : zone) {
      server.cutPower();
    }
    cluster.choices.sleep(STAND_IN_MS + 3_000, STAND_IN_MS + 8_000);
    zone.get(0).wipe();
    cluster.restart(zone);
    cluster.side.recordFault(
        "no power for %s, the first wiped".formatted(Faults.names(zone)), from);
  }

  private void restart(LoadedCluster cluster, List<Server> some)
      throws IOException, InterruptedException {
    long from = recorder.now();
    cluster.restart(some);
    cluster.side.recordFault("kill " + Faults.names(some), from);
  }

  private void partition(LoadedCluster cluster, List<Server> some, int minMs, int maxMs)
      throws IOException, InterruptedException {
    long from = recorder.now();
    cluster.partition(some);
    cluster.side.recordFault(SideFault.CUT + Faults.names(some), from);
    cluster.choices.sleep(minMs, maxMs);
    cluster.heal();
    cluster.side.recordFault("partition " + Faults.names(some), from);
  }

  private static List<Server> anyZone(LoadedCluster cluster) {
    var servers = cluster.side.cluster.servers;
    int zone = cluster.choices.random.nextInt(ZONES);
    return cluster.choices.shuffled(List.of(servers.get(zone), servers.get(zone + ZONES)));
  }
}
