package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.torture.load.Target;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** Plays episodes of faults, one after another. Each leaves every server running and connected. */
public final class Nemesis {
  /** The cluster did not become whole again, so a further fault might exceed the assumptions. */
  static final class NotRecovered extends IOException {
    private static final long serialVersionUID = 1;
  }

  private interface Script {
    void play() throws IOException, InterruptedException;
  }

  private record Episode(String name, boolean needsFirewall, Script script) {}

  private final List<Server> all;
  private final Recorder recorder;
  private final Health health;
  private final Faults faults;
  private final Random random;
  private final boolean hasFirewall;

  public Nemesis(
      Cluster cluster, @Nullable Firewall firewall, Target target, Recorder recorder, long seed) {
    this.recorder = recorder;
    all = cluster.servers;
    health = new Health(all, target, recorder);
    faults = new Faults(all, firewall, health, recorder);
    random = new Random(seed);
    hasFirewall = firewall != null;
  }

  /** The first round keeps this order, so that a short run meets the harshest faults. */
  private List<Episode> episodes() {
    return List.of(
        new Episode("partition", true, () -> hold(faults.partition(minority()), 6_500, 8_000)),
        new Episode("kill all", false, this::killAll),
        new Episode("old disk behind a partition", true, () -> amnesia(true)),
        new Episode(
            "pause", false, () -> hold(faults.pause(some(1 + random.nextInt(2))), 300, 5_000)),
        new Episode("wipe", false, () -> swapDisk(false, some(1))),
        new Episode(
            "one-way partition",
            true,
            () -> hold(faults.oneWay(minority(), random.nextBoolean()), 2_000, 5_000)),
        new Episode("packet loss", true, () -> hold(lossAnywhere(), 2_000, 6_000)),
        new Episode("partial partition", true, this::partial),
        new Episode("kill one", false, () -> hold(faults.kill(some(1)), 0, 5_000)),
        new Episode("old disk", false, () -> swapDisk(true, some(1))),
        new Episode(
            "kill several",
            false,
            () -> hold(faults.kill(some(2 + random.nextInt(all.size() - 2))), 0, 3_000)),
        new Episode("wipe behind a partition", true, () -> amnesia(false)),
        new Episode("stutter", false, this::stutter),
        new Episode(
            "kill all and swap a disk",
            false,
            () -> swapDisk(random.nextBoolean(), some(all.size()))),
        new Episode("shifting partitions", true, this::shiftingPartitions),
        new Episode("kills under loss", true, this::killsUnderLoss),
        new Episode(
            "long partition", true, () -> hold(faults.partition(minority()), 12_000, 25_000)));
  }

  /** Waits until all servers have joined and are ready. */
  public void awaitCluster() throws IOException, InterruptedException {
    if (!health.awaitWhole()) {
      throw new IOException("the servers did not become ready; see their logs");
    }
  }

  /** Begins episodes for so long, and at least so many, and tells {@code progress} of each. */
  public void play(int seconds, int minEpisodes, Consumer<String> progress)
      throws IOException, InterruptedException {
    long end = recorder.now() + seconds * Time.SECOND;
    var round = new ArrayList<>(episodes());
    round.removeIf(episode -> episode.needsFirewall && !hasFirewall);
    try {
      sleep(1_500, 2_000);
      requireWhole();
      for (int played = 0; played < minEpisodes || recorder.now() < end; played++) {
        if (played > 0 && played % round.size() == 0) {
          Collections.shuffle(round, random);
        }
        var episode = round.get(played % round.size());
        progress.accept(episode.name);
        episode.script.play();
        health.revive();
        // Often the next fault strikes while the cluster is still recovering.
        if (random.nextInt(3) > 0) {
          requireWhole();
          sleep(300, 1_500);
        }
      }
      requireWhole();
    } catch (NotRecovered e) {
      progress.accept("the cluster has not recovered, so the faults end here");
    }
  }

