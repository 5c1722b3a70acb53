package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.torture.load.Load;
import tessera.torture.load.Target;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** Plays episodes of faults, one after another. Each leaves every server running and connected. */
public final class Nemesis {
  /** The cluster did not become whole again, so a further fault might exceed the assumptions. */
  static final class NotRecovered extends IOException {
    private static final long serialVersionUID = 1;
  }

  interface Script {
    void play() throws IOException, InterruptedException;
  }

  private record Episode(String name, boolean needsFirewall, Script script) {}

  private static final String CLOCK_JUMPS = "clock jumps";

  private final List<Server> all;
  private final Recorder recorder;
  private final Health health;
  private final Faults faults;
  private final RandomChoices dice;
  private final Random random;
  private final FleetEpisodes fleet;
  private final MaintenanceEpisodes maintenance;
  private final Rotation rotation;
  private final BackupTaker backupTaker;
  private final Load load;
  private final Server newcomer;
  private final boolean hasFirewall;
  private final Cluster cluster;
  private final long seed;

  public Nemesis(
      Cluster cluster,
      @Nullable Firewall firewall,
      Target target,
      Load load,
      Recorder recorder,
      long seed) {
    this.cluster = cluster;
    this.seed = seed;
    this.load = load;
    newcomer = cluster.newcomer();
    this.recorder = recorder;
    all = cluster.servers;
    health = new Health(all, target, recorder);
    faults = new Faults(all, firewall, health, recorder);
    dice = new RandomChoices(all, seed);
    random = dice.random;
    fleet =
        new FleetEpisodes(
            all, faults, health, new Operator(target, health, dice, recorder), load, dice);
    maintenance = new MaintenanceEpisodes(faults, health, load, dice);
    rotation = new Rotation(cluster, target, faults, health, dice, recorder);
    backupTaker = new BackupTaker(cluster, health, dice, recorder);
    hasFirewall = firewall != null;
  }

  /** The first round keeps this order, so that a short run meets the harshest faults. */
  private List<Episode> episodes() {
    var losses = new AcceptLoss(cluster, recorder, seed);
    return List.of(
        new Episode(
            "partition", true, () -> dice.hold(faults.partition(dice.minority()), 6_500, 8_000)),
        new Episode("kill all", false, this::killAll),
        new Episode("old disk behind a partition", true, () -> amnesia(true)),
        new Episode("drain and pause", false, () -> fleet.drainDuring(this::pause)),
        new Episode("wipe", false, () -> swapDisk(false, dice.some(1))),
        new Episode("drain", false, fleet::drainCalmly),
        new Episode("resize and kill all", false, () -> fleet.resizeDuring(this::killAll)),
        new Episode("surge", false, () -> maintenance.surgeDuring(() -> {})),
        new Episode("rolling restart", false, maintenance::restartCalmly),
        new Episode("back up and stutter", false, () -> backupTaker.backUpDuring(this::stutter)),
        new Episode("rotate the secret", false, rotation::calmly),
        new Episode("surge and stutter", false, () -> maintenance.surgeDuring(this::stutter)),
        new Episode("restart amid trouble", false, maintenance::restartAmidTrouble),
        new Episode("back up and anything", false, () -> backupTaker.backUpDuring(this::anything)),
        new Episode("rotate and anything", false, () -> rotation.during(this::anything)),
        new Episode("delete a board", false, fleet::delete),
        new Episode("directory down", false, fleet::loseDirectory),
        new Episode("blunder, stall and vouch", false, fleet::vouch),
        new Episode("remove a server", false, fleet::remove),
        new Episode("replace a dead server", false, fleet::replace),
        new Episode("drain and anything", false, () -> fleet.drainDuring(this::anything)),
        new Episode("resize and anything", false, () -> fleet.resizeDuring(this::anything)),
        new Episode("pause", false, this::pause),
        new Episode(
            "one-way partition",
            true,
            () -> dice.hold(faults.oneWay(dice.minority(), random.nextBoolean()), 2_000, 5_000)),
        new Episode("packet loss", true, () -> dice.hold(lossAnywhere(), 2_000, 6_000)),
        new Episode("partial partition", true, this::partial),
        new Episode("kill one", false, () -> dice.hold(faults.kill(dice.some(1)), 0, 5_000)),
        new Episode("old disk", false, () -> swapDisk(true, dice.some(1))),
        new Episode(
            "kill several",
            false,
            () -> dice.hold(faults.kill(dice.some(2 + random.nextInt(all.size() - 2))), 0, 3_000)),
        new Episode("wipe behind a partition", true, () -> amnesia(false)),
        new Episode("stutter", false, this::stutter),
        new Episode(
            "kill all and swap a disk",
            false,
            () -> swapDisk(random.nextBoolean(), dice.some(all.size()))),
        new Episode("shifting partitions", true, this::shiftingPartitions),
        new Episode("kills under loss", true, this::killsUnderLoss),
        new Episode(
            "long partition",
            true,
            () -> dice.hold(faults.partition(dice.minority()), 12_000, 25_000)),
        new Episode(
            "pause until replaced",
            false,
            () -> dice.hold(faults.pause(dice.some(1)), 20_000, 25_000)),
        new Episode("torn write", false, () -> tear(dice.some(1))),
        new Episode("kill all and tear a write", false, () -> tear(dice.some(all.size()))),
        new Episode("accept-loss when cut off", true, losses::askThroughCutOffServer),
        new Episode("lose edits", false, losses::loseEdits),
        new Episode("lose the directory", false, losses::loseDirectory),
        new Episode(CLOCK_JUMPS, false, new ClockJumps(cluster, recorder, seed)::play));
  }

