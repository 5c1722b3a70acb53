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

/**
 * The fault scheduler, named after Jepsen's. It runs episodes of faults one after another, and each
 * episode leaves every server running and connected.
 */
public final class Nemesis {
  /**
   * The cluster did not fully recover, so a further fault might exceed the design's assumptions.
   */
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
  private final RandomChoices choices;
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
    choices = new RandomChoices(all, seed);
    random = choices.random;
    fleet =
        new FleetEpisodes(
            all, faults, health, new Operator(target, health, choices, recorder), load, choices);
    maintenance = new MaintenanceEpisodes(faults, health, load, choices);
    rotation = new Rotation(cluster, target, faults, health, choices, recorder);
    backupTaker = new BackupTaker(cluster, health, choices, recorder);
    hasFirewall = firewall != null;
  }

  /** The first round keeps this order, so that a short run meets the harshest faults. */
  private List<Episode> episodes() {
    var losses = new AcceptLoss(cluster, recorder, seed);
    return List.of(
        new Episode(
            "partition",
            true,
            () -> choices.hold(faults.partition(choices.minority()), 6_500, 8_000)),
        new Episode("kill all", false, this::killAll),
        new Episode("old disk behind a partition", true, () -> loseConfirmedEditsOnOneDisk(true)),
        new Episode("drain and pause", false, () -> fleet.drainDuring(this::pause)),
        new Episode("wipe", false, () -> swapDisk(false, choices.some(1))),
        new Episode("drain", false, fleet::drainWithoutFaults),
        new Episode("resize and kill all", false, () -> fleet.resizeDuring(this::killAll)),
        new Episode("surge", false, () -> maintenance.surgeDuring(() -> {})),
        new Episode("rolling restart", false, maintenance::restartWithoutFaults),
        new Episode(
            "back up and stutter", false, () -> backupTaker.backUpDuring(this::repeatShortPauses)),
        new Episode("rotate the secret", false, rotation::withoutFaults),
        new Episode(
            "surge and stutter", false, () -> maintenance.surgeDuring(this::repeatShortPauses)),
        new Episode("restart amid trouble", false, maintenance::restartDuringFaults),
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
            () ->
                choices.hold(
                    faults.oneWay(choices.minority(), random.nextBoolean()), 2_000, 5_000)),
        new Episode("packet loss", true, () -> choices.hold(lossAnywhere(), 2_000, 6_000)),
        new Episode("partial partition", true, this::partial),
        new Episode("kill one", false, () -> choices.hold(faults.kill(choices.some(1)), 0, 5_000)),
        new Episode("old disk", false, () -> swapDisk(true, choices.some(1))),
        new Episode(
            "kill several",
            false,
            () ->
                choices.hold(
                    faults.kill(choices.some(2 + random.nextInt(all.size() - 2))), 0, 3_000)),
        new Episode("wipe behind a partition", true, () -> loseConfirmedEditsOnOneDisk(false)),
        new Episode("stutter", false, this::repeatShortPauses),
        new Episode(
            "kill all and swap a disk",
            false,
            () -> swapDisk(random.nextBoolean(), choices.some(all.size()))),
        new Episode("shifting partitions", true, this::shiftingPartitions),
        new Episode("kills under loss", true, this::killsUnderLoss),
        new Episode(
            "long partition",
            true,
            () -> choices.hold(faults.partition(choices.minority()), 12_000, 25_000)),
        new Episode(
            "pause until replaced",
            false,
            () -> choices.hold(faults.pause(choices.some(1)), 20_000, 25_000)),
        new Episode("torn write", false, () -> tear(choices.some(1))),
        new Episode("kill all and tear a write", false, () -> tear(choices.some(all.size()))),
        new Episode("accept-loss when cut off", true, losses::askThroughCutOffServer),
        new Episode("additions", true, new Additions(cluster, recorder, seed)::play),
        new Episode("lose edits", false, losses::loseEdits),
        new Episode("lose the directory", false, losses::loseDirectory),
        new Episode(CLOCK_JUMPS, false, new ClockJumps(cluster, recorder, seed)::play));
  }

  /** These are played only on request. They need root, and the experiments need Node too. */
  private List<Episode> harshEpisodes() {
    var returning = new ReturningServers(cluster, recorder, seed);
    var shortages = new Shortages(cluster, recorder, seed);
    return List.of(
        new Episode("replaced server returns", true, returning::replace),
        new Episode("lost servers return", true, returning::declareLost),
        new Episode("wipe when ready", true, returning::wipeWhenReady),
        new Episode("zone flaps", true, new ZoneOutage(cluster, recorder, seed)::play),
        new Episode("full disks", true, shortages::fillDisks),
        new Episode("small heaps", true, shortages::fillHeaps),
        new Episode("narrow link", true, () -> behindNarrowLink(() -> choices.sleep(4_000, 8_000))),
        new Episode(
            "narrow link and stutter", true, () -> behindNarrowLink(this::repeatShortPauses)));
  }

  /** Waits until all servers but the newcomer have joined and are ready. */
  public void awaitCluster() throws IOException, InterruptedException {
    if (!load.spare(newcomer.name) || !health.awaitFounders(newcomer)) {
      throw new IOException("the servers did not become ready; see their logs");
    }
  }

  /**
   * Starts episodes until both {@code seconds} and {@code minEpisodes} are reached, and reports
   * each to {@code progress}. A server of a second cluster is paused for the whole time.
   *
   * @param only the names of the episodes to run, or empty for all
   * @param harsh whether to begin with the harsh episodes, and play each at least once
   */
  public void play(
      int seconds, int minEpisodes, List<String> only, boolean harsh, Consumer<String> progress)
      throws IOException, InterruptedException {
    var round = new ArrayList<Episode>(harsh || !only.isEmpty() ? harshEpisodes() : List.of());
    int harshCount = round.size();
    round.addAll(episodes());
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
    int least = Math.max(minEpisodes, only.isEmpty() ? harshCount : round.size());
    progress.accept("pause a server of a second cluster");
    LongPause.during(() -> playRounds(round, seconds, least, progress), cluster, recorder, seed);
  }

  private void playRounds(
      List<Episode> round, int seconds, int minEpisodes, Consumer<String> progress)
      throws IOException, InterruptedException {
    long end = recorder.now() + seconds * Time.SECOND;
    try {
      progress.accept("add a server");
      choices.hold(faults.add(newcomer), 1_500, 2_000);
      health.requireWhole();
      load.welcome(newcomer.name);
      for (int played = 0; played < minEpisodes || recorder.now() < end; played++) {
        if (played > 0 && played % round.size() == 0) {
          Collections.shuffle(round, random);
        }
        var episode = round.get(played % round.size());
        progress.accept(episode.name);
        episode.script.play();
        health.restartCrashed();
        // Often the next fault strikes while the cluster is still recovering.
        if (random.nextInt(3) > 0) {
          health.requireWhole();
          choices.sleep(300, 1_500);
        }
      }
      health.requireWhole();
    } catch (NotRecovered e) {
      progress.accept("the cluster has not recovered, so the faults end here");
    }
  }

  /** Notices servers that died after the last episode. */
  public void checkForCrashes() throws IOException {
    health.restartCrashed();
  }

  private void pause() throws IOException, InterruptedException {
    choices.hold(faults.pause(choices.some(1 + random.nextInt(2))), 300, 5_000);
  }

  /** Injects any fault that takes effect at once, for use during a roster change. */
  private void anything() throws IOException, InterruptedException {
    switch (random.nextInt(hasFirewall ? 8 : 4)) {
      case 0 -> killAll();
      case 1 -> repeatShortPauses();
      case 2 -> choices.hold(faults.kill(choices.some(1 + random.nextInt(2))), 0, 3_000);
      case 3 -> {
        var victim = choices.some(1).get(0);
        var outage = faults.kill(List.of(victim));
        var swap = faults.swapDisk(victim, victim.hasBackup() && random.nextBoolean());
        outage.end();
        swap.end();
      }
      case 4 -> choices.hold(faults.partition(choices.minority()), 4_000, 8_000);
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
    choices.hold(outage, 0, 500);
  }

  /** Kills some servers, and swaps the disk of the first. */
  private void swapDisk(boolean old, List<Server> killed) throws IOException, InterruptedException {
    prepareSwap(killed.get(0), old);
    var outage = faults.kill(killed);
    var swap = faults.swapDisk(killed.get(0), old);
    choices.hold(outage, 0, 1_000);
    if (random.nextInt(3) == 0) {
      // It dies again in the middle of catching up.
      choices.sleep(0, 600);
      faults.kill(killed.subList(0, 1)).end();
    }
    swap.end();
  }

  /** Kills some servers, and damages the last sector of the first one's log. */
  private void tear(List<Server> killed) throws IOException, InterruptedException {
    health.requireWhole();
    var outage = faults.kill(killed);
    var damage = faults.tear(killed.get(0), random);
    choices.hold(outage, 0, 1_000);
    damage.end();
  }

  /**
   * Tests promise 6. Two of a board's three replicas confirm edits that the third misses. One of
   * the two then loses those edits, and can reach only the third.
   */
  private void loseConfirmedEditsOnOneDisk(boolean old) throws IOException, InterruptedException {
    health.requireWhole();
    var placement = health.placement();
    var trios =
        placement.boards().stream()
            .filter(board -> !board.equals(Rest.DIRECTORY))
            .map(placement::roster)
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
    choices.sleep(1_200, 2_000);
    var outage = faults.kill(List.of(forgetful));
    var second = faults.partition(List.of(behind, forgetful));
    first.end();
    var swap = faults.swapDisk(forgetful, old);
    outage.end();
    choices.hold(second, 2_500, 4_000);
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

  /** One server receives far less than its boards send it. */
  private void behindNarrowLink(Script meanwhile) throws IOException, InterruptedException {
    var link = faults.narrow(choices.some(1), random.nextInt(20, 200));
    meanwhile.play();
    link.end();
  }

  private void partial() throws IOException, InterruptedException {
    var affected = choices.some(2 + random.nextInt(all.size() - 2));
    choices.hold(
        faults.partial(affected.get(0), affected.subList(1, affected.size())), 2_000, 6_000);
  }

  /** Pauses about as long as a failure detector waits, so that view changes are interrupted. */
  private void repeatShortPauses() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      choices.hold(faults.pause(choices.some(1)), 100, 900);
      choices.sleep(0, 200);
    }
  }

  private void shiftingPartitions() throws IOException, InterruptedException {
    for (int i = 0; i < 8; i++) {
      choices.hold(faults.partition(choices.minority()), 150, 1_200);
    }
  }

  private void killsUnderLoss() throws IOException, InterruptedException {
    var loss = lossAnywhere();
    var first = faults.kill(choices.some(1));
    choices.sleep(100, 700);
    choices.hold(faults.kill(choices.some(1)), 0, 1_000);
    first.end();
    choices.hold(loss, 1_000, 2_000);
  }

  private Faults.Ongoing lossAnywhere() throws IOException, InterruptedException {
    return random.nextBoolean()
        ? faults.loss(all, random.nextInt(2, 25))
        : faults.loss(choices.some(1), random.nextInt(20, 70));
  }
}