  /** Notices servers that died after the last episode. */
  public void lastLook() throws IOException {
    health.revive();
  }

  private void killAll() throws IOException, InterruptedException {
    var outage = faults.kill(all);
    for (var server : all) {
      if (!server.hasBackup() || random.nextBoolean()) {
        server.backUp();
      }
    }
    hold(outage, 0, 500);
  }

  /** Kills some servers, and swaps the disk of the first. */
  private void swapDisk(boolean old, List<Server> killed) throws IOException, InterruptedException {
    prepareSwap(killed.get(0), old);
    var outage = faults.kill(killed);
    var swap = faults.swapDisk(killed.get(0), old);
    hold(outage, 0, 1_000);
    if (random.nextInt(3) == 0) {
      // It dies again in the middle of catching up.
      sleep(0, 600);
      faults.kill(killed.subList(0, 1)).end();
    }
    swap.end();
  }

  /**
   * The trap that promise 6 is about. Two of a board's three replicas confirm edits that the third
   * misses. One of the two forgets them, and then meets only the third.
   */
  private void amnesia(boolean old) throws IOException, InterruptedException {
    var trios = health.rosters().values().stream().filter(roster -> roster.size() == 3).toList();
    var trio = new ArrayList<>(all);
    if (!trios.isEmpty()) {
      var roster = trios.get(random.nextInt(trios.size()));
      trio.removeIf(server -> !roster.contains(server.name));
    }
    Collections.shuffle(trio, random);
    var behind = trio.get(0);
    var forgetful = trio.get(1);
    prepareSwap(forgetful, old);

    var first = faults.partition(List.of(behind));
    sleep(1_200, 2_000);
    var outage = faults.kill(List.of(forgetful));
    var second = faults.partition(List.of(behind, forgetful));
    first.end();
    var swap = faults.swapDisk(forgetful, old);
    outage.end();
    hold(second, 2_500, 4_000);
    swap.end();
  }

  private void prepareSwap(Server victim, boolean old) throws IOException, InterruptedException {
    if (old && !victim.hasBackup()) {
      var outage = faults.kill(List.of(victim));
      victim.backUp();
      outage.end();
    }
    requireWhole();
  }

  private void partial() throws IOException, InterruptedException {
    var struck = some(2 + random.nextInt(all.size() - 2));
    hold(faults.partial(struck.get(0), struck.subList(1, struck.size())), 2_000, 6_000);
  }

  /** Pauses about as long as a failure detector waits, so that view changes are interrupted. */
  private void stutter() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      hold(faults.pause(some(1)), 100, 900);
      sleep(0, 200);
    }
  }

  private void shiftingPartitions() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      hold(faults.partition(minority()), 150, 1_200);
    }
  }

  private void killsUnderLoss() throws IOException, InterruptedException {
    var loss = lossAnywhere();
    var first = faults.kill(some(1));
    sleep(100, 700);
    hold(faults.kill(some(1)), 0, 1_000);
    first.end();
    hold(loss, 1_000, 2_000);
  }

  private Faults.Ongoing lossAnywhere() throws IOException, InterruptedException {
    return random.nextBoolean()
        ? faults.loss(all, random.nextInt(2, 25))
        : faults.loss(some(1), random.nextInt(20, 70));
  }

  private void requireWhole() throws IOException, InterruptedException {
    if (!health.awaitWhole()) {
      throw new NotRecovered();
    }
  }

  private void hold(Faults.Ongoing fault, int minMs, int maxMs)
      throws IOException, InterruptedException {
    sleep(minMs, maxMs);
    fault.end();
  }

  private void sleep(int minMs, int maxMs) throws InterruptedException {
    Thread.sleep(random.nextInt(minMs, maxMs));
  }

  private List<Server> minority() {
    return some(1 + random.nextInt(all.size() / 2));
  }

  private List<Server> some(int count) {
    var shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }
}