  /** Waits until all servers but the newcomer have joined and are ready. */
  public void awaitCluster() throws IOException, InterruptedException {
    if (!load.spare(newcomer.name) || !health.awaitFounders(newcomer)) {
      throw new IOException("the servers did not become ready; see their logs");
    }
  }

  /**
   * Begins episodes for so long, and at least so many, and tells {@code progress} of each. A server
   * of a second cluster is paused all the while.
   *
   * @param only the names of the episodes to play, or none for all
   */
  public void play(int seconds, int minEpisodes, List<String> only, Consumer<String> progress)
      throws IOException, InterruptedException {
    var round = new ArrayList<>(episodes());
    var names = round.stream().map(Episode::name).toList();
    if (!names.containsAll(only)) {
      throw new IllegalArgumentException("--only takes some of " + names);
    }
    round.removeIf(episode -> !only.isEmpty() && !only.contains(episode.name));
    round.removeIf(episode -> episode.needsFirewall && !hasFirewall);
    if (FakeClock.library().isEmpty() && round.removeIf(e -> e.name.equals(CLOCK_JUMPS))) {
      progress.accept("NO CLOCK WILL JUMP: libfaketime is not installed");
    }
    if (round.isEmpty()) {
      throw new IOException("none of these episodes can be played on this machine");
    }
    int least = Math.max(minEpisodes, only.isEmpty() ? 0 : round.size());
    progress.accept("pause a server of a second cluster");
    LongPause.during(() -> playRounds(round, seconds, least, progress), cluster, recorder, seed);
  }

