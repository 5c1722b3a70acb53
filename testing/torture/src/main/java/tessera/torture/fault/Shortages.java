package tessera.torture.fault;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tessera.torture.load.HostileClients;
import tessera.torture.record.Entry.Experiment.Kind;
import tessera.torture.record.Recorder;

/** The harsh experiments with servers that are short of disk or memory, and hold large boards. */
final class Shortages {
  private static final int SERVERS = 4;

  private final Cluster main;
  private final Recorder recorder;
  private final Random seeds;

  Shortages(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    seeds = new Random(seed);
  }

  /**
   * Another program fills one disk, then two, then all. Each time a large board is deleted and a
   * full server restarts. With one full disk every board must work, and with room, every server.
   */
  void fillDisks() throws IOException, InterruptedException {
    var disks = new ArrayList<SmallDisk>();
    try (var cluster = newCluster(Kind.FULL_DISK)) {
      var side = cluster.side;
      for (String server : side.names) {
        disks.add(new SmallDisk(side.server(server)));
      }
      var large = found(cluster, 6);
      large.write(60);
      for (int count : List.of(1, 2, SERVERS)) {
        long from = recorder.now();
        var full = cluster.choices.some(count);
        // A server makes room by giving up history, and the other program takes that too.
        for (int round = 0; round < 30; round++) {
          for (var server : full) {
            disks.get(side.names.indexOf(server.name)).fill();
          }
          if (round == 0) {
            large.delete(List.of(large.names.get(count)));
          }
          large.write(1);
        }
        if (count == 1) {
          requireEdits(side, List.of(cluster.choices.anyBut(full).name));
        }
        cluster.restart(full.subList(0, 1));
        cluster.choices.sleep(5_000, 8_000);
        for (var disk : disks) {
          disk.free();
        }
        side.recordFault("the disks of %s full".formatted(Faults.names(full)), from);
        side.awaitReady();
        requireEdits(side, side.names);
      }
      large.requireKept();
      cluster.readBack();
    } finally {
      disks.forEach(SmallDisk::close);
    }
  }

  /**
   * Large boards grow until small heaps refuse them, and hostile clients attack. Then all servers
   * restart, one is filled anew over a slow and lossy link, and the boards are deleted at once.
   */
  void fillHeaps() throws IOException, InterruptedException {
    try (var cluster = newCluster(Kind.SMALL_HEAP)) {
      var side = cluster.side;
      var all = cluster.choices.some(SERVERS);
      all.forEach(server -> server.limitHeap("256m"));
      var large = found(cluster, 16);
      long from = recorder.now();
      large.write(70);
      var urls = side.names.stream().map(side::url).map(URI::create).toList();
      new HostileClients(urls, side.token, large.names, cluster.choices.random)
          .attackFor(Duration.ofSeconds(20));
      side.recordFault("full heaps and hostile clients", from);
      cluster.restart(all);
      side.awaitReady();

      from = recorder.now();
      var wiped = all.get(0);
      side.recordExits();
      side.destroy(wiped.name);
      cluster.narrow(wiped, 8_000);
      wiped.start();
      side.awaitReady();
      cluster.heal();
      side.recordFault(wiped.name + " wiped behind a slow link", from);
      large.requireKept();
      large.deleteAll();
      cluster.restart(all);
      cluster.readBack();
    }
  }

  private LoadedCluster newCluster(Kind kind) throws IOException, InterruptedException {
    return new LoadedCluster(main, kind, SERVERS, recorder, seeds.nextLong());
  }

  private static LargeBoards found(LoadedCluster cluster, int largeBoards)
      throws IOException, InterruptedException {
    cluster.side.found();
    cluster.make("north", cluster.choices.some(3));
    cluster.make("south", cluster.choices.some(3));
    cluster.make("four", cluster.choices.some(4));
    cluster.load(true);
    return new LargeBoards(cluster.side, largeBoards, cluster.choices);
  }

  private static void requireEdits(SideCluster side, List<String> servers)
      throws InterruptedException {
    for (String server : servers) {
      for (String board : side.client.boards()) {
        side.require(
            "an edit of " + board,
            () -> side.client.send(server, side.client.append(List.of(board))));
      }
    }
  }
}