  private void playRounds(
      List<Episode> round, int seconds, int minEpisodes, Consumer<String> progress)
      throws IOException, InterruptedException {
    long end = recorder.now() + seconds * Time.SECOND;
    try {
      progress.accept("add a server");
      dice.hold(faults.add(newcomer), 1_500, 2_000);
      health.requireWhole();
      load.welcome(newcomer.name);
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
          health.requireWhole();
          dice.sleep(300, 1_500);
        }
      }
      health.requireWhole();
    } catch (NotRecovered e) {
      progress.accept("the cluster has not recovered, so the faults end here");
    }
  }

  /** Notices servers that died after the last episode. */
  public void lastLook() throws IOException {
    health.revive();
  }

  private void pause() throws IOException, InterruptedException {
    dice.hold(faults.pause(dice.some(1 + random.nextInt(2))), 300, 5_000);
  }

  /** Any fault that strikes at once, for the middle of a roster change. */
  private void anything() throws IOException, InterruptedException {
    switch (random.nextInt(hasFirewall ? 8 : 4)) {
      case 0 -> killAll();
      case 1 -> stutter();
      case 2 -> dice.hold(faults.kill(dice.some(1 + random.nextInt(2))), 0, 3_000);
      case 3 -> {
        var victim = dice.some(1).get(0);
        var outage = faults.kill(List.of(victim));
        var swap = faults.swapDisk(victim, victim.hasBackup() && random.nextBoolean());
        outage.end();
        swap.end();
      }
      case 4 -> dice.hold(faults.partition(dice.minority()), 4_000, 8_000);
      case 5 -> shiftingPartitions();
      case 6 -> partial();
      default -> killsUnderLoss();
    }
  }

  private void killAll() throws IOException, InterruptedException {
    var outage = faults.kill(all);
    for (var server : all) {
      if (!server.hasBackup() || random.nextBoolean()) {
        server.backUp();
      }
    }
    dice.hold(outage, 0, 500);
  }

  /** Kills some servers, and swaps the disk of the first. */
  private void swapDisk(boolean old, List<Server> killed) throws IOException, InterruptedException {
    prepareSwap(killed.get(0), old);
    var outage = faults.kill(killed);
    var swap = faults.swapDisk(killed.get(0), old);
    dice.hold(outage, 0, 1_000);
    if (random.nextInt(3) == 0) {
      // It dies again in the middle of catching up.
      dice.sleep(0, 600);
      faults.kill(killed.subList(0, 1)).end();
    }
    swap.end();
  }

  /** Kills some servers, and damages the last sector of the first one's log. */
  private void tear(List<Server> killed) throws IOException, InterruptedException {
    health.requireWhole();
    var outage = faults.kill(killed);
    var damage = faults.tear(killed.get(0), random);
    dice.hold(outage, 0, 1_000);
    damage.end();
  }

  /**
   * The trap that promise 6 is about. Two of a board's three replicas confirm edits that the third
   * misses. One of the two forgets them, and then meets only the third.
   */
  private void amnesia(boolean old) throws IOException, InterruptedException {
    health.requireWhole();
    var census = health.census();
    var trios =
        census.boards().stream()
            .filter(board -> !board.equals(Rest.DIRECTORY))
            .map(census::roster)
            .filter(roster -> roster.size() == 3)
            .toList();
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
    dice.sleep(1_200, 2_000);
    var outage = faults.kill(List.of(forgetful));
    var second = faults.partition(List.of(behind, forgetful));
    first.end();
    var swap = faults.swapDisk(forgetful, old);
    outage.end();
    dice.hold(second, 2_500, 4_000);
    swap.end();
  }

  private void prepareSwap(Server victim, boolean old) throws IOException, InterruptedException {
    if (old && !victim.hasBackup()) {
      var outage = faults.kill(List.of(victim));
      victim.backUp();
      outage.end();
    }
    health.requireWhole();
  }

  private void partial() throws IOException, InterruptedException {
    var struck = dice.some(2 + random.nextInt(all.size() - 2));
    dice.hold(faults.partial(struck.get(0), struck.subList(1, struck.size())), 2_000, 6_000);
  }

  /** Pauses about as long as a failure detector waits, so that view changes are interrupted. */
  private void stutter() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      dice.hold(faults.pause(dice.some(1)), 100, 900);
      dice.sleep(0, 200);
    }
  }

  private void shiftingPartitions() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      dice.hold(faults.partition(dice.minority()), 150, 1_200);
    }
  }

  private void killsUnderLoss() throws IOException, InterruptedException {
    var loss = lossAnywhere();
    var first = faults.kill(dice.some(1));
    dice.sleep(100, 700);
    dice.hold(faults.kill(dice.some(1)), 0, 1_000);
    first.end();
    dice.hold(loss, 1_000, 2_000);
  }

  private Faults.Ongoing lossAnywhere() throws IOException, InterruptedException {
    return random.nextBoolean()
        ? faults.loss(all, random.nextInt(2, 25))
        : faults.loss(dice.some(1), random.nextInt(20, 70));
  }
}
